package storage

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// OutboxHead is the record that lists the entries of an outbox. Saving it is the commit of each change: an entry is
// saved before the head lists it, and deleted after the head has passed it.
//
// Invariant: without Finished, the head is that of an outbox whose last attempts have unknown outcomes. So an SDK that ignores
// or drops that field, as release 39b53940 does, derives the outcomes from the cluster's position and repeats no entry.
type OutboxHead struct {
	// PositionName is random, and names the outbox's position in the cluster.
	PositionName string `json:"position_name"`
	// The pending entries have the sequence numbers from First to before Next.
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
	// Position is the value that the entry before First left. It is empty before the first entry.
	Position []byte `json:"position"`
	// Finished has the proven outcomes that still await their delivery, of the entries from First on.
	Finished []OutboxProgress `json:"outcomes,omitempty"`
	// SentDigests has the OutboxPosition.Digest of each entry from First on that an attempt may have sent. It is saved before that
	// attempt, so that the cluster's position still follows from the head if such an entry is damaged.
	SentDigests [][]byte `json:"sent_digests,omitempty"`
}

// OutboxProgress is the outcome of one entry. Reason is empty if it was applied.
type OutboxProgress struct {
	Reason         string `json:"reason,omitempty"`
	OperationIndex int    `json:"operation_index,omitempty"`
	// Position is the value that the entry left.
	Position []byte `json:"position"`
}

// RenewPosition makes the pending entries the first of a new position. It does nothing while one is finished, because only the
// present position proves that.
func (h *OutboxHead) RenewPosition() {
	if len(h.Finished) == 0 {
		h.PositionName, h.Position, h.SentDigests = "outbox-"+rand.Text(), nil, nil
	}
}

// GetPosition returns the position after the pending entry has applied on the encoded position previous, which Position and the
// pending entries before it lead to.
func (h *OutboxHead) GetPosition(previous []byte, entry *OutboxEntry) OutboxPosition {
	position := OutboxPosition{Sequence: entry.Sequence, Digest: sha256.Sum256(append(codec.AppendPrefixed(nil, previous), entry.Write...))}
	if index := entry.Sequence - h.First; index < uint64(len(h.SentDigests)) {
		copy(position.Digest[:], h.SentDigests[index])
	}
	return position
}

// OutboxEntry is the record of one pending write.
type OutboxEntry struct {
	Sequence uint64 `json:"-"`
	Label    []byte `json:"label"`
	// Write is the result of write.EncodeDraft. Its first operation stands for the change of the position. It never changes, and so
	// identifies the entry in an OutboxPosition, however an attempt encodes it. Its field numbers may not be the cluster's.
	Write []byte `json:"write"`
	// Documents has an element for each further operation of Write. An entry of release 39b53940 has none.
	Documents  []OutboxDocument `json:"documents,omitempty"`
	IsCanceled bool             `json:"canceled,omitempty"`
	// Rejection, unless empty, is the proven and lasting reason for which an attempt failed at its operation RejectedIndex.
	Rejection     string `json:"rejection,omitempty"`
	RejectedIndex int    `json:"rejected_index,omitempty"`
}

// OutboxDocument holds the values of an operation by field name. Both maps are nil unless the operation names a document.
type OutboxDocument struct {
	Fields map[string]OutboxValue `json:"fields,omitempty"`
	// Expected is the document whose hash is the operation's condition, if any.
	Expected map[string]OutboxValue `json:"expected,omitempty"`
}

// OutboxValue is the value of a field. Value is nil for one that an update removes.
type OutboxValue struct {
	Type  schema.Type  `json:"type"`
	Value schema.Value `json:"value"`
}

// NewOutboxEntry fails if a write of operations and of the change of the position would exceed a limit, with any key.
func NewOutboxEntry(account string, label []byte, operations []write.Operation) (*OutboxEntry, error) {
	if len(operations) == 0 || len(operations) >= write.MaxOperationCount {
		return nil, fmt.Errorf("the write has %d operations, expected 1 to %d", len(operations), write.MaxOperationCount-1)
	}
	value := make([]byte, write.MaxPositionValueBytes)
	placeholder := write.NewSetPosition(string(value[:write.MaxPositionNameBytes]), value, value)
	draft := write.Write{Account: account, Operations: slices.Concat([]write.Operation{placeholder}, operations)}
	_, _ = rand.Read(draft.ID[:]) // It never returns an error.
	data, err := write.EncodeDraft(&draft)
	return &OutboxEntry{Label: label, Write: data}, err
}

// OutboxPosition is the value of an outbox's position: the outcome of its last finished entry.
//
// Digest covers the previous value and the entry, and so every earlier entry and outcome. An outbox that computes the same
// digest from its own records is therefore the one that wrote them.
type OutboxPosition struct {
	Sequence uint64
	Digest   [sha256.Size]byte
	// Reason is empty if the entry was applied.
	Reason         string
	OperationIndex int
}

// Encode returns the value that the cluster stores.
func (p OutboxPosition) Encode() []byte {
	value := append(binary.AppendUvarint(nil, p.Sequence), p.Digest[:]...)
	return codec.AppendPrefixed(binary.AppendUvarint(value, uint64(p.OperationIndex)), p.Reason)
}

