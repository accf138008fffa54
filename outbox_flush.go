package proofjoin

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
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
		for flush := (outboxFlush{Outbox: o, key: key, handleOutcome: handleOutcome}); ; {
			window, err := flush.loadWindow()
			if err != nil || len(window) == 0 {
				return err
			}
			if err = flush.sendWindow(ctx, window); errors.Is(err, errPositionMismatch) {
				err = flush.followPosition(ctx)
			}
			if err != nil {
				return err
			}
		}
	})
}

// errPositionMismatch means that a write found another position than it expected. An earlier attempt has applied, or it overtook its predecessor.
var errPositionMismatch = errors.New("position mismatch")

// outboxFlush is one call of Flush.
//
// Invariant: an entry is skipped only while it is the first, and no write follows a skip before the head has it. So if the
// position is at entry n, all pending entries before n were applied.
type outboxFlush struct {
	*Outbox
	key           *Key
	handleOutcome func(OutboxOutcome) error
	// head is as of the last loadWindow, with the Position of the last finished entry.
	head *storage.OutboxHead
}

// loadWindow returns the entries of the next request. A canceled one is alone in it.
func (f *outboxFlush) loadWindow() (window []*storage.OutboxEntry, err error) {
	byteCount := 0
	f.head, err = f.visitEntries(func(entry *storage.OutboxEntry) bool {
		if byteCount += len(entry.Write); len(window) > 0 && (entry.IsCanceled || byteCount > outboxWindowBytes) {
			return false
		}
		window = append(window, entry)
		return !entry.IsCanceled && len(window) < outboxWindowCount
	})
	return window, err
}

// sendWindow finishes the entries of window, up to the first that is not sent or not applied.
func (f *outboxFlush) sendWindow(ctx context.Context, window []*storage.OutboxEntry) error {
	if window[0].IsCanceled {
		return f.skipEntry(ctx, window[0], OutboxCanceled, 0)
	}
	var writes [][]write.Operation
	var positions []storage.OutboxPosition
	previous := f.head.Position
	for _, entry := range window {
		draft, err := write.Parse(entry.Write)
		if err != nil {
			return fmt.Errorf("%w: entry %d of the outbox: %w", ErrInvalidStorage, entry.Sequence, err)
		}
		position := storage.NewOutboxPosition(previous, entry)
		draft.Operations[0] = write.NewSetPosition(f.head.PositionName, previous, position.Encode())
		writes, positions, previous = append(writes, draft.Operations), append(positions, position), position.Encode()
	}
	// A signer may ask the user for each write, and the first must not expire meanwhile.
	pendingWrites, err := f.session.submitPrefix(ctx, f.key, f.session.client.options.WriteLifetime/10, writes)
	if err != nil {
		return err
	}
	for index, entry := range window[:len(pendingWrites)] {
		_, err := pendingWrites[index].Wait(ctx)
		if rejected, isRejected := errors.AsType[*RejectedError](err); isRejected && isRejectionOfEntry(rejected) {
			return f.skipEntry(ctx, entry, rejected.Reason, max(rejected.OperationIndex-1, 0))
		} else if err != nil {
			return classifyOutboxError(err, entry)
		}
		if err := f.finishEntry(entry, positions[index]); err != nil {
			return err
		}
	}
	return nil
}

// isRejectionOfEntry reports whether the entry's own operations are the lasting cause. Operation 0 is that of the position.
func isRejectionOfEntry(rejected *RejectedError) bool {
	isTemporary := rejected.Reason == write.OwnerScanRunning.String() || rejected.Reason == write.RateQuotaExceeded.String()
	return rejected.Reason == write.TooExpensive.String() || rejected.OperationIndex > 0 && !isTemporary
}

// classifyOutboxError returns no error of one attempt, because the entry has no outcome yet.
func classifyOutboxError(err error, entry *storage.OutboxEntry) error {
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		return fmt.Errorf("send entry %d of the outbox: %w", entry.Sequence, unknown.Cause)
	}
	rejected, isRejected := errors.AsType[*RejectedError](err)
	switch {
	case !isRejected:
		return err
	case rejected.Reason == write.ConditionFailed.String():
		return errPositionMismatch
	case rejected.Reason == write.Expired.String():
		return fmt.Errorf("%w: the write of entry %d of the outbox expired", ErrUnavailable, entry.Sequence)
	}
	return fmt.Errorf("%w at entry %d (%s): %s", ErrOutboxBlocked, entry.Sequence, rejected.Reason, rejected.description)
}

// skipEntry advances the position without the entry's operations. A rejection alone is not final, because an attempt from
// before a kill could still apply.
func (f *outboxFlush) skipEntry(ctx context.Context, entry *storage.OutboxEntry, reason string, operationIndex int) error {
	position := storage.NewOutboxPosition(f.head.Position, entry)
	position.Reason, position.OperationIndex = reason, operationIndex
	pendingWrites, err := f.session.SubmitSequence(ctx, f.key, []write.Operation{write.NewSetPosition(f.head.PositionName, f.head.Position, position.Encode())})
	if err != nil {
		return err
	}
	if _, err := pendingWrites[0].Wait(ctx); err != nil {
		return classifyOutboxError(err, entry)
	}
	return f.finishEntry(entry, position)
}

func (f *outboxFlush) finishEntry(entry *storage.OutboxEntry, position storage.OutboxPosition) error {
	if f.handleOutcome != nil {
		if err := f.handleOutcome(OutboxOutcome{OutboxEntry{entry.Sequence, string(entry.Label)}, position.Reason, position.OperationIndex}); err != nil {
			return err
		}
	}
	f.head.Position = position.Encode()
	return f.session.storage.RunLocked(func() error { return f.records.RemoveFirst(position) })
}

// followPosition finishes the entries that the cluster's position has passed. The session is at or above the height of the mismatch.
func (f *outboxFlush) followPosition(ctx context.Context) error {
	values, err := f.session.FetchPositions(ctx, f.account)
	value := values[f.head.PositionName]
	if err != nil || bytes.Equal(value, f.head.Position) {
		return err
	}
	reached, decodeErr := storage.DecodeOutboxPosition(value)
	var entries []*storage.OutboxEntry
	var positions []storage.OutboxPosition
	previous := f.head.Position
	head, err := f.visitEntries(func(entry *storage.OutboxEntry) bool {
		position := storage.NewOutboxPosition(previous, entry)
		entries, positions, previous = append(entries, entry), append(positions, position), position.Encode()
		return entry.Sequence < reached.Sequence
	})
	if err != nil {
		return err
	}
	last := len(positions) - 1
	if decodeErr != nil || last < 0 || positions[last].Digest != reached.Digest {
		return fmt.Errorf("%w: the cluster's position %q, at entry %d, does not follow from the stored entries %d to %d",
			ErrOutboxDiverged, head.PositionName, reached.Sequence, head.First, head.Next-1)
	}
	positions[last] = reached
	for index, entry := range entries {
		if err := f.finishEntry(entry, positions[index]); err != nil {
			return err
		}
	}
	return nil
}
