package signedrequest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Transport signs each request, and repeats it once if the response has a challenge. A server that needs no
// credential for the request ignores it.
type Transport struct {
	// Account is that of Signer.
	Account string
	Key     ed25519.PrivateKey
	Base    http.RoundTripper
	// challenges maps each URL host to its last challenge, which saves a round trip.
	challenges sync.Map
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
	cached, _ := t.challenges.Load(request.URL.Host)
	challenge, _ := cached.([nonceBytes]byte) // No server accepts the zero value.
	response, err := t.sendSigned(request, body, challenge)
	if err != nil {
		return nil, err
	}
	if codec.DecodeHex("challenge", challenge[:], []byte(response.Header.Get(ChallengeHeader))) != nil {
		return response, nil
	}
	_, _ = io.CopyN(io.Discard, response.Body, 2*api.MaxMessageBytes) // A connection whose body has ended is reused.
	response.Body.Close()
	t.challenges.Store(request.URL.Host, challenge)
	return t.sendSigned(request, body, challenge)
}

func (t *Transport) sendSigned(request *http.Request, body []byte, challenge [nonceBytes]byte) (*http.Response, error) {
	c := credential{challenge: challenge, signer: Signer{t.Account, write.GetPublicKey(t.Key)}}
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
