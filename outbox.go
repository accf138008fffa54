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

// The values of OutboxOutcome.Reason that no RejectedError has.
const (
	// OutboxCanceled is that of an entry that Outbox.Cancel has prevented.
	OutboxCanceled = "canceled"
	// OutboxDamaged is that of an entry whose record is damaged or missing, and which no earlier attempt has finished.
	// The label of any damaged entry is empty.
	OutboxDamaged = "damaged"
)

// Outbox is a durable queue of one account's writes. Each takes effect at most once and in order, and stays until it has a proven
// outcome, whenever the app is killed and however long it stays away. It is safe for concurrent use.
//
// Results expire within minutes, so each write also advances a position in the cluster, on condition of its previous
// value. The position then tells which entries are finished. See journal/offline.md.
type Outbox struct {
	session *Session
	account string
	records storage.Outbox
	sender  *storage.Sender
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
	// Reason is empty if the write was applied. Otherwise it had no effect, and Reason is OutboxCanceled, OutboxDamaged or, with
	// OperationIndex, that of a RejectedError. The exception is "account_deleted": the deletion of the outbox's account erases the
	// position with the documents, so an attempt whose response was lost may have applied before it.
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
	var documents []storage.OutboxDocument
	encode := func(current *schema.Schema) (err error) {
		if encoded, err = encodeOperations(current, operations); err == nil {
			documents, err = nameDocuments(current, operations, encoded)
		}
		return err
	}
	// This schema only checks the documents. Flush encodes them by a proven one.
	c := o.session.client
	if stored := o.session.storage.getSchema(); (stored == nil || encode(stored) != nil) && (c.expectedSchema == nil || encode(c.expectedSchema) != nil) {
		if err := c.useSchema(ctx, o.session.newReadScope(), encode); err != nil {
			return 0, explainUnencodedEntry(err, stored, encode)
		}
	}
	entry, err := storage.NewOutboxEntry(o.account, []byte(label), encoded)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	entry.Documents = documents
	if err := o.session.storage.RunLocked(func() error { return o.records.Append(entry) }); err != nil {
		return 0, err
	}
	return entry.Sequence, nil
}

// explainUnencodedEntry reports an invalid document as such, also while the client cannot look for a newer schema.
func explainUnencodedEntry(err error, stored *schema.Schema, encode func(*schema.Schema) error) error {
	if stored == nil || errors.Is(err, ErrInvalidRequest) {
		return err
	}
	return fmt.Errorf("%w: by the stored schema, %w; reading the current one failed: %s", ErrInvalidRequest, encode(stored), err.Error())
}

// ListPending returns the entries without a delivered outcome, in order. It fails while one is damaged, which Flush removes.
func (o *Outbox) ListPending() (pending []OutboxEntry, err error) {
	err = o.session.storage.RunLocked(func() error {
		head, err := o.records.LoadHead()
		for sequence := head.First; err == nil && sequence < head.Next; sequence++ {
			var entry *storage.OutboxEntry
			entry, err = o.records.LoadEntry(sequence)
			pending = append(pending, OutboxEntry{sequence, string(entry.Label)})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return pending, nil
}

// Cancel stops further attempts of a pending entry, also those of a running Flush, without a request. Flush then reports it as
// OutboxCanceled, or with the outcome of an earlier attempt. Cancel does nothing for another sequence number.
func (o *Outbox) Cancel(sequence uint64) error {
	return o.session.storage.RunLocked(func() error {
		if o.sender.AbortAttempt != nil {
			o.sender.AbortAttempt(sequence)
		}
		return o.records.UpdateEntry(sequence, func(entry *storage.OutboxEntry) { entry.IsCanceled = true })
	})
}

// Restart continues a diverged outbox under a new position. Flush then applies each pending entry, also one that a copy of the storage has applied.
// It does nothing while outcomes await their delivery, which is never the case after ErrOutboxDiverged.
func (o *Outbox) Restart(ctx context.Context) error {
	return o.runAsSender(ctx, func() error {
		return o.session.storage.RunLocked(func() error { return o.records.UpdateHead((*storage.OutboxHead).RenewPosition) })
	})
}

// Delete durably discards the pending entries, also if the outbox is damaged. Sequence numbers then start at 1 again.
// An entry that was already sent can still apply until its write expires. After an error, call it again: entries may be missing.
func (o *Outbox) Delete(ctx context.Context) error {
	return o.runAsSender(ctx, func() error { return o.session.storage.RunLocked(o.records.Delete) })
}

func (o *Outbox) runAsSender(ctx context.Context, function func() error) error {
	select {
	case o.sender.Semaphore <- struct{}{}:
		defer func() { <-o.sender.Semaphore }()
		return function()
	case <-ctx.Done():
		return fmt.Errorf("%w: another call is flushing the outbox (%w)", ErrUnavailable, ctx.Err())
	}
}
