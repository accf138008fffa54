package archive

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// takedownFilter finds the layers that a new snapshot must not refer to. A chain keeps the entries that its later layers have
// replaced, so it is subject to the same scope as a replica's purge.
type takedownFilter struct {
	scope         store.PurgeScope
	fingerprints  map[store.Fingerprint]bool
	fingerprinter store.Fingerprinter
	// restartsChains restarts every chain that would have a former entry. It is set after a schema change, so that fingerprinter understands
	// all entries of all chains, and after a restore, whose state may have erasures below the height at which scope starts.
	restartsChains bool
}

func newTakedownFilter(offer *statesync.ArchiveOffer, restartsChains bool) (*takedownFilter, error) {
	public, err := schema.Parse(offer.Catalog.GetPart(0).Data)
	if err != nil {
		return nil, fmt.Errorf("the replica's schema: %w", err)
	}
	current, err := catalog.Decode(public, offer.Catalog.GetPart(catalog.StatePart).Data)
	if err != nil {
		return nil, fmt.Errorf("the replica's schema: %w", err)
	}
	f := &takedownFilter{offer.PurgeScope, map[store.Fingerprint]bool{}, state.NewFingerprinter(current), restartsChains}
	for _, fingerprint := range offer.PurgeScope.Fingerprints {
		f.fingerprints[fingerprint] = true
	}
	return f, nil
}

// getPredicate returns the test for the former entries of a tree that must be erased, for one goroutine. It is nil if that
// is none of them, or all of them, as coversAll then says.
func (f *takedownFilter) getPredicate(treeName string) (isErased func(trie.Leaf) bool, coversAll bool) {
	if !f.restartsChains && !slices.Contains(f.scope.Trees, treeName) {
		return nil, false
	}
	appendFingerprints := f.fingerprinter[treeName]
	if f.restartsChains || appendFingerprints == nil || slices.Contains(f.scope.WholeTrees, treeName) {
		return nil, true
	}
	var buffer []store.Fingerprint
	return func(entry trie.Leaf) bool {
		buffer = appendFingerprints(buffer[:0], entry.Key, entry.Value)
		return slices.ContainsFunc(buffer, func(fingerprint store.Fingerprint) bool { return f.fingerprints[fingerprint] })
	}, false
}
