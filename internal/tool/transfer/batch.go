package transfer

import (
	"slices"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxBatchBytes leaves room within write.MaxBytes for one more document and for the framing.
const maxBatchBytes = 512 << 10

// record is one document of the input.
type record struct {
	schema.Document
	collection *schema.Collection
	layout     write.Layout
	lineNumber int
	// digest is that of the input up to lineNumber.
	digest []byte
	// isDelete means that the key is deleted, because a later line deletes the document's owner. Body is then nil.
	isDelete bool
}

// getOwner returns the owner of the document that r imports, or nil.
func (r record) getOwner() schema.Value {
	if r.collection.OwnerField == nil || r.isDelete {
		return nil
	}
	return r.collection.ReadValue(r.collection.OwnerField, r.Key, r.Body)
}

// getID identifies the document among those of all collections.
func (r record) getID() string { return r.Collection + "\x00" + string(r.Key) }

// getDeletedAccount returns the name of the account that r deletes, or nil.
func (r record) getDeletedAccount() schema.Value {
	if !isDeletedAccount(r.collection, r.Body) {
		return nil
	}
	return r.collection.ReadValue(r.collection.PrimaryKey[0], r.Key, r.Body)
}

// isReplaceable is false for a takedown and for the deletion of an account, which a later line cannot undo.
func (r record) isReplaceable() bool {
	return r.Collection != schema.TombstonesName && r.getDeletedAccount() == nil
}

// hasOwnerInKey reports whether every version of the document has the same owner.
func (r record) hasOwnerInKey() bool {
	return slices.Contains(r.collection.PrimaryKey, r.collection.OwnerField)
}

// batch is one atomic write: the documents of a range of lines.
type batch struct {
	lines   LineRange
	records []record
	// replacedCount counts the documents of lines that records omits.
	replacedCount int
	// omitted holds the records that were removed or turned into deletes. Both parts of a split batch have all of them.
	omitted []record
	ids     map[string]bool
	// hasDeletions is set by a tombstone or a deleted account, which do not name the keys of their documents.
	hasDeletions, hasDocuments bool
	// isOrdered means that the batch may fail if it overtakes an earlier line or is repeated with other bounds. A
	// line can take a unique value that another releases, and only the cluster knows the released value.
	isOrdered bool
	// digest is that of the input up to lines.Last.
	digest  []byte
	pending *proofjoin.PendingWrite
}

// readBatch returns the documents that precede its error, if any. A batch ends at splitLine, which may be 0.
func readBatch(reader *jsonl.Reader, splitLine int) (*batch, error) {
	next := &batch{lines: LineRange{First: reader.LineNumber() + 1}, ids: map[string]bool{}}
	for byteCount := 0; len(next.records) < write.MaxOperationCount && byteCount < maxBatchBytes; {
		document, err := reader.Read()
		if err != nil {
			return next, err
		}
		collection, err := reader.GetSchema().FindCollection(document.Collection)
		if err != nil {
			return next, err
		}
		layout, err := write.NewLayout(collection, nil, document)
		if err != nil {
			return next, err
		}
		added := record{document, collection, layout, reader.LineNumber(), reader.GetDigest(), false}
		isTombstone, deletesAccount := document.Collection == schema.TombstonesName, added.getDeletedAccount() != nil
		next.records, next.ids[added.getID()] = append(next.records, added), true
		next.hasDeletions, next.hasDocuments = next.hasDeletions || isTombstone || deletesAccount, next.hasDocuments || !isTombstone
		next.isOrdered = next.isOrdered || deletesAccount || slices.ContainsFunc(collection.Indexes, func(index *schema.Index) bool { return index.Unique })
		next.lines.Last, next.digest = added.lineNumber, added.digest
		byteCount += len(document.Collection) + len(document.Key) + len(document.Body)
		if added.lineNumber == splitLine {
			break
		}
	}
	return next, nil
}

func (b *batch) listOperations() []proofjoin.Operation {
	operations := make([]proofjoin.Operation, len(b.records))
	for index, source := range b.records {
		kind := write.Import
		if source.isDelete {
			kind = write.Delete
		}
		operations[index] = proofjoin.NewEncodedOperation(write.Operation{
			Kind: kind, Collection: source.Collection, Key: source.Key, Body: source.Body, Layout: source.layout,
		})
	}
	return operations
}

func (b *batch) getRejectedRecord(rejected *proofjoin.RejectedError) record {
	return b.records[min(rejected.OperationIndex, len(b.records)-1)]
}

// dependsOn reports whether b must wait for the outcome of an earlier batch.
func (b *batch) dependsOn(earlier *batch) bool {
	if b.isOrdered || b.hasDeletions && earlier.hasDocuments || b.hasDocuments && earlier.hasDeletions {
		return true
	}
	for id := range b.ids {
		if earlier.ids[id] {
			return true
		}
	}
	return false
}

// split returns the first count records of b, and the rest.
func (b *batch) split(count int) (first, second *batch) {
	lastLine := b.records[count-1].lineNumber
	return &batch{lines: LineRange{b.lines.First, lastLine}, records: b.records[:count], omitted: b.omitted, digest: b.records[count-1].digest},
		&batch{lines: LineRange{lastLine + 1, b.lines.Last}, records: b.records[count:], omitted: b.omitted, replacedCount: b.replacedCount, digest: b.digest}
}

// findReplacedLines searches only b.
func (b *batch) findReplacedLines() *replacedLines {
	found, laterIDs, deletedAccounts := newReplacedLines(), map[string]bool{}, map[string]bool{}
	for _, source := range slices.Backward(b.records) {
		if laterIDs[source.getID()] && source.isReplaceable() {
			found.byKey.addLine(source.lineNumber)
		} else if owner := source.getOwner(); owner != nil && deletedAccounts[string(owner)] {
			found.byOwner.addLine(source.lineNumber)
		}
		laterIDs[source.getID()] = true
		if account := source.getDeletedAccount(); account != nil {
			deletedAccounts[string(account)] = true
		}
	}
	return found
}

// removeReplacedRecords returns b without the imports of lines, or nil if it removes none. deletedOwner, unless
// nil, is an account that the cluster has already deleted.
func (b *batch) removeReplacedRecords(lines *replacedLines, deletedOwner schema.Value) *batch {
	final, isChanged := &batch{lines: b.lines, omitted: slices.Clone(b.omitted), replacedCount: b.replacedCount, digest: b.digest}, false
	for _, source := range b.records {
		collection, isOwnerDeleted := source.collection, lines.byOwner.hasLine(source.lineNumber) && !source.isDelete
		// The stored version may have another owner, unless the key names it.
		if lines.byKey.hasLine(source.lineNumber) || isOwnerDeleted && source.hasOwnerInKey() {
			final.replacedCount, isChanged = final.replacedCount+1, true
			final.omitted = append(final.omitted, source)
			continue
		}
		// With tombstones, a delete is permanent, so it requires that the cluster has already deleted the owner.
		if isOwnerDeleted && (!collection.Tombstones || slices.Equal(source.getOwner(), deletedOwner)) {
			final.omitted = append(final.omitted, source)
			source.Body, source.isDelete, isChanged = nil, true, true
		}
		final.records = append(final.records, source)
	}
	if !isChanged {
		return nil
	}
	return final
}
