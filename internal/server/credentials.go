package server

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
)

// maxOperatorBodyBytes exceeds the request for a chunk with the most fingerprints.
const maxOperatorBodyBytes = 4 << 20

// requireOperator returns handler for the requests that the replica's own key has signed.
func (s *server) requireOperator(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		header := request.Header.Get(signedrequest.CredentialHeader)
		if header == "" {
			http.Error(response, "this path needs a signed request; use `proofjoin backup` or `proofjoin profile` of this release", http.StatusForbidden)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxOperatorBodyBytes))
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		signed := signedrequest.Request{Method: request.Method, Path: request.URL.Path, RawQuery: request.URL.RawQuery, Body: body}
		err = s.credentials.Verify(header, signed, s.replica.AuthorizeOperator)
		if errors.Is(err, signedrequest.ErrNeedsChallenge) {
			response.Header().Set(signedrequest.ChallengeHeader, s.credentials.GetChallenge())
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}

// authenticateLease sets r.client.IsAdmin if an admin has signed r, which asks for a lease. It refuses any other
// credential, so that a wrong key is noticed before the day on which the reserved leases are needed.
func (s *server) authenticateLease(r *request) error {
	header := r.header.Peek(signedrequest.CredentialHeader)
	if len(header) == 0 {
		return nil
	}
	r.connection.leaveLoop()
	signed := signedrequest.Request{Method: http.MethodPost, Path: string(r.uri.Path()), RawQuery: string(r.uri.QueryString()), Body: r.body}
	var authorizationErr error
	err := s.credentials.Verify(string(header), signed, func(signer signedrequest.Signer) error {
		authorizationErr = s.replica.AuthorizeAdmin(signer)
		return authorizationErr
	})
	switch {
	case authorizationErr != nil:
		return authorizationErr
	case errors.Is(err, signedrequest.ErrNeedsChallenge):
		r.response.addHeader(signedrequest.ChallengeHeader, s.credentials.GetChallenge())
		return api.Refusef(api.Unavailable, "%v", err)
	case err != nil:
		return api.Refusef(api.BadRequest, "%v", err)
	}
	r.client.IsAdmin = true
	return nil
}
