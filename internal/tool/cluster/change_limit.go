package cluster

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// reservedDocumentBytes is the end of the membership document that no addition may use. It holds about 170 changes, so
// that a cluster that can no longer grow can still promote, replace and remove its members.
const reservedDocumentBytes = 128 << 10

// checkDocumentSize fails if the membership document, which is one part of a leaf and is never pruned, has no space for change after recorded.
func checkDocumentSize(recorded []membership.Change, change membership.Change) error {
	document, err := membership.EncodeChanges(append(slices.Clip(recorded), change))
	if err != nil {
		return err
	}
	maxBytes := trie.MaxPartBytes
	if change.Member.Role == membership.NonVoter {
		maxBytes -= reservedDocumentBytes
	}
	if len(document) > maxBytes {
		return fmt.Errorf("the cluster's list of %d membership changes would have %d bytes with this one, expected at most %d; "+
			"to continue, make a new cluster with `cluster init --backup`", len(recorded), len(document), maxBytes)
	}
	return nil
}
