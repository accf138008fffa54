package leaf

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// DecodePath is DecodeLeaf for the pruned leaf with the path of key. It neither copies nor hashes the long entries beside that
// path, unless the delta changes them. It returns 0 if no pruned leaf can hold the path. See journal/path-loads.md.
func (d *Decoder) DecodePath(stub *node.Stub, record, key []byte, builder *fragment.Builder) (node.Reference, error) {
	d.merger.defersValues = true
	defer d.finishPath()
	pruned, err := d.decodePath(stub, record, key, builder)
	if err != nil {
		return 0, wrapLeafError(stub, err)
	}
	return pruned, nil
}

// finishPath ends the mode of DecodePath, and drops the references to its record.
func (d *Decoder) finishPath() {
	m := &d.merger
	m.defersValues = false
	clear(m.deferredValues)
	m.deferredValues = m.deferredValues[:0]
	m.tree.GroupHashes = nil
	d.path.Release()
}

func (d *Decoder) decodePath(stub *node.Stub, record, key []byte, builder *fragment.Builder) (node.Reference, error) {
	if err := d.mergeRecord(stub, record); err != nil {
		return 0, err
	}
	tree := &d.merger.tree
	if len(tree.Entries) != int(stub.GetCount()) {
		return 0, fmt.Errorf("the record has %d entries, expected %d", len(tree.Entries), stub.GetCount())
	}
	entryIndex, isValid := d.path.Find(tree, key)
	if !isValid || stub.ByteCount > fragment.MaxDataBytes {
		return 0, nil
	}
	value, err := d.merger.expandValue(entryIndex)
	if err != nil {
		return 0, err
	}
	if actual, expected := d.path.ComputeDigest(tree, builder, &d.scheduler, value), stub.GetDigest(); actual != expected {
		return 0, fmt.Errorf("the path has hash %x and aggregate %v, expected %x and %v", actual.Hash, actual.Aggregate, expected.Hash, expected.Aggregate)
	}
	return d.path.Build(builder), nil
}

// deferredValue is the stored value of an entry whose hash is known, and of which FlatTree.Data has only the key.
type deferredValue struct {
	entryIndex int
	stored     []byte
}

// expandValue returns the value of the entry at entryIndex, after merge.
func (m *entryMerger) expandValue(entryIndex int) (trie.Value, error) {
	for _, deferred := range m.deferredValues {
		if deferred.entryIndex == entryIndex {
			start := len(m.tree.Data)
			err := m.appendStoredValue(deferred.stored)
			m.hasher.Flush()
			value := m.tree.Data[start:]
			m.tree.Data = m.tree.Data[:start] // Its end is that of the last entry.
			return value, err
		}
	}
	_, value := m.tree.GetEntry(entryIndex)
	return value, nil
}
