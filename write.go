package proofjoin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// resolveInterval is the time between two lookups of a write that can still execute.
const resolveInterval = 250 * time.Millisecond

// WriteID identifies a signed write. Its text form is hexadecimal.
type WriteID write.ResultKey

// String returns the text form of id.
func (id WriteID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id WriteID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *WriteID) UnmarshalText(text []byte) error { return codec.DecodeHex("write id", id[:], text) }

// Receipt is the verified result of a write that was applied.
type Receipt struct {
	ID WriteID `json:"write_id"`
	// Height and Time are those of the block that applied the write. Position is its index there.
	Height   uint64    `json:"height"`
	Time     time.Time `json:"time"`
	Position int       `json:"position"`
}

// RejectedError is the verified result of a write that had no effect and never will have one.
type RejectedError struct {
	ID WriteID
	// Reason is a stable identifier, such as "permission_denied", "condition_failed" or "expired".
	Reason string
	// OperationIndex is the index of the rejected operation, or 0 if Reason concerns the whole write.
	OperationIndex int
	// Height is that of the block that rejected the write, or under which it is proven expired.
	Height      uint64
	description string
}

// Error implements error.
func (e *RejectedError) Error() string {
	return fmt.Sprintf("%v (%s, operation %d): %s", ErrWriteRejected, e.Reason, e.OperationIndex, e.description)
}

// Is matches ErrWriteRejected.
func (e *RejectedError) Is(target error) bool { return target == ErrWriteRejected }

// UnknownOutcomeError means that a signed write has no verified result yet. It may have been
// applied, or may be until it expires. Session.Resolve returns its final outcome.
type UnknownOutcomeError struct {
	ID    WriteID
	Cause error
}

// Error implements error.
func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("%v of write %s: %v", ErrUnknownOutcome, e.ID, e.Cause)
}

// Unwrap returns ErrUnknownOutcome and the cause.
func (e *UnknownOutcomeError) Unwrap() []error { return []error{ErrUnknownOutcome, e.Cause} }

// Write applies operations atomically as the account of key, and returns the verified receipt.
// Concurrent writes of all the client's sessions share HTTP requests and proofs.
//
// An error is a *RejectedError, an *UnknownOutcomeError, or means that nothing was sent.
func (s *Session) Write(ctx context.Context, key *Key, operations ...Operation) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	pending, err := s.Submit(ctx, key, operations...)
	if err != nil {
		return Receipt{}, err
	}
	return pending.Wait(ctx)
}

// Submit signs and starts to send a write, without waiting for its result. After an error, nothing
// was sent. If an earlier write of the session to one of the same documents has not executed when
// this one does, that earlier write is rejected whole, as "superseded".
func (s *Session) Submit(ctx context.Context, key *Key, operations ...Operation) (*PendingWrite, error) {
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	if err := validateKey(key); err != nil {
		return nil, err
	}
	if err := s.client.refreshIf(ctx, s.newReadScope(), func() bool { return !s.client.isSchemaUsable() }); err != nil {
		return nil, err
	}
	if err := s.checkSchemaChange(ctx, operations); err != nil {
		return nil, err
	}
	// An idle client reads the schema to confirm the time, and must encode by that schema.
	if _, err := s.client.chooseExpiry(ctx); err != nil {
		return nil, err
	}
	unsigned := write.Write{Account: key.Account}
	_, _ = rand.Read(unsigned.ID[:]) // It never returns an error.
	err := s.client.useSchema(ctx, s.newReadScope(), func(current *schema.Schema) (err error) {
		unsigned.Operations, err = encodeOperations(current, operations)
		return err
	})
	if err != nil {
		return nil, err
	}
	targets := hashTargets(unsigned.Operations)
	for {
		if unsigned.Expiry, err = s.client.chooseExpiry(ctx); err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, fmt.Errorf("%w (%w)", ErrUnavailable, err)
		}
		pending, blocker, err := s.signWrite(ctx, &unsigned, key, targets)
		if blocker == nil {
			return pending, err
		}
		var unknown *UnknownOutcomeError
		if _, err := s.waitForResult(ctx, blocker.getID(), false); errors.As(err, &unknown) && !errors.Is(err, ErrNotRetained) {
			return nil, fmt.Errorf("wait for the session's earlier write %s to the same document: %w", unknown.ID, unknown.Cause)
		}
	}
}

// chooseExpiry dates a write by an estimate of cluster time that a recent root confirms. A write
// dated by a clock that is an hour fast could otherwise be withheld and executed an hour later.
func (c *Client) chooseExpiry(ctx context.Context) (int64, error) {
	var now int64
	isUnconfirmed := func() bool {
		now = c.time.Estimate(c.readClock())
		return now-c.time.GetNewestTimestamp() > confirmationAge.Microseconds()
	}
	for isUnconfirmed() {
		if err := c.refreshIf(ctx, readScope{maxAge: DefaultMaxAge}, isUnconfirmed); err != nil {
			return 0, err
		}
	}
	return now + c.options.WriteLifetime.Microseconds(), nil
}

