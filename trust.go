package proofjoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const (
	epochTaskInterval = 200 * time.Millisecond
	epochTaskTimeout  = 5 * time.Second
)

func getHeight(known *certificate.Certificate) uint64 {
	if known == nil {
		return 0
	}
	return known.Header.Height
}

// verifyCertificate also starts to follow the epochs if the certificate claims a later one. The
// claim is unverified, so the caller retries instead of waiting.
func (c *Client) verifyCertificate(data []byte) (*certificate.Certificate, error) {
	verified, err := c.trust.VerifyCertificate(data)
	if !errors.Is(err, trust.ErrLaterEpoch) {
		return verified, err
	}
	claim, decodeErr := certificate.Decode(data)
	if decodeErr != nil {
		return nil, decodeErr
	}
	isReached := func() bool { return c.trust.GetSigners().Epoch() >= claim.Header.Epoch }
	c.epochTask.start(c.background, epochTaskInterval, epochTaskTimeout, func(ctx context.Context) (err error) {
		for err == nil && !isReached() {
			err = c.followEpochs(ctx)
		}
		return err
	})
	return nil, err
}

// verifyResponse decodes a ProofResponse into proof and returns its authenticated header, which is of
// the newest known epoch. known is the certificate at the request's KnownHeight, or nil.
func (c *Client) verifyResponse(body []byte, known *certificate.Certificate, proof *trie.Proof) (*certificate.Header, error) {
	verified, encodedProof, err := c.openResponse(body, known)
	if err != nil {
		return nil, rejectResponse(err)
	}
	header := &verified.Header
	return header, rejectResponse(cmp.Or(c.trust.CheckEpoch(header), proof.Verify(encodedProof, header.StateRoot)))
}

// openResponse returns the verified certificate of a ProofResponse, and its unverified proof. If the
// header is known, its signers may have retired.
func (c *Client) openResponse(body []byte, known *certificate.Certificate) (*certificate.Certificate, []byte, error) {
	var response api.ProofResponse
	if err := response.Decode(body); err != nil {
		return nil, nil, err
	}
	if len(response.Certificate) == 0 && known != nil {
		return known, response.Proof, c.trust.CheckConflict()
	}
	verified, err := c.verifyCertificate(response.Certificate)
	return verified, response.Proof, err
}

// fetchOmittedCertificate starts to ask endpoint for its certificate at height, after its proof has failed under the
// client's own header of that height. If the endpoint has another history, only that certificate proves it.
func (c *Client) fetchOmittedCertificate(endpoint string, height uint64) {
	// A lookup of no result has the smallest response.
	request := api.ResultsRequest{Root: api.RootSelector{Height: height}}
	verify := func(response *failover.Response) error {
		_, _, err := c.openResponse(response.Body(), nil)
		return rejectResponse(err)
	}
	prepare := func() ([]byte, failover.Verifier) { return request.Append(nil), verify }
	c.certificateTask.start(c.background, epochTaskInterval, epochTaskTimeout, func(ctx context.Context) error {
		response, err := c.call(ctx, failover.Request{Class: failover.Background, Path: api.ResultsPath, Preferred: endpoint, Prepare: prepare})
		if err == nil {
			response.Release()
		}
		return err
	})
}

// rejectResponse turns an error of verification into the failure of an attempt. It keeps nil, and a conflict, which ends the call.
func rejectResponse(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrConflict):
		return err
	case errors.Is(err, api.ErrUnknownVersion), errors.Is(err, certificate.ErrUnsupportedVersion), errors.Is(err, trie.ErrUnknownVersion):
		return failover.Fail(failover.Incompatible, err)
	case errors.Is(err, trust.ErrLaterEpoch), errors.Is(err, ErrStaleRoot):
		return failover.Fail(failover.Behind, err)
	default:
		return failover.Fail(failover.Invalid, err)
	}
}

// followEpochs fetches one page of transitions. A replica that was removed may have none, so it asks
// others until one has. The certificate that started the task may be a lie, and the penalties of
// failover.Background do not divert reads.
func (c *Client) followEpochs(ctx context.Context) error {
	_, err := c.call(ctx, failover.Request{Class: failover.Background, Path: api.EpochsPath, Prepare: func() ([]byte, failover.Verifier) {
		signers := c.trust.GetSigners()
		request := api.EpochsRequest{Epoch: signers.Epoch()}
		return request.Append(nil), func(reply *failover.Response) error {
			var response api.EpochsResponse
			if err := response.Decode(reply.Body()); err != nil {
				return rejectResponse(err)
			}
			if len(response.Transitions) == 0 {
				return rejectResponse(fmt.Errorf("%w: the replica knows no epoch after %d", ErrStaleRoot, request.Epoch))
			}
			return rejectResponse(c.trust.FollowTransitions(signers, response.Transitions))
		}
	}})
	return err
}
