package proofjoin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// FetchPositions returns the verified value of each position of account by name, under the newest root of a replica
// that is within the session's freshness bound and not below its height. It is for this module's tools.
func (s *Session) FetchPositions(ctx context.Context, account string) (map[string][]byte, error) {
	if account == "" {
		return nil, fmt.Errorf("%w: account is empty, expected a name", ErrInvalidRequest)
	}
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	scope := s.newReadScope()
	scope.positionsAccount = account
	result, err := s.client.read(ctx, scope, &api.QueryRequest{})
	if errors.Is(err, failover.ErrUnknownPath) {
		return nil, fmt.Errorf("%w: %w; replicas of an earlier version have no positions, so upgrade the replicas first", ErrUpgradeRequired, err)
	} else if err != nil {
		return nil, err
	}
	defer result.Release()
	return result.positions, nil
}

// SubmitSequence signs one write for each element of writes, and starts to send them in one request, whose writes a
// block executes in their order. After an error, nothing was sent. It is for this module's tools.
//
// The writes supersede none, and none supersedes them, so the caller must order them by conditions on a position.
func (s *Session) SubmitSequence(ctx context.Context, key *Key, writes ...[]write.Operation) ([]*PendingWrite, error) {
	request, err := s.signPrefix(ctx, key, math.MaxInt64, writes)
	if err != nil {
		return nil, err
	}
	go s.client.sendBatch(s.client.background, request, false)
	pendingWrites := make([]*PendingWrite, len(request))
	for index, sent := range request {
		pendingWrites[index] = sent.write
	}
	return pendingWrites, nil
}

// signPrefix returns the unsent submissions of the first write, and of those whose signing starts within signingTime.
func (s *Session) signPrefix(ctx context.Context, key *Key, signingTime time.Duration, writes [][]write.Operation) (request []*submission, err error) {
	if err := validateKey(key); err != nil {
		return nil, err
	}
	expiry, err := s.client.chooseExpiry(ctx)
	if err = cmp.Or(err, s.client.trust.CheckConflict()); err != nil {
		return nil, err
	}
	// A later signature is of an expired write.
	ctx, cancel := context.WithTimeout(ctx, s.client.options.WriteLifetime)
	defer cancel()
	start := time.Now()
	for index, operations := range writes {
		if index > 0 && time.Since(start) > signingTime {
			break
		}
		unsigned := write.Write{Account: key.Account, Expiry: expiry, Operations: operations}
		_, _ = rand.Read(unsigned.ID[:]) // It never returns an error.
		signed, err := s.client.signWithKey(ctx, key, &unsigned)
		if err != nil {
			return nil, err
		}
		pending := &PendingWrite{session: s, id: WriteID(signed.GetResultKey()), data: signed.Bytes}
		pending.submission = &submission{write: pending, done: make(chan struct{})}
		request = append(request, pending.submission)
	}
	return request, nil
}
