package state

import (
	"encoding/binary"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The one expiryJob deletes the first entries of each index with expire_after_seconds. It exists only while documents have
// expired, so an expiry costs no step otherwise. See journal/expiry.md.

const (
	// expiryJobName names that job. Its state is the number of the index at which the next step starts, as a uvarint.
	expiryJobName = "expiry"
	// expiryDelay is how long the oldest document has been expired when the job starts. A step takes a part of the leader's
	// window however little it does, so it should find more than the documents of one block.
	expiryDelay = 2 * time.Second
)

// startExpiryJob sees the state before the group, so it may start a job that finds nothing.
func (e *execution) startExpiryJob() {
	for _, index := range e.expiryIndexes {
		if e.hasKeyIn(index.Tree, index.GetExpiredKeys(e.timestamp-expiryDelay.Microseconds())) {
			if e.readLeaf(JobsTree, getJobKey(expiryJob, []byte(expiryJobName))) == nil {
				e.setJob(expiryJob, []byte(expiryJobName), binary.AppendUvarint(nil, 0))
			}
			return
		}
	}
}

// continueExpiryJob starts behind the index that exhausted the last step, so that the backlog of one delays no other for long.
func (e *execution) continueExpiryJob(j *job) {
	firstNumber := int(schema.DecodeCount(j.state))
	j.state = nil
	for offset := range e.expiryIndexes {
		number := (firstNumber + offset) % len(e.expiryIndexes)
		index := e.expiryIndexes[number]
		e.addWorkBytes(indexScanWorkBytes)
		var documents []*document
		nextKey := e.scanItems(j, index.Tree, index.GetExpiredKeys(e.timestamp), func(key []byte, _ trie.Value) {
			documents = append(documents, e.requireDocument(e.getCollection(index.Collection), index.AppendPrimaryKey(nil, key)))
		})
		if e.deleteDocuments(documents); nextKey != nil {
			// An index that the step reached without a remaining item goes first.
			j.state = binary.AppendUvarint(nil, uint64(number+min(len(documents), 1)))
			return
		}
	}
}
