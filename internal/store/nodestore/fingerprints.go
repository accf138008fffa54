package nodestore

import (
	"slices"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The footer of a segment has, for each record of a leaf, the fingerprint of its tree, and either those of its documents or the
// tree's wildcard. Each purge of that tree matches the wildcard, so a writer that has no Fingerprinter costs only work.

func getTreeFingerprint(treeName string) segment.Fingerprint {
	return engine.ComputeFingerprint([]byte("\x00tree " + treeName))
}

func getWildcardFingerprint(treeName string) segment.Fingerprint {
	return engine.ComputeFingerprint([]byte("\x00wildcard " + treeName))
}

// appendFingerprints appends those of the record of entries. fingerprinter may be nil.
func appendFingerprints(destination []segment.Fingerprint, fingerprinter engine.Fingerprinter, treeName string, listEntries func() []trie.Leaf) []segment.Fingerprint {
	destination = append(destination, getTreeFingerprint(treeName))
	appendOfEntry := fingerprinter[treeName]
	if appendOfEntry == nil {
		return append(destination, getWildcardFingerprint(treeName))
	}
	for _, entry := range listEntries() {
		destination = appendOfEntry(destination, entry.Key, entry.Value)
	}
	return destination
}

// listSearchedFingerprints returns the fingerprints of the records that may hold an entry of scope, and the tags of their segments.
func listSearchedFingerprints(scope engine.PurgeScope) (fingerprints []segment.Fingerprint, tags uint64) {
	for _, name := range scope.Trees {
		fingerprints = append(fingerprints, getWildcardFingerprint(name))
		tags |= engine.GetTreeTag(name)
	}
	for _, name := range scope.WholeTrees {
		fingerprints = append(fingerprints, getTreeFingerprint(name))
		tags |= engine.GetTreeTag(name)
	}
	return append(fingerprints, scope.Fingerprints...), tags
}

// schemaReader derives the Fingerprinter of a state that is being copied from that state's engine.SchemaEntry, which may be nil.
// It is safe for concurrent use.
type schemaReader struct {
	entry         *engine.SchemaEntry
	fingerprinter atomic.Pointer[engine.Fingerprinter]
}

func (r *schemaReader) isSchemaTree(treeName string) bool {
	return r.entry != nil && r.entry.TreeName == treeName
}

// addEntry takes an entry of the schema's tree, and never fails.
func (r *schemaReader) addEntry(key []byte, value trie.Value) error {
	if string(key) == r.entry.Key {
		r.fingerprinter.Store(new(r.entry.NewFingerprinter(slices.Clone(value))))
	}
	return nil
}

// getFingerprinter returns nil until addEntry has had the schema.
func (r *schemaReader) getFingerprinter() engine.Fingerprinter {
	if current := r.fingerprinter.Load(); current != nil {
		return *current
	}
	return nil
}

// versionedFingerprinter understands the entries of the snapshots from firstVersion on.
type versionedFingerprinter struct {
	engine.Fingerprinter
	firstVersion uint32
}

// SetFingerprinter declares that fingerprinter understands the entries of the latest snapshot and of the later ones. The caller must set nil
// before a commit that ends this.
func (s *Store) SetFingerprinter(fingerprinter engine.Fingerprinter) {
	s.fingerprinter.Store(&versionedFingerprinter{fingerprinter, s.Latest().version})
}

// SetFingerprinter declares that fingerprinter understands the entries that t will receive.
func (t *TreeLoader) SetFingerprinter(fingerprinter engine.Fingerprinter) {
	t.leaves.writer.getFingerprinter = func() engine.Fingerprinter { return fingerprinter }
}

// getFingerprinter returns nil, or the Fingerprinter for every leaf that the caller has obtained under its pin or hold.
func (s *Store) getFingerprinter() engine.Fingerprinter {
	if current := s.fingerprinter.Load(); current != nil && current.firstVersion <= s.recycler.firstVersion.Load() {
		return current.Fingerprinter
	}
	return nil
}
