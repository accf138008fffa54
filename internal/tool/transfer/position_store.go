package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// progressTimeout is how long an import waits for a cluster that does not answer or writes no batch.
	progressTimeout = 2 * time.Minute
	retryInterval   = 250 * time.Millisecond
)

// positionStore reads and writes the position of one import.
type positionStore struct {
	session *proofjoin.Session
	key     *proofjoin.Key
	id      string
}

// fetchAll returns the value of each position of an import of the account, by id. It retries for progressTimeout.
func (s positionStore) fetchAll(ctx context.Context) (values map[string][]byte, err error) {
	err = retryRead(ctx, func() error {
		values, err = s.session.FetchPositions(ctx, s.key.Account)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the import's position: %w", err)
	}
	maps.DeleteFunc(values, func(name string, _ []byte) bool { return !importIDPattern.MatchString(name) })
	return values, nil
}

// fetchValue returns nil if the position is absent.
func (s positionStore) fetchValue(ctx context.Context) ([]byte, error) {
	values, err := s.fetchAll(ctx)
	return values[s.id], err
}

// swapValue changes the position from previous to value. nil stands for an absent position. No write is
// unconditional, because it could execute late, after another run has stored its progress.
func (s positionStore) swapValue(ctx context.Context, previous, value []byte) error {
	return s.applyWrite(ctx, write.NewSetPosition(s.id, previous, value))
}

func (s positionStore) applyWrite(ctx context.Context, operations ...write.Operation) error {
	pending, err := s.session.SubmitSequence(ctx, s.key, operations)
	if err == nil {
		_, err = pending[0].Wait(ctx)
	}
	return err
}

// AbandonImport deletes the position of the unfinished import id of the account of key, and returns the number of
// lines that it has written. Those stay.
func AbandonImport(ctx context.Context, session *proofjoin.Session, key *proofjoin.Key, id string) (lineCount int, err error) {
	store := positionStore{session, key, id}
	for range maxConflictCount {
		value, err := store.fetchValue(ctx)
		if err != nil {
			return 0, err
		}
		if value == nil {
			return 0, fmt.Errorf("account %q has no unfinished import %s", key.Account, id)
		}
		if err := store.swapValue(ctx, value, nil); !isRejectedAs(err, write.ConditionFailed) {
			stored, _ := decodePosition(value) // An invalid value can be deleted too.
			return stored.lineCount, err
		}
	}
	return 0, errRunIsActive
}

func isRejectedAs(err error, status write.Status) bool {
	rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err)
	return isRejected && rejected.Reason == status.String()
}

// isTransient reports whether a read or a write that failed with err may succeed if it is repeated.
func isTransient(err error) bool {
	switch {
	case errors.Is(err, proofjoin.ErrWriteRejected):
		return isRejectedAs(err, write.Expired)
	case errors.Is(err, proofjoin.ErrUpgradeRequired):
		return false
	}
	// The refusal of a write proves nothing, and may concern only the size or the duration of its request.
	return errors.Is(err, proofjoin.ErrUnknownOutcome) || !errors.Is(err, proofjoin.ErrInvalidRequest)
}

// retryRead calls read until it succeeds, fails permanently, or has failed for progressTimeout.
func retryRead(ctx context.Context, read func() error) error {
	var failures failureTimer
	for {
		if err := read(); err == nil || !isTransient(err) || failures.hasTimedOut() || !waitBeforeRetry(ctx) {
			return err
		}
	}
}

// failureTimer measures a series of failures. The zero value has seen none.
type failureTimer struct{ firstFailureTime time.Time }

// hasTimedOut records a failure, and reports whether the first was more than progressTimeout ago.
func (t *failureTimer) hasTimedOut() bool {
	t.firstFailureTime = cmp.Or(t.firstFailureTime, time.Now())
	return time.Since(t.firstFailureTime) > progressTimeout
}

// waitBeforeRetry reports false if ctx ends first.
func waitBeforeRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryInterval):
		return true
	}
}
