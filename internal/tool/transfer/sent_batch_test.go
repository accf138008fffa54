package transfer

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestOverwrittenBatchDoesNotCountAsSent(t *testing.T) {
	newRecords := func(body string) []record {
		return []record{{Document: schema.Document{Collection: "notes", Key: []byte("a"), Body: []byte(body)}}}
	}
	next := &batch{lines: LineRange{2, 2}, digest: []byte("digest"), records: newRecords("first")}
	for writtenBody, isExpected := range map[string]bool{"first": true, "second": false} {
		progress := Progress{SentBatches: []SentBatch{{FirstLine: 2, LastLine: 2, Digest: next.digest, IsApplied: true}}}
		progress.addLaterDocuments(newRecords(writtenBody))
		if _, isFound := progress.findSentBatch(next); isFound != isExpected {
			t.Errorf("after a write of the body %q, isFound is %t, expected %t", writtenBody, isFound, isExpected)
		}
	}
}
