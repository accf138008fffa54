package transfer

import (
	"crypto/sha256"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// maxBatchRecordCount leaves one operation for the position.
	maxBatchRecordCount = write.MaxOperationCount - 1
	// maxBatchBytes, plus the one document by which a batch can exceed it, is far below the limit of a write.
	maxBatchBytes = 256 << 10
	// operationOverheadBytes bounds the kind, the lengths and the condition of an operation.
	operationOverheadBytes = 10
)

// record is one document of the input.
type record struct {
	schema.Document
	layout     write.Layout
	lineNumber int
	// digest is that of the input up to lineNumber.
	digest [sha256.Size]byte
	// deletedAccount is the name of the account that the record deletes, or empty.
	deletedAccount string
}

func readRecord(reader *jsonl.Reader) (record, error) {
	document, err := reader.Read()
	if err != nil {
		return record{}, err
	}
	collection, err := reader.GetSchema().FindCollection(document.Collection)
	if err != nil {
		return record{}, err
	}
	result := record{Document: document, lineNumber: reader.LineNumber(), digest: [sha256.Size]byte(reader.GetDigest())}
	if isDeletedAccount(collection, document.Body) {
		result.deletedAccount = string(collection.ReadValue(collection.PrimaryKey[0], document.Key, document.Body))
	}
	result.layout, err = write.NewLayout(collection, nil, document)
	return result, err
}

// countBytes bounds the size of the record's operation.
func (r *record) countBytes() int {
	return operationOverheadBytes + len(r.Collection) + len(r.Key) + len(r.Body) + len(r.layout)
}

// batch is one atomic write: consecutive records, and the change of the position from start to end.
type batch struct {
	records    []record
	start, end position
	byteCount  int
	pending    *proofjoin.PendingWrite
	// windowBytes is the size of the window, with the request of this batch, at sendTime.
	windowBytes int
	sendTime    time.Time
}

// newBatch returns the batch of the first of records, which follow start. It ends once it has maxBytes.
func newBatch(start position, records []record, maxBytes int) *batch {
	b := &batch{start: start, end: position{runID: start.runID, firstLineDigest: start.firstLineDigest}}
	for index := range records {
		next := &records[index]
		// A document may reuse a key or a unique value of a deleted account, which only later blocks release.
		if b.byteCount >= maxBytes || b.deletesAccount() && next.Collection != schema.AccountsName {
			break
		}
		if next.deletedAccount != "" && !b.deletesAccount() {
			b.end.deletionLine = next.lineNumber
		}
		b.records = records[:index+1]
		b.byteCount += next.countBytes()
		b.end.lineCount = next.lineNumber
		b.end.digest = next.digest
	}
	return b
}

func (b *batch) deletesAccount() bool { return b.end.deletionLine != 0 }

// listOperations puts the position first, so that a record is rejected only when all earlier lines are written.
func (b *batch) listOperations(importID string) []write.Operation {
	operations := make([]write.Operation, 0, 1+len(b.records))
	operations = append(operations, write.NewSetPosition(importID, b.start.encode(), b.end.encode()))
	for _, source := range b.records {
		operations = append(operations, write.Operation{Kind: write.Import, Collection: source.Collection, Key: source.Key, Body: source.Body, Layout: source.layout})
	}
	return operations
}

// getRejectedLine returns the line of the rejected operation, or the first if the rejection concerns the whole write.
func (b *batch) getRejectedLine(rejected *proofjoin.RejectedError) int {
	return b.records[min(max(rejected.OperationIndex-1, 0), len(b.records)-1)].lineNumber
}
