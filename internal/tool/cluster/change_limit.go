package cluster

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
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

const (
	// maxChainBytes leaves a quarter of the first message of a state sync or a backup for the state's manifest.
	maxChainBytes = relay.MaxMessageBytes / 4 * 3
	// reservedChainBytes is to the chain what reservedDocumentBytes is to the document.
	reservedChainBytes = maxChainBytes / 8
)

// checkChainSize fails if the chain of transitions, which lists the voters of every epoch, has no space for change after those of roster.
func checkChainSize(roster membership.Roster, change membership.Change) error {
	roster.Changes = append(slices.Clip(roster.Changes), change)
	ends, chainBytes, maxBytes := roster.ListEpochEnds(), 0, maxChainBytes
	for _, end := range ends {
		transition := certificate.Transition{Certificate: &certificate.Certificate{}, Signers: end.Next.ListSigners()}
		chainBytes += len(transition.Append(nil))
	}
	if change.Member.Role == membership.NonVoter {
		maxBytes -= reservedChainBytes
	}
	if chainBytes > maxBytes {
		return fmt.Errorf("the voters of the cluster's %d epochs would take %d bytes of each state sync and backup, expected at most %d; "+
			"to continue, make a new cluster with `cluster init --backup`", len(ends)+1, chainBytes, maxBytes)
	}
	return nil
}
