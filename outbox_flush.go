package proofjoin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// One request carries up to outboxWindowCount entries, which a block executes in order. Secure hardware can take 300 ms for each signature.
const outboxWindowCount, outboxWindowBytes = 8, 256 << 10

// Flush signs and sends the pending entries in order, and returns nil once none is left. After an error, call it again: when
// the network is back, for example. Reads of the session see every entry whose outcome was delivered.
//
// handleOutcome, unless nil, gets each outcome before its entry is removed, so after a kill it can get the last one again. If it fails,
// Flush keeps the entry and returns that error. It must not call Flush, Restart or Delete. A rejected entry does not stop the later ones.
func (o *Outbox) Flush(ctx context.Context, key *Key, handleOutcome func(OutboxOutcome) error) error {
	if err := validateKey(key); err != nil {
		return err
	} else if key.Account != o.account {
		return fmt.Errorf("%w: the key is of account %q, expected %q", ErrInvalidRequest, key.Account, o.account)
	}
	return o.runAsSender(ctx, func() error {
		var sendErr error
		for flush := (outboxFlush{Outbox: o, key: key}); ; sendErr = flush.runAttempt(ctx) {
			if isEmpty, err := o.deliverOutcomes(handleOutcome); err != nil || isEmpty {
				return err
			} else if sendErr != nil {
				return sendErr
			}
		}
	})
}

// deliverOutcomes passes on the recorded outcomes, and removes their entries. It needs no network.
func (o *Outbox) deliverOutcomes(handleOutcome func(OutboxOutcome) error) (isEmpty bool, err error) {
	for {
		var first *storage.OutboxEntry
		head, err := o.visitEntries(func(entry *storage.OutboxEntry) bool {
			first = entry
			return false
		})
		if err != nil || first == nil || len(head.Finished) == 0 {
			return first == nil, err
		}
		outcome := OutboxOutcome{OutboxEntry{first.Sequence, string(first.Label)}, head.Finished[0].Reason, head.Finished[0].OperationIndex}
		if handleOutcome != nil {
			if err := handleOutcome(outcome); err != nil {
				return false, err
			}
		}
		if err := o.session.storage.RunLocked(func() error { return o.records.RemoveFirst(first.Sequence) }); err != nil {
			return false, err
		}
	}
}

// visitEntries passes the pending entries to visit, under the storage's lock, until that returns false. A damaged one is rejected.
func (o *Outbox) visitEntries(visit func(*storage.OutboxEntry) bool) (head *storage.OutboxHead, err error) {
	err = o.session.storage.RunLocked(func() (err error) {
		if head, err = o.records.LoadHead(); err != nil {
			return err
		}
		for sequence := head.First; sequence < head.Next; sequence++ {
			entry, err := o.records.LoadEntry(sequence)
			if errors.Is(err, storage.ErrDamaged) {
				entry, err = &storage.OutboxEntry{Sequence: sequence, Rejection: OutboxDamaged}, nil
			}
			if err != nil || !visit(entry) {
				return err
			}
		}
		return nil
	})
	return head, err
}

// outboxFlush is one call of Flush. Each of its attempts records what it has proven before the next one starts.
//
// Invariant: an entry is skipped only while it is the first, and no write follows a skip before the head has it. So if the
// position is at entry n, all pending entries before n were applied.
type outboxFlush struct {
	*Outbox
	key *Key
	// head is as of the last loadWindow, and has no finished entry.
	head *storage.OutboxHead
	// proven is the schema by which entries are encoded. It is nil before the first attempt.
	proven *schema.Schema
	// windowBytes is what the link carried of the last request in a quarter of the timeout. The entries of a request apply all or
	// none, so the first has only one: the outbox drains over any link that carries its entries singly.
	windowBytes int
}

