package signedrequest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Transport signs each request, and repeats it while the response has a challenge, up to maxChallengeCount times.
// A server that needs no credential for the request ignores it.
type Transport struct {
	// Account is that of Signer.
	Account string
	Key     ed25519.PrivateKey
	Base    http.RoundTripper

	mutex sync.Mutex
	// challenges has the last maxChallengeCount challenges of each URL host, the oldest first.
	challenges map[string][][nonceBytes]byte
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		var err error
		body, err = io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	host := request.URL.Host
	for repeatCount := 0; ; repeatCount++ {
		response, err := t.sendSigned(request, body, t.listChallenges(host))
		if err != nil {
			return nil, err
		}
		var challenge [nonceBytes]byte
		hasChallenge := codec.DecodeHex("challenge", challenge[:], []byte(response.Header.Get(ChallengeHeader))) == nil
		if !hasChallenge || repeatCount == maxChallengeCount {
			return response, nil
		}
		_, _ = io.CopyN(io.Discard, response.Body, 2*api.MaxMessageBytes) // A connection whose body has ended is reused.
		response.Body.Close()
		t.addChallenge(host, challenge)
	}
}

func (t *Transport) listChallenges(host string) [][nonceBytes]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.challenges[host])
}

func (t *Transport) addChallenge(host string, challenge [nonceBytes]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.challenges == nil {
		t.challenges = map[string][][nonceBytes]byte{}
	}
	if known := t.challenges[host]; !slices.Contains(known, challenge) {
		t.challenges[host] = append(known[max(0, len(known)+1-maxChallengeCount):], challenge)
	}
}

func (t *Transport) sendSigned(request *http.Request, body []byte, challenges [][nonceBytes]byte) (*http.Response, error) {
	c := credential{challenges: challenges, signer: Signer{t.Account, write.GetPublicKey(t.Key), request.URL.Host}}
	_, _ = rand.Read(c.nonce[:]) // It never returns an error.
	signature, err := t.Key.Sign(nil, c.buildMessage(Request{request.Method, request.URL.Path, request.URL.RawQuery, body}), signatureOptions)
	if err != nil {
		return nil, err
	}
	copy(c.signature[:], signature)
	signed := request.Clone(request.Context())
	signed.Header.Set(CredentialHeader, c.encode())
	if signed.Body = nil; len(body) > 0 {
		signed.Body = io.NopCloser(bytes.NewReader(body))
	}
	return t.Base.RoundTrip(signed)
}

// CloseIdleConnections lets http.Client reach that method of Base.
func (t *Transport) CloseIdleConnections() { (&http.Client{Transport: t.Base}).CloseIdleConnections() }
