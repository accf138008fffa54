package proofjoin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// headerCacheSize covers the heights within the default freshness bound several times over.
const headerCacheSize = 256

// errLaterEpoch means that a certificate cannot be checked until the client has followed the epochs.
var errLaterEpoch = errors.New("certificate of a later epoch")

// trustStore holds what the client has authenticated: the newest signer set and recent headers.
type trustStore struct {
	clusterID certificate.ClusterID
	// firstEpoch is the epoch of cluster.json.
	firstEpoch uint64
	signers    atomic.Pointer[certificate.SignerSet]
	// headers is indexed by height modulo its length.
	headers      [headerCacheSize]atomic.Pointer[certificate.Header]
	newest       atomic.Pointer[certificate.Header]
	verification singleflight.Group
}

func newTrustStore(clusterID certificate.ClusterID, signers *certificate.SignerSet) *trustStore {
	store := &trustStore{clusterID: clusterID, firstEpoch: signers.Epoch()}
	store.signers.Store(signers)
	return store
}

// verifyCertificate returns the authenticated header of an encoded certificate. Concurrent calls
// share one pairing. A header of a retired epoch passes only if it was verified in that epoch.
func (t *trustStore) verifyCertificate(data []byte) (*certificate.Header, error) {
	decoded, err := certificate.Decode(data)
	if err != nil {
		return nil, err
	}
	slot := &t.headers[decoded.Header.Height%headerCacheSize]
	if cached := slot.Load(); cached != nil && *cached == decoded.Header {
		return cached, nil
	}
	signers := t.signers.Load()
	if epoch := decoded.Header.Epoch; epoch > signers.Epoch() {
		return nil, fmt.Errorf("%w: %d, while the client knows epoch %d", errLaterEpoch, epoch, signers.Epoch())
	} else if epoch < signers.Epoch() {
		return nil, fmt.Errorf("%w: its epoch is %d, expected %d", ErrStaleRoot, epoch, signers.Epoch())
	}
	_, err, _ = t.verification.Do(string(data), func() (any, error) {
		if cached := slot.Load(); cached != nil && *cached == decoded.Header {
			return nil, nil
		}
		if err := signers.Verify(t.clusterID, decoded); err != nil {
			return nil, err
		}
		slot.Store(&decoded.Header)
		storeIfNewer(&t.newest, &decoded.Header, func(header *certificate.Header) uint64 { return header.Height })
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return &decoded.Header, nil
}

func (t *trustStore) adoptSigners(signers *certificate.SignerSet) {
	storeIfNewer(&t.signers, signers, (*certificate.SignerSet).Epoch)
}

func storeIfNewer[T any](pointer *atomic.Pointer[T], value *T, getOrder func(*T) uint64) {
	for {
		current := pointer.Load()
		if current != nil && getOrder(current) >= getOrder(value) || pointer.CompareAndSwap(current, value) {
			return
		}
	}
}

// followTransitions advances the signer set along encoded transitions, and keeps a valid prefix.
func (t *trustStore) followTransitions(signers *certificate.SignerSet, transitions [][]byte) error {
	for _, data := range transitions {
		transition, err := certificate.DecodeTransition(data)
		if err != nil {
			return err
		}
		if signers, err = signers.Advance(t.clusterID, transition); err != nil {
			return err
		}
		t.adoptSigners(signers)
	}
	return nil
}

func getHeight(header *certificate.Header) uint64 {
	if header == nil {
		return 0
	}
	return header.Height
}

// verifyCertificate also starts to follow the epochs if the certificate claims a later one. The
// claim is unverified, so the caller retries instead of waiting.
func (c *Client) verifyCertificate(data []byte) (*certificate.Header, error) {
	header, err := c.trust.verifyCertificate(data)
	if errors.Is(err, errLaterEpoch) {
		c.epochTask.start(c.background, epochTaskInterval, epochTaskTimeout, c.followEpochs)
	}
	return header, err
}

// verifyResponse decodes a ProofResponse into proof and returns its authenticated header. known is
// the header at the request's KnownHeight, or nil.
func (c *Client) verifyResponse(body []byte, known *certificate.Header, proof *trie.Proof) (*certificate.Header, error) {
	var response api.ProofResponse
	err := response.Decode(body)
	header := known
	if err == nil && (len(response.Certificate) > 0 || known == nil) {
		header, err = c.verifyCertificate(response.Certificate)
	}
	if err == nil {
		err = proof.Verify(response.Proof, header.StateRoot)
	}
	return header, rejectResponse(err)
}

// rejectResponse turns an error of verification into the failure of an attempt. It keeps nil.
func rejectResponse(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, api.ErrUnknownVersion), errors.Is(err, certificate.ErrUnsupportedVersion), errors.Is(err, trie.ErrUnknownVersion):
		return failover.Fail(failover.Incompatible, err)
	case errors.Is(err, errLaterEpoch), errors.Is(err, ErrStaleRoot):
		return failover.Fail(failover.Behind, err)
	default:
		return failover.Fail(failover.Invalid, err)
	}
}

const (
	epochTaskInterval = 200 * time.Millisecond
	epochTaskTimeout  = 5 * time.Second
)

// followEpochs fetches one page of transitions. A replica that has none is not at fault: the
// certificate that started the task may be a lie.
func (c *Client) followEpochs(ctx context.Context) error {
	_, err := c.call(ctx, c.readPool, failover.Request{Path: api.EpochsPath, Prepare: func() ([]byte, failover.Verifier) {
		signers := c.trust.signers.Load()
		request := api.EpochsRequest{Epoch: signers.Epoch()}
		return request.Append(nil), func(reply *failover.Response) error {
			var response api.EpochsResponse
			if err := response.Decode(reply.Body()); err != nil {
				return rejectResponse(err)
			}
			return rejectResponse(c.trust.followTransitions(signers, response.Transitions))
		}
	}})
	return err
}
