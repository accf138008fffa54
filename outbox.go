package proofjoin

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// The classes of error of Outbox.Flush. After either, the outbox keeps its entries.
var (
	// ErrOutboxBlocked means that the cluster refuses the account's writes for now: for its key, a suspension or its write limit.
	ErrOutboxBlocked = errors.New("outbox blocked")
	// ErrOutboxDiverged means that the cluster's position of the outbox does not follow from its records. The storage is a copy or
	// an old backup, or the cluster was restored. Its pending entries may have been applied; see Outbox.Restart and Outbox.Delete.
	ErrOutboxDiverged = errors.New("outbox diverged")
)

// OutboxCanceled is the OutboxOutcome.Reason of an entry that Outbox.Cancel has prevented.
const OutboxCanceled = "canceled"

// Outbox is a durable queue of one account's writes. Each takes effect at most once and in order, and stays until it has a proven
// outcome, whenever the app is killed and however long it stays away. It is safe for concurrent use.
//
// Results expire within minutes, so each write also advances a position in the cluster, on condition of its previous
// value. The position then tells which entries are finished. See journal/offline.md.
type Outbox struct {
	session *Session
	account string
	records storage.Outbox
	// sender is a semaphore of capacity 1. Its holder alone removes entries or changes the position.
	sender chan struct{}
}

// OutboxEntry is a pending write.
type OutboxEntry struct {
	// Sequence counts the entries of the outbox from 1.
	Sequence uint64 `json:"sequence"`
	// Label is the app's own description, which is never sent.
	Label string `json:"label"`
}

// OutboxOutcome is the proven, final outcome of an entry.
type OutboxOutcome struct {
	OutboxEntry
	// Reason is empty if the write was applied. Otherwise it had no effect, and Reason is OutboxCanceled or, with OperationIndex, that of a RejectedError.
	Reason         string `json:"reason"`
	OperationIndex int    `json:"operation_index"`
}

// GetOutbox returns the outbox of account in the storage of a session from OpenSession. It does no I/O.
func (s *Session) GetOutbox(account string) (*Outbox, error) {
	if s.storage == nil {
		return nil, fmt.Errorf("%w: the session has no storage, expected one from OpenSession", ErrInvalidRequest)
	}
	return &Outbox{s, account, storage.NewOutbox(s.storage.Records, account), s.storage.GetSender(account)}, nil
}

// Enqueue stores operations as one atomic write, and returns its sequence number once it is durable. It needs no key.
// It sends a request only if neither the stored schema nor Options.ExpectedSchema accepts operations.
//
// After ErrStorageFailed, ListPending shows whether the entry exists. After any other error it does not.
func (o *Outbox) Enqueue(ctx context.Context, label string, operations ...Operation) (sequence uint64, err error) {
	var encoded []write.Operation
	encode := func(current *schema.Schema) (err error) {
		encoded, err = encodeOperations(current, operations)
		return err
	}
	// Each operation has a layout, so the cluster rejects one whose fields a later or an unproven schema has misplaced.
	c := o.session.client
	if cached := c.schema.Load(); (cached == nil || encode(cached.schema) != nil) && (c.expectedSchema == nil || encode(c.expectedSchema) != nil) {
		if err := c.useSchema(ctx, o.session.newReadScope(), encode); err != nil {
			return 0, explainUnencodedEntry(err, cached, encode)
		}
	}
	entry, err := storage.NewOutboxEntry(o.account, []byte(label), encoded)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := o.session.storage.RunLocked(func() error { return o.records.Append(entry) }); err != nil {
		return 0, err
	}
	return entry.Sequence, nil
}

// explainUnencodedEntry reports an invalid document as such, also while the client cannot look for a newer schema.
func explainUnencodedEntry(err error, cached *schemaCache, encode func(*schema.Schema) error) error {
	if cached == nil || errors.Is(err, ErrInvalidRequest) {
		return err
	}
	return fmt.Errorf("%w: by the stored schema, %w; reading the current one failed: %s", ErrInvalidRequest, encode(cached.schema), err.Error())
}

// ListPending returns the entries without a delivered outcome, in order.
func (o *Outbox) ListPending() (pending []OutboxEntry, err error) {
	_, err = o.visitEntries(func(entry *storage.OutboxEntry) bool {
		pending = append(pending, OutboxEntry{entry.Sequence, string(entry.Label)})
		return true
	})
	if err != nil {
		return nil, err
	}
	return pending, nil
}

// visitEntries passes the pending entries to visit, until that returns false.
func (o *Outbox) visitEntries(visit func(*storage.OutboxEntry) bool) (head *storage.OutboxHead, err error) {
	err = o.session.storage.RunLocked(func() (err error) {
		if head, err = o.records.LoadHead(); err != nil {
			return err
		}
		for sequence := head.First; sequence < head.Next; sequence++ {
			if entry, err := o.records.LoadEntry(sequence); err != nil || !visit(entry) {
				return err
			}
		}
		return nil
	})
	return head, err
}

// Cancel stops further attempts of a pending entry, without a request. Flush then reports it as OutboxCanceled, or as
// applied if an earlier attempt has succeeded. Cancel does nothing for another sequence number.
func (o *Outbox) Cancel(sequence uint64) error {
	return o.session.storage.RunLocked(func() error {
		head, err := o.records.LoadHead()
		if err != nil || sequence < head.First || sequence >= head.Next {
			return err
		}
		entry, err := o.records.LoadEntry(sequence)
		if err != nil {
			return err
		}
		entry.IsCanceled = true
		return o.records.SaveEntry(entry)
	})
}

// Restart continues a diverged outbox under a new position. Flush then applies each pending entry, also one that a copy of the storage has applied.
func (o *Outbox) Restart(ctx context.Context) error {
	return o.runAsSender(ctx, func() error {
		return o.session.storage.RunLocked(func() error {
			head, err := o.records.LoadHead()
			if err != nil {
				return err
			}
			head.RenewPosition()
			return o.records.SaveHead(head)
		})
	})
}

// Delete discards the outbox with its pending entries, also if it is damaged. A later Enqueue starts a new one.
// An entry that was already sent can still apply until its write expires.
func (o *Outbox) Delete(ctx context.Context) error {
	return o.runAsSender(ctx, func() error { return o.session.storage.RunLocked(o.records.Delete) })
}

func (o *Outbox) runAsSender(ctx context.Context, function func() error) error {
	select {
	case o.sender <- struct{}{}:
		defer func() { <-o.sender }()
		return function()
	case <-ctx.Done():
		return fmt.Errorf("%w: another call is flushing the outbox (%w)", ErrUnavailable, ctx.Err())
	}
}