// signWrite enqueues the write, or returns the earlier write that it has to wait for.
func (s *Session) signWrite(ctx context.Context, unsigned *write.Write, key *Key, targets []uint64) (*PendingWrite, *writeRecord, error) {
	select {
	case s.signingLock <- struct{}{}:
		defer func() { <-s.signingLock }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("%w: the call ended while an earlier write of the session was signed (%w)", ErrUnavailable, ctx.Err())
	}
	if blocker, err := s.setSupersedes(unsigned); blocker != nil || err != nil {
		return nil, blocker, err
	}
	signed, err := s.client.signWithKey(ctx, key, unsigned)
	if err != nil {
		return nil, nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Under the mutex, so that ListUnresolved after a cancellation has each write that is sent.
	if err := ctx.Err(); err != nil {
		return nil, nil, fmt.Errorf("%w (%w)", ErrUnavailable, err)
	}
	pending := &PendingWrite{session: s, id: WriteID(signed.GetResultKey()), data: signed.Bytes}
	s.unresolved.add(pending.id, &writeRecord{key.Account, signed.Expiry, signed.ContentHash[:], targets})
	if err := s.syncSharedLocked(); err != nil {
		s.unresolved.remove(pending.id)
		return nil, nil, err
	}
	pending.submission = s.client.batcher.enqueue(pending)
	return pending, nil, nil
}

// setSupersedes names the predecessors of unsigned in it, or returns the earlier write that it has to wait for.
func (s *Session) setSupersedes(unsigned *write.Write) (blocker *writeRecord, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.syncSharedLocked(), s.client.trust.CheckConflict()); err != nil {
		return nil, err
	}
	certifiedTimestamp := s.client.time.GetNewestTimestamp()
	s.unresolved.removeExpired(certifiedTimestamp - write.ResultRetention.Microseconds())
	unsigned.Supersedes, blocker = s.unresolved.findPredecessors(unsigned.Account, unsigned.Operations, certifiedTimestamp)
	return blocker, nil
}

// PendingWrite is a signed write that is being sent. It is safe for concurrent use.
type PendingWrite struct {
	session *Session
	id      WriteID
	data    []byte
	// hasWaited means that Wait has been called.
	hasWaited atomic.Bool
	// mutex guards submission, which is nil once Wait has reported that it ended without a result.
	mutex      sync.Mutex
	submission *submission
}

// ID returns the id by which Session.Resolve finds the write's outcome.
func (p *PendingWrite) ID() WriteID { return p.id }

// Wait returns what Session.Write does. After an *UnknownOutcomeError, another Wait sends the same
// signed write again, which applies at most once.
func (p *PendingWrite) Wait(ctx context.Context) (Receipt, error) {
	p.hasWaited.Store(true)
	p.mutex.Lock()
	if p.submission == nil && ctx.Err() != nil {
		p.mutex.Unlock()
		return Receipt{}, &UnknownOutcomeError{p.id, fmt.Errorf("%w (%w)", ErrUnavailable, ctx.Err())}
	} else if p.submission == nil {
		p.submission = p.session.client.batcher.enqueue(p)
	}
	current := p.submission
	p.mutex.Unlock()
	current.state.CompareAndSwap(submissionUnawaited, submissionAwaited)
	select {
	case <-ctx.Done():
		if current.state.CompareAndSwap(submissionAwaited, submissionUnawaited); current.state.Load() == submissionAnswered {
			<-current.done
		}
	case <-current.done:
	}
	// If both are ready, the result takes precedence.
	select {
	case <-current.done:
	default:
		cause := ErrUnavailable
		if failure := current.failure.Load(); failure != nil {
			cause = classifyFailure(failure)
		}
		return Receipt{}, &UnknownOutcomeError{p.id, fmt.Errorf("%w (%w)", cause, ctx.Err())}
	}
	if errors.Is(current.err, ErrUnknownOutcome) {
		p.mutex.Lock()
		if p.submission == current {
			p.submission = nil
		}
		p.mutex.Unlock()
	} else if current.state.Load() != submissionAnswered {
		// The height is saved. After an error, the session only lists the write for longer.
		_ = p.session.recordResult(p.id, true)
	}
	return current.receipt, current.err
}

// recordResult saves that the write has a result. It stays unresolved after an error, and unless isDelivered, which means that
// the app gets that result.
func (s *Session) recordResult(id WriteID, isDelivered bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.unresolved.remove(id)
	if record != nil && !isDelivered {
		s.unresolved.addWithoutTargets(id, *record)
	}
	err := s.syncSharedLocked()
	if record != nil && isDelivered && err != nil {
		s.unresolved.addWithoutTargets(id, *record)
		delete(s.shared.storedIDs, id) // The failed save may have taken effect, which must not count as another process's resolution.
	}
	return err
}