// runAttempt sends the first pending entries. It returns nil if the next attempt can get further.
func (f *outboxFlush) runAttempt(ctx context.Context) error {
	attemptContext, abort := context.WithCancel(ctx)
	defer abort()
	window, err := f.loadWindow(abort)
	if err != nil {
		return err
	}
	request, positions, err := f.signWindow(attemptContext, window)
	if err == nil {
		err = f.recordDigests(positions[:len(request)])
	}
	if err == nil {
		f.sendRequest(attemptContext, request)
		err = f.recordResults(ctx, request, positions, !isSkipped(window[0]))
	}
	if isAborted := attemptContext.Err() != nil && ctx.Err() == nil; isAborted && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// isSkipped reports whether the position has to pass entry without its operations. A rejection alone is not final, because an
// attempt from before a kill could still apply.
func isSkipped(entry *storage.OutboxEntry) bool { return entry.IsCanceled || entry.Rejection != "" }

// loadWindow returns the entries of the next request, for each of which Cancel calls abort. A skipped one is alone in it.
func (f *outboxFlush) loadWindow(abort func()) (window []*storage.OutboxEntry, err error) {
	byteCount := 0
	f.head, err = f.visitEntries(func(entry *storage.OutboxEntry) bool {
		if byteCount += len(entry.Write); len(window) > 0 && (isSkipped(entry) || byteCount > f.windowBytes) {
			return false
		}
		if window = append(window, entry); isSkipped(entry) {
			return false
		}
		first, last := window[0].Sequence, entry.Sequence
		f.sender.AbortAttempt = func(sequence uint64) {
			if first <= sequence && sequence <= last {
				abort()
			}
		}
		return len(window) < outboxWindowCount
	})
	return window, err
}

// signWindow returns the writes of a prefix of window, and the position that each entry leaves.
func (f *outboxFlush) signWindow(ctx context.Context, window []*storage.OutboxEntry) (request []*submission, positions []storage.OutboxPosition, err error) {
	c := f.session.client
	if f.proven == nil {
		if err := c.refreshIf(ctx, f.session.newReadScope(), func() bool { return !c.isSchemaUsable() }); err != nil {
			return nil, nil, err
		}
		// An idle client reads the schema to confirm the time.
		if _, err := c.chooseExpiry(ctx); err != nil {
			return nil, nil, err
		}
		f.proven = c.schema.Load().schema
	}
	var writes [][]write.Operation
	previous := f.head.Position
	for _, entry := range window {
		position, operations := f.head.GetPosition(previous, entry), make([]write.Operation, 1)
		if entry.Rejection != "" {
			position.Reason, position.OperationIndex = entry.Rejection, entry.RejectedIndex
		} else if entry.IsCanceled {
			position.Reason = OutboxCanceled
		} else if operations, err = f.encodeEntry(entry, f.proven); err != nil {
			return nil, nil, err
		}
		operations[0] = write.NewSetPosition(f.head.PositionName, previous, position.Encode())
		writes, positions, previous = append(writes, operations), append(positions, position), position.Encode()
	}
	// A signer may ask the user for each write, and the first must not expire meanwhile.
	request, err = f.session.signPrefix(ctx, f.key, c.options.WriteLifetime/10, writes)
	return request, positions, err
}

// recordDigests extends the head's SentDigests to those of positions. A longer request from before a kill may still apply.
func (f *outboxFlush) recordDigests(positions []storage.OutboxPosition) error {
	if len(positions) <= len(f.head.SentDigests) {
		return nil
	}
	digests := make([][]byte, len(positions))
	for index := range positions {
		digests[index] = positions[index].Digest[:]
	}
	return f.session.storage.RunLocked(func() error {
		return f.records.UpdateHead(func(head *storage.OutboxHead) { head.SentDigests = digests })
	})
}

// sendRequest finishes each submission of request. None is sent again after it has returned.
func (f *outboxFlush) sendRequest(ctx context.Context, request []*submission) {
	c, start, byteCount := f.session.client, time.Now(), 0
	for _, sent := range request {
		byteCount += len(sent.write.data)
	}
	c.sendBatch(ctx, request, byteCount > failover.LargeBytes)
	// A replica allows a request as long as DefaultTimeout to arrive, whatever the call's timeout.
	f.windowBytes = int(min(float64(byteCount)*float64(min(c.options.Timeout, DefaultTimeout)/4)/float64(time.Since(start)), outboxWindowBytes))
}

// recordResults records the writes of request that were applied, and then what the first other one proves.
func (f *outboxFlush) recordResults(ctx context.Context, request []*submission, positions []storage.OutboxPosition, hasOperations bool) error {
	index := slices.IndexFunc(request, func(sent *submission) bool { return sent.err != nil })
	if index < 0 {
		return f.recordPositions(positions[:len(request)])
	}
	if index > 0 {
		if err := f.recordPositions(positions[:index]); err != nil {
			return err
		}
	}
	sequence := positions[index].Sequence
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](request[index].err); isUnknown {
		// That of one attempt is no outcome of the entry.
		return fmt.Errorf("send entry %d of the outbox: %w", sequence, unknown.Cause)
	}
	rejected, isRejected := errors.AsType[*RejectedError](request[index].err)
	switch {
	case !isRejected:
		return request[index].err
	case hasOperations && isRejectionOfEntry(rejected):
		return f.recordRejection(ctx, sequence, rejected)
	case rejected.Reason == write.ConditionFailed.String(), rejected.Reason == write.AccountDeleted.String():
		if index > 0 {
			return nil // The head is outdated. The next attempt starts at this entry.
		}
		return f.followPosition(ctx, rejected.Reason == write.AccountDeleted.String())
	case rejected.Reason == write.Expired.String():
		return fmt.Errorf("%w: the write of entry %d of the outbox expired", ErrUnavailable, sequence)
	}
	return fmt.Errorf("%w at entry %d (%s): %s", ErrOutboxBlocked, sequence, rejected.Reason, rejected.description)
}

