package transfer

import (
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxBatchBytes, plus the one document by which a batch can exceed it, reaches a replica within its limit of 10 s
// at 0.5 Mbit/s. A batch is resent at its first size, also if the uplink has fallen since.
const maxBatchBytes = 256 << 10

// record is one document of the input.
type record struct {
	schema.Document
	collection *schema.Collection
	layout     write.Layout
	lineNumber int
	// digest is that of the input up to lineNumber.
	digest []byte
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

func (r record) hasUniqueIndex() bool {
	return slices.ContainsFunc(r.collection.Indexes, func(index *schema.Index) bool { return index.Unique })
}

// batch is one atomic write: the documents of a range of lines.
type batch struct {
	lines     LineRange
	records   []record
	byteCount int
	ids       map[string]bool
	// hasDeletions is set by a tombstone or a deleted account, which do not name the keys of their documents.
	hasDeletions, hasDocuments bool
	// A batch that deletes an account has only accounts, so at most one of these is set.
	deletesAccount, hasNonAccount bool
	// isOrdered means that the batch must not overtake any earlier line. A line can take a unique value that another
	// releases, and only the cluster knows the released value. Progress.LaterDocuments holds one version of each key.
	isOrdered bool
	// isApplied means that an earlier run has written the batch.
	isApplied bool
	// replacesOtherInput means that an earlier run may have written other content for these lines.
	replacesOtherInput bool
	// digest is that of the input up to lines.Last.
	digest  []byte
	pending *proofjoin.PendingWrite
	// windowBytes is the size of the window, with this batch, at sendTime.
	windowBytes int
	sendTime    time.Time
}

// canAppend reports whether b stays idempotent with added, because a resumed import repeats each batch without a receipt.
// An earlier version of a key could conflict with the next holder of its unique value, and an account or its document with its deletion.
func (b *batch) canAppend(added record) bool {
	isRepeated := b.ids[added.getID()]
	if b.deletesAccount || added.getDeletedAccount() != nil {
		return !isRepeated && !b.hasNonAccount && added.Collection == schema.AccountsName
	}
	return !isRepeated || !added.hasUniqueIndex()
}

func (b *batch) appendRecord(added record) {
	id, isTombstone, deletesAccount := added.getID(), added.Collection == schema.TombstonesName, added.getDeletedAccount() != nil
	b.isOrdered = b.isOrdered || deletesAccount || added.hasUniqueIndex() || b.ids[id]
	b.records, b.ids[id] = append(b.records, added), true
	b.hasDeletions, b.hasDocuments = b.hasDeletions || isTombstone || deletesAccount, b.hasDocuments || !isTombstone
	b.deletesAccount, b.hasNonAccount = b.deletesAccount || deletesAccount, b.hasNonAccount || added.Collection != schema.AccountsName
	b.lines.Last, b.digest = added.lineNumber, added.digest
	b.byteCount += len(added.Collection) + len(added.Key) + len(added.Body)
}

// batchReader divides the input into consecutive batches.
type batchReader struct {
	reader *jsonl.Reader
	// lookahead holds the records that were read after lastLine.
	lookahead []record
	// lastLine is where the previous batch ends.
	lastLine int
	// sent lists the batches of an earlier run, which keep their bounds.
	sent []SentBatch
}

// readBatch returns the documents that precede its error, if any. The batch ends once it has byteLimit bytes.
func (r *batchReader) readBatch(byteLimit int) (*batch, error) {
	next := &batch{lines: LineRange{First: r.lastLine + 1}, ids: map[string]bool{}}
	if slices.ContainsFunc(r.sent, func(sent SentBatch) bool { return sent.FirstLine == next.lines.First }) {
		byteLimit = maxBatchBytes
	}
	for len(next.records) < write.MaxOperationCount && next.byteCount < min(byteLimit, maxBatchBytes) {
		added, err := r.readRecord()
		if err != nil {
			return next, err
		}
		if !next.canAppend(added) {
			r.lookahead = slices.Insert(r.lookahead, 0, added)
			break
		}
		next.appendRecord(added)
		r.lastLine = added.lineNumber
		if slices.ContainsFunc(r.sent, func(sent SentBatch) bool { return sent.LastLine == r.lastLine || sent.FirstLine == r.lastLine+1 }) {
			break
		}
	}
	return next, nil
}

// unreadBatch makes readBatch return the records of last again, without the size that an earlier run gave them.
func (r *batchReader) unreadBatch(last *batch) {
	r.lookahead, r.lastLine = slices.Concat(last.records, r.lookahead), last.lines.First-1
	r.sent = slices.DeleteFunc(r.sent, func(sent SentBatch) bool { return sent.FirstLine == last.lines.First })
}

func (r *batchReader) readRecord() (record, error) {
	if lookahead := r.lookahead; len(lookahead) > 0 {
		r.lookahead = lookahead[1:]
		return lookahead[0], nil
	}
	document, err := r.reader.Read()
	if err != nil {
		return record{}, err
	}
	collection, err := r.reader.GetSchema().FindCollection(document.Collection)
	if err != nil {
		return record{}, err
	}
	layout, err := write.NewLayout(collection, nil, document)
	return record{document, collection, layout, r.reader.LineNumber(), r.reader.GetDigest()}, err
}

func (b *batch) listOperations() []proofjoin.Operation {
	operations := make([]proofjoin.Operation, len(b.records))
	for index, source := range b.records {
		operations[index] = proofjoin.NewEncodedOperation(write.Operation{
			Kind: write.Import, Collection: source.Collection, Key: source.Key, Body: source.Body, Layout: source.layout,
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
	return &batch{lines: LineRange{b.lines.First, lastLine}, records: b.records[:count], digest: b.records[count-1].digest},
		&batch{lines: LineRange{lastLine + 1, b.lines.Last}, records: b.records[count:], digest: b.digest}
}
