package cluster

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestAdditionsLeaveSpaceForRemovals(t *testing.T) {
	addition, removal := membership.Change{Member: membership.Member{Role: membership.NonVoter}}, membership.Change{Member: membership.Member{Role: membership.Removed}}
	recorded := []membership.Change{{Member: membership.Member{Endpoint: strings.Repeat("x", trie.MaxPartBytes-reservedDocumentBytes-4000)}}}
	var acceptedCounts []int
	for _, change := range []membership.Change{addition, removal} {
		count := 0
		for ; count < 1000 && checkDocumentSize(recorded, change) == nil; count++ {
			recorded = append(recorded, change)
		}
		acceptedCounts = append(acceptedCounts, count)
	}
	if document, err := membership.EncodeChanges(recorded); err != nil || len(document) > trie.MaxPartBytes || acceptedCounts[0] == 0 || acceptedCounts[1] < 150 {
		t.Errorf("accepted %v additions and removals in %d bytes (%v), expected some and then at least 150 within the limit", acceptedCounts, len(document), err)
	}
}