// DecodeOutboxPosition is the inverse of Encode.
func DecodeOutboxPosition(value []byte) (position OutboxPosition, err error) {
	reader := codec.NewReader(value)
	position.Sequence = reader.ReadUvarint()
	reader.ReadInto(position.Digest[:])
	position.OperationIndex = reader.ReadCount("operation index", write.MaxOperationCount)
	position.Reason = string(reader.ReadPrefixed("reason", write.MaxPositionValueBytes))
	return position, reader.Finish()
}

// Outbox holds the records of one account's outbox. It caches nothing, so it agrees with the backend after a Save whose
// effect is unknown. Calls must not be concurrent.
type Outbox struct {
	records Records
	name    string
}

// NewOutbox does no I/O.
func NewOutbox(records Records, account string) Outbox {
	hash := sha256.Sum256([]byte(account))
	return Outbox{records, fmt.Sprintf("outbox-%x", hash[:16])}
}

func (o Outbox) getEntryName(sequence uint64) string { return fmt.Sprint(o.name, "-", sequence) }

// getMarkerName names a record that is saved after the first head. Without it, an outbox that has lost its head would look empty.
func (o Outbox) getMarkerName() string { return o.name + "-marker" }

// LoadHead returns that of an empty outbox if none was ever stored.
func (o Outbox) LoadHead() (*OutboxHead, error) {
	head := &OutboxHead{First: 1, Next: 1}
	isFound, err := o.records.LoadJSON(o.name, head)
	if isFound || err != nil {
		return head, err
	}
	marker, err := o.records.Load(o.getMarkerName())
	if marker != nil {
		err = NewDamageError(o.name, fs.ErrNotExist)
	}
	head.RenewPosition()
	return head, err
}

// SaveHead commits head.
func (o Outbox) SaveHead(head *OutboxHead) error {
	if err := o.records.SaveJSON(o.name, head); err != nil {
		return err
	}
	if marker, _ := o.records.Load(o.getMarkerName()); marker != nil {
		return nil
	}
	return o.records.Save(o.getMarkerName(), []byte{1})
}

// LoadEntry fails unless the entry exists.
func (o Outbox) LoadEntry(sequence uint64) (*OutboxEntry, error) {
	entry, name := &OutboxEntry{Sequence: sequence}, o.getEntryName(sequence)
	isFound, err := o.records.LoadJSON(name, entry)
	if err == nil && !isFound {
		err = NewDamageError(name, fs.ErrNotExist)
	}
	return entry, err
}

func (o Outbox) saveEntry(entry *OutboxEntry) error {
	return o.records.SaveJSON(o.getEntryName(entry.Sequence), entry)
}

// Append gives entry the next sequence number, and commits it.
func (o Outbox) Append(entry *OutboxEntry) error {
	head, err := o.LoadHead()
	if err != nil {
		return err
	}
	entry.Sequence = head.Next
	head.Next++
	if err := o.saveEntry(entry); err != nil {
		return err
	}
	return o.SaveHead(head)
}

// UpdateHead commits what update makes of the head.
func (o Outbox) UpdateHead(update func(*OutboxHead)) error {
	head, err := o.LoadHead()
	if err != nil {
		return err
	}
	update(head)
	return o.SaveHead(head)
}

// UpdateEntry commits what update makes of a pending entry. It does nothing for another sequence number.
func (o Outbox) UpdateEntry(sequence uint64, update func(*OutboxEntry)) error {
	head, err := o.LoadHead()
	if err != nil || sequence < head.First || sequence >= head.Next {
		return err
	}
	entry, err := o.LoadEntry(sequence)
	if err != nil {
		return err
	}
	update(entry)
	return o.saveEntry(entry)
}

// RemoveFirst commits that the outcome of the first entry, which has this sequence number and is finished, has been delivered.
func (o Outbox) RemoveFirst(sequence uint64) error {
	head, err := o.LoadHead()
	if err != nil {
		return err
	} else if head.First != sequence || len(head.Finished) == 0 {
		return fmt.Errorf("%w: the first entry of %q changed from %d to %d while it was sent, expected no other handle of the storage", ErrInvalid, o.name, sequence, head.First)
	}
	if len(head.SentDigests) > 0 && head.Finished[0].Reason == "" {
		head.SentDigests = head.SentDigests[1:]
	} else {
		head.SentDigests = nil // The later digests presume that this entry applies.
	}
	head.First, head.Position, head.Finished = sequence+1, head.Finished[0].Position, head.Finished[1:]
	if err := o.SaveHead(head); err != nil {
		return err
	}
	// A kill may have prevented the previous deletion.
	return errors.Join(o.records.Delete(o.getEntryName(sequence-1)), o.records.Delete(o.getEntryName(sequence)))
}

// Delete commits an empty head, because only a Save is durable, and then removes the entries if the head was intact. They may
// have filled the storage, so a failed Save is repeated after their removal.
//
// An account has few positions. So an outbox without pending entries, none of whose attempts can still apply, passes its own on.
func (o Outbox) Delete() error {
	head, loadErr := o.LoadHead()
	empty := &OutboxHead{PositionName: head.PositionName, First: 1, Next: 1, Position: head.Position}
	if loadErr != nil || head.First < head.Next {
		empty.RenewPosition()
	}
	saveErr := o.SaveHead(empty)
	if loadErr != nil {
		return saveErr
	}
	// If a failed Save has left the head, no entry may remain without those before it.
	for end := head.Next + 1; end >= head.First; end-- {
		if err := o.records.Delete(o.getEntryName(end - 1)); err != nil {
			return errors.Join(saveErr, err)
		}
	}
	if saveErr != nil {
		return o.SaveHead(empty)
	}
	return nil
}
