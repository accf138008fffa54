package proofjoin

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Snapshot reads at one height, so that several queries see the same state. Its answers are
// verified like any other, but are exempt from the freshness bound and do not affect a session.
// Once no replica retains the height, its calls fail with ErrNotRetained. So does its first call if the client
// has seen the voters of that height retire.
// It is safe for concurrent use.
type Snapshot struct {
	client *Client
	height uint64
	// certificate is nil until an answer has carried it.
	certificate atomic.Pointer[certificate.Certificate]
	// leaseEndpoint is the endpoint that holds the lease, or empty if there is none.
	leaseEndpoint string
}

// AtHeight returns the snapshot at the height of an earlier Result or Receipt. Replicas retain
// recent heights only; Session.LeaseSnapshot is for longer work. A receipt's block may have no
// certificate of its own, and its snapshot then fails with ErrNotRetained.
func (c *Client) AtHeight(height uint64) *Snapshot { return &Snapshot{client: c, height: height} }

// LeaseSnapshot returns a snapshot of a fresh root, which one replica retains until a minute after
// the snapshot's last call. A replica grants few leases at a time, so use it for bulk reads only.
func (s *Session) LeaseSnapshot(ctx context.Context) (*Snapshot, error) {
	scope := s.newReadScope()
	scope.lease = true
	result, err := s.client.readSchema(ctx, scope)
	if err != nil {
		return nil, err
	}
	defer result.Release()
	snapshot := &Snapshot{client: s.client, height: result.Height, leaseEndpoint: result.Endpoint}
	snapshot.certificate.Store(result.certificate)
	return snapshot, nil
}

// Height returns the height of all the snapshot's answers.
func (s *Snapshot) Height() uint64 { return s.height }

// Query returns the verified answer of query at the snapshot's height.
func (s *Snapshot) Query(ctx context.Context, query Query) (*Result, error) {
	return s.client.runQuery(ctx, readScope{snapshot: s}, &query)
}

// FetchSchema returns the verified schema at the snapshot's height. Like Query, it renews a lease.
func (s *Snapshot) FetchSchema(ctx context.Context) ([]byte, error) {
	return s.client.fetchSchema(ctx, readScope{snapshot: s})
}

// acceptHeader fails the attempt unless the header of verified is the snapshot's.
func (s *Snapshot) acceptHeader(verified *certificate.Certificate) error {
	if header := &verified.Header; header.Height != s.height {
		return rejectResponse(fmt.Errorf("the answer is at height %d, expected %d", header.Height, s.height))
	}
	s.certificate.Store(verified)
	return nil
}
