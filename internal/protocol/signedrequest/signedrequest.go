// Package signedrequest proves to one replica process that the holder of a key has just made an HTTP request.
// docs/spec/http.md specifies it, under Signed requests.
//
// The process issues a random challenge, and accepts each signature over it once. That needs no clock,
// quorum or stored state, so it works on the cluster from which a backup is most needed.
//
// A load balancer may send each request to another process, so a client signs all recent challenges of a host.
// It also signs that host, so that a server which passes on another's challenge gets a credential that names itself.
package signedrequest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"path"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	// CredentialHeader is the request header that holds a Credential.
	CredentialHeader = "Proofjoin-Credential"
	// ChallengeHeader is in the refusal of a request whose credential has no current challenge.
	ChallengeHeader = "Proofjoin-Challenge"

	nonceBytes = 16
	// maxChallengeCount keeps a credential within 2 KB. Behind a balancer with more replicas, some requests are repeated.
	maxChallengeCount = 64
	// maxNameBytes is only a bound for decoding.
	maxNameBytes = 1024
)

// signatureOptions selects Ed25519ctx, whose signatures never verify as those of a write or a TLS handshake.
var signatureOptions = &ed25519.Options{Context: "proofjoin signed request 1"}

var errMalformed = errors.New("the header " + CredentialHeader + " is malformed")

// Request is the signed part of an HTTP request.
type Request struct {
	Method string
	// Only the last segment of Path is signed, because a proxy may remove a prefix.
	Path, RawQuery string
	Body           []byte
}

// Signer identifies who has signed a request, and for whom.
type Signer struct {
	// Account is empty for a replica's key.
	Account   string
	PublicKey write.PublicKey
	// Audience is the host, with any port, of the URL to which the signer has sent the request.
	Audience string
}

// credential is the content of CredentialHeader.
type credential struct {
	challenges [][nonceBytes]byte
	// nonce distinguishes equal requests.
	nonce     [nonceBytes]byte
	signer    Signer
	signature [ed25519.SignatureSize]byte
}

func (c *credential) appendUnsigned(destination []byte) []byte {
	destination = append(destination, byte(len(c.challenges)))
	for _, challenge := range c.challenges {
		destination = append(destination, challenge[:]...)
	}
	destination = append(destination, c.nonce[:]...)
	destination = append(destination, c.signer.PublicKey[:]...)
	destination = codec.AppendPrefixed(destination, c.signer.Account)
	return codec.AppendPrefixed(destination, c.signer.Audience)
}

func (c *credential) buildMessage(request Request) []byte {
	message := c.appendUnsigned(nil)
	for _, field := range []string{request.Method, path.Base(request.Path), request.RawQuery} {
		message = codec.AppendPrefixed(message, field)
	}
	digest := sha256.Sum256(request.Body)
	return append(message, digest[:]...)
}

func (c *credential) encode() string {
	return base64.RawURLEncoding.EncodeToString(append(c.appendUnsigned(nil), c.signature[:]...))
}

func decodeCredential(text string) (*credential, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errMalformed
	}
	c := &credential{}
	reader := codec.NewReader(data)
	var challengeCount [1]byte
	reader.ReadInto(challengeCount[:])
	c.challenges = make([][nonceBytes]byte, challengeCount[0])
	for index := range c.challenges {
		reader.ReadInto(c.challenges[index][:])
	}
	reader.ReadInto(c.nonce[:])
	reader.ReadInto(c.signer.PublicKey[:])
	c.signer.Account = string(reader.ReadPrefixed("account", maxNameBytes))
	c.signer.Audience = string(reader.ReadPrefixed("audience", maxNameBytes))
	reader.ReadInto(c.signature[:])
	if reader.Finish() != nil {
		return nil, errMalformed
	}
	return c, nil
}
