package leaf

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// MaxPendingPathCount is the number of paths whose top levels fill the lanes of a hash kernel.
const MaxPendingPathCount = 16

// PathDecoder makes pruned leaves with one path each from records. It neither copies nor hashes the long entries beside a path,
// unless the delta changes them, and it hashes several leaves of a tree together. The zero value is ready for use. It is not safe for
// concurrent use. See journal/path-loads.md.
type PathDecoder struct {
	decoder Decoder
	// pending[:pendingCount] have been added since ResetPaths.
	pending      [MaxPendingPathCount]pendingPath
	pendingCount int
}

type pendingPath struct {
	stub *node.Stub
	tree fragment.FlatTree
}

// ResetPaths drops the pending paths. builder is that of AddPath.
func (d *PathDecoder) ResetPaths(builder *fragment.Builder) {
	d.decoder.scheduler.Flush(builder.Kind)
	d.pendingCount = 0
}

// AddPath starts the path of key in the leaf of stub, as one of at most MaxPendingPathCount. It adds nothing, and returns false, if no
// pruned leaf can hold that path. The caller has verified the checksum of record, as for DecodeLeaf.
func (d *PathDecoder) AddPath(stub *node.Stub, record, key []byte, builder *fragment.Builder) (isAdded bool, err error) {
	m, pending := &d.decoder.merger, &d.pending[d.pendingCount]
	m.defersValues = true
	m.tree, pending.tree = pending.tree, m.tree
	isAdded, err = d.schedulePath(stub, record, key, builder)
	clear(m.deferredValues) // They and GroupHashes alias record.
	m.deferredValues = m.deferredValues[:0]
	m.tree.GroupHashes = nil
	pending.stub = stub
	m.tree, pending.tree = pending.tree, m.tree
	m.defersValues = false
	if err != nil {
		return false, wrapLeafError(stub, err)
	}
	if isAdded {
		d.pendingCount++
	}
	return isAdded, nil
}

func (d *PathDecoder) schedulePath(stub *node.Stub, record, key []byte, builder *fragment.Builder) (isScheduled bool, err error) {
	m := &d.decoder.merger
	_, body, err := splitRecord(record)
	if err == nil && record[0] == compressedFormat {
		body.list, err = d.decoder.expandList(body.list)
	}
	if err == nil {
		err = m.merge(&body, stub.GetDelta(), int(stub.GetCount()), int(stub.ByteCount))
	}
	if err != nil {
		return false, err
	}
	if len(m.tree.Entries) != int(stub.GetCount()) {
		return false, fmt.Errorf("the record has %d entries, expected %d", len(m.tree.Entries), stub.GetCount())
	}
	entryIndex, isValid := m.tree.FindPath(key)
	if !isValid || stub.ByteCount > fragment.MaxDataBytes {
		return false, nil
	}
	value, err := m.expandValue(entryIndex)
	if err == nil {
		m.tree.SchedulePath(builder, &d.decoder.scheduler, value)
	}
	return err == nil, err
}

// BuildPath returns the pruned leaf of the pending path at index. It returns segment.ErrCorrupt, and allocates nothing from builder,
// unless that has the digest of its stub.
func (d *PathDecoder) BuildPath(index int, builder *fragment.Builder) (node.Reference, error) {
	pending := &d.pending[index]
	if d.decoder.scheduler.CountJobs() > 0 {
		d.decoder.scheduler.Flush(builder.Kind)
	}
	if actual, expected := pending.tree.GetPathDigest(), pending.stub.GetDigest(); actual != expected {
		return 0, wrapLeafError(pending.stub, fmt.Errorf("the path has hash %x and aggregate %v, expected %x and %v", actual.Hash, actual.Aggregate, expected.Hash, expected.Aggregate))
	}
	return pending.tree.BuildPath(), nil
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