// isRejectionOfEntry reports whether the entry's own operations are the lasting cause. Operation 0 is that of the position.
func isRejectionOfEntry(rejected *RejectedError) bool {
	isTemporary := rejected.Reason == write.OwnerScanRunning.String() || rejected.Reason == write.RateQuotaExceeded.String()
	return rejected.Reason == write.TooExpensive.String() || rejected.OperationIndex > 0 && !isTemporary
}

// recordPositions finishes the first pending entries, each of which has left its element of positions.
func (f *outboxFlush) recordPositions(positions []storage.OutboxPosition) error {
	finished := make([]storage.OutboxProgress, len(positions))
	for index, position := range positions {
		finished[index] = storage.OutboxProgress{Reason: position.Reason, OperationIndex: position.OperationIndex, Position: position.Encode()}
	}
	return f.recordProgress(finished...)
}

func (f *outboxFlush) recordProgress(finished ...storage.OutboxProgress) error {
	return f.session.storage.RunLocked(func() error {
		return f.records.UpdateHead(func(head *storage.OutboxHead) { head.Finished = finished })
	})
}

// recordRejection makes the next attempt skip the entry, unless an outdated schema may be the cause. The session is at or above
// the height of the rejection.
func (f *outboxFlush) recordRejection(ctx context.Context, sequence uint64, rejected *RejectedError) error {
	if rejected.Reason == write.InvalidDocument.String() || rejected.Reason == write.UnknownCollection.String() {
		scope := f.session.newReadScope()
		scope.isForWrite = true
		result, err := f.session.client.readSchema(ctx, scope)
		if err != nil {
			return err
		}
		defer result.Release()
		if result.schema.Hash != f.proven.Hash {
			f.proven = result.schema
			return nil
		}
	}
	return f.session.storage.RunLocked(func() error {
		return f.records.UpdateEntry(sequence, func(entry *storage.OutboxEntry) {
			entry.Rejection, entry.RejectedIndex = rejected.Reason, max(rejected.OperationIndex-1, 0)
		})
	})
}

// followPosition records the entries that an earlier attempt has taken the cluster's position past. The session is at or above
// the height of the rejection.
func (f *outboxFlush) followPosition(ctx context.Context, isAccountDeleted bool) error {
	values, err := f.session.FetchPositions(ctx, f.account)
	if err != nil {
		return err
	}
	value, isFound := values[f.head.PositionName]
	if isUnchanged := bytes.Equal(value, f.head.Position); isAccountDeleted && (isUnchanged || !isFound) {
		// No attempt can apply any more, and no skip either.
		return f.recordProgress(storage.OutboxProgress{Reason: write.AccountDeleted.String(), Position: f.head.Position})
	} else if isUnchanged {
		return nil
	}
	reached, decodeErr := storage.DecodeOutboxPosition(value)
	var expected storage.OutboxPosition
	var positions []storage.OutboxPosition
	previous := f.head.Position
	head, err := f.visitEntries(func(entry *storage.OutboxEntry) bool {
		expected = f.head.GetPosition(previous, entry)
		positions, previous = append(positions, expected), expected.Encode()
		return entry.Sequence < reached.Sequence
	})
	if err != nil {
		return err
	}
	if decodeErr != nil || expected.Sequence != reached.Sequence || expected.Digest != reached.Digest {
		return fmt.Errorf("%w: the cluster's position %q, at entry %d, does not follow from the stored entries %d to %d",
			ErrOutboxDiverged, head.PositionName, reached.Sequence, head.First, head.Next-1)
	}
	positions[len(positions)-1] = reached
	return f.recordPositions(positions)
}
