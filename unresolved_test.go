package proofjoin

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

func TestOnlyTwoIncrementsOfOneDocumentAreUnordered(t *testing.T) {
	kinds := []write.Kind{write.Put, write.Update, write.Delete, write.Increment}
	for _, earlier := range kinds {
		for _, later := range kinds {
			var unresolved unresolvedWrites
			unresolved.add(WriteID{1}, &writeRecord{Account: "ann", Expiry: 1, Targets: hashTargets([]write.Operation{{Kind: earlier, Collection: "c", Key: []byte("k\x00")}})})
			references, _ := unresolved.findPredecessors("ann", []write.Operation{{Kind: later, Collection: "c", Key: []byte("k\x00")}}, 0)
			if expected := earlier != write.Increment || later != write.Increment; len(references) == 1 != expected {
				t.Errorf("%v after %v supersedes %d writes, expected it to be ordered: %t", later, earlier, len(references), expected)
			}
		}
	}
}

// An order would reject the overtaken increment as superseded, and so lose a count.
func TestKnownIssueTwoIncrementsOfOneDocumentAreUnordered(t *testing.T) {
	increment := []write.Operation{{Kind: write.Increment, Collection: "c", Key: []byte("k\x00")}}
	var unresolved unresolvedWrites
	unresolved.add(WriteID{1}, &writeRecord{Account: "ann", Expiry: 1, Targets: hashTargets(increment)})
	if references, _ := unresolved.findPredecessors("ann", increment, 0); len(references) != 0 {
		t.Errorf("the second increment follows %d writes, expected none while the known issue exists", len(references))
	}
}