// recordUnawaited follows the result of a write that has had no Wait. The next save stores its effect.
func (s *Session) recordUnawaited(id WriteID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unresolved.markUnawaited(id)
}

// finishWrite records a result that is not write.Pending and was proven at provenHeight.
func (s *Session) finishWrite(id WriteID, result write.Result, provenHeight uint64, isDelivered bool) (Receipt, error) {
	height := provenHeight
	if result.Status.IsStored() {
		height = result.Height
	}
	s.raiseHeight(height)
	err := s.recordResult(id, isDelivered)
	if cached := s.client.schema.Load(); cached != nil && (result.Status == write.InvalidDocument || result.Status == write.UnknownCollection) {
		cached.isSuspect.Store(true)
	}
	if err != nil {
		// Another process could read below an outcome whose height is not saved.
		return Receipt{}, &UnknownOutcomeError{id, err}
	}
	switch result.Status {
	case write.Applied:
		return Receipt{id, height, time.UnixMicro(result.Timestamp).UTC(), result.Position}, nil
	case write.Pruned:
		return Receipt{}, &UnknownOutcomeError{id, fmt.Errorf("%w: the write expired more than %v ago", ErrNotRetained, write.ResultRetention)}
	default:
		return Receipt{}, &RejectedError{id, result.Status.String(), result.OperationIndex, height, result.Status.GetDescription()}
	}
}

// Resolve returns the final outcome of a write, as Write does, without sending the write again.
// It waits until the write has a result or has expired, which can take Options.WriteLifetime.
// Results are retained for two minutes after expiry. An id that expires over two minutes from now
// has an unknown outcome whose cause is ErrInvalidRequest.
func (s *Session) Resolve(ctx context.Context, id WriteID) (Receipt, error) {
	return s.waitForResult(ctx, id, true)
}

func (s *Session) waitForResult(ctx context.Context, id WriteID, isDelivered bool) (Receipt, error) {
	for {
		result, height, err := s.client.fetchResult(ctx, id)
		if err != nil {
			return Receipt{}, &UnknownOutcomeError{id, err}
		}
		if result.Status != write.Pending {
			return s.finishWrite(id, result, height, isDelivered)
		}
		select {
		case <-ctx.Done():
			return Receipt{}, &UnknownOutcomeError{id, ctx.Err()}
		case <-time.After(resolveInterval):
		}
	}
}

// ListUnresolved returns the session's writes whose outcome no call has returned, for Resolve after a restore or a cancellation.
// Of the writes that got their result before any Wait, it has the last 64.
func (s *Session) ListUnresolved() []WriteID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var ids []WriteID
	for _, record := range s.unresolved.list() {
		ids = append(ids, record.getID())
	}
	return ids
}

// fetchResult returns the result of a write under a root that is fresh if the result is pending.
func (c *Client) fetchResult(ctx context.Context, id WriteID) (result write.Result, height uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	prepare := func() ([]byte, failover.Verifier) {
		known := c.trust.GetNewest()
		request := api.ResultsRequest{Root: api.RootSelector{KnownHeight: getHeight(known)}, Keys: [][]byte{id[:]}}
		return request.Append(nil), func(response *failover.Response) error {
			var proof trie.Proof
			header, err := c.verifyResponse(response.Body(), known, &proof)
			if err != nil {
				return err
			}
			results, err := write.ReadResults(&proof, []write.ResultKey{write.ResultKey(id)}, header.Timestamp)
			if err != nil {
				return rejectResponse(err)
			}
			if result, height = results[0], header.Height; result.Status != write.Pending {
				return nil
			}
			return cmp.Or(c.checkFreshness(ctx, header, DefaultMaxAge), checkExpiry(write.ResultKey(id), header.Timestamp))
		}
	}
	_, err = c.call(ctx, failover.Request{Path: api.ResultsPath, Prepare: prepare, OnFailure: c.newClockWatcher()})
	return result, height, err
}

// checkExpiry refuses a key whose expiry is too far after rootTimestamp for any client to have chosen it. An old root
// has the same effect, so the refusal is final only if several replicas agree.
func checkExpiry(key write.ResultKey, rootTimestamp int64) error {
	const maxRemainingTime = 2 * write.MaxLifetime
	if key.GetExpiry() <= rootTimestamp+maxRemainingTime.Microseconds() {
		return nil
	}
	return failover.Fail(failover.Refused, api.Refusef(api.BadRequest, "the write id expires more than %v after the cluster's time, expected at most %v", maxRemainingTime, write.MaxLifetime))
}
