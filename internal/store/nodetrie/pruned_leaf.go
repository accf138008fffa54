package nodetrie

import (
	"bytes"
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodehash"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A commit changes a pruned leaf without a load if that keeps the leaf's label and record. Any other change needs entries that
// were pruned: a deletion can leave a branch without the key of its prefix, and a split or a full delta needs a new record.
//
// Invariant: all changes inside the label of a pruned leaf are checked together and applied in one batch. So a commit never
// loads a stub that it has made, which no snapshot has yet.

// maxEditOverheadBytes bounds what an edit adds to a delta beside its key and value: its type, lengths, mask and emptied parts.
const maxEditOverheadBytes = 12 + trie.MaxPartCount

// countMaxBytes returns at least the length of the key and the trie.Value.
func (c *Change) countMaxBytes() int {
	byteCount := c.countBytes()
	for _, part := range c.Parts {
		if byteCount++; len(part.Data) > trie.MaxInlinePartBytes {
			byteCount += trie.HashBytes + binary.MaxVarintLen32
		}
	}
	return byteCount
}

func isInsideLabel(stub *node.Stub, key []byte) bool {
	return findLabelBit(stub, key) == fragment.NoBit
}

// canChangePrunedLeaf reports whether stub has a pruned leaf that can take all of the first changes that are inside its label. If
// so, it can also take those after any of them.
func (r *router) canChangePrunedLeaf(stub *node.Stub, changes []*Change) bool {
	if stub.Pruned.Load() == 0 {
		return false
	}
	f, deltaBytes := fragment.Get(stub.Pruned.Load()), len(stub.GetDelta())
	f.Prefetch()
	var entryGrowth, byteGrowth int
	for _, change := range changes {
		if !isInsideLabel(stub, change.Key) {
			break
		}
		index, isCovered := f.FindEntry(change.Key)
		byteCount := change.countMaxBytes()
		if deltaBytes += byteCount + maxEditOverheadBytes; !isCovered || change.IsDeleted || deltaBytes > leaf.MaxDeltaBytes {
			return false
		}
		if key, value := f.GetEntry(index); bytes.Equal(key, change.Key) {
			byteGrowth += max(byteCount-len(key)-len(value), 0)
		} else {
			byteGrowth += byteCount
			entryGrowth++
		}
	}
	fitsFragment := f.CountItems()+entryGrowth <= fragment.MaxItemCount && f.GetAllocatedBytes()+byteGrowth <= fragment.MaxDataBytes
	return fitsFragment && r.leafLimit.IsWithin(int(stub.GetCount())+entryGrowth, int(stub.ByteCount)+byteGrowth)
}

// continuesPrunedLeaf reports whether change belongs to the last pruned leaf of the batch, which must not end before it.
func (r *router) continuesPrunedLeaf(change *Change) bool {
	return r.prunedStub != nil && isInsideLabel(r.prunedStub, change.Key)
}

// updatePrunedLeaf is updateLeaf for a stub whose whole leaf is not cached. A reader may still load that, so old becomes an orphan.
func (c *commit) updatePrunedLeaf(old *node.Stub, changes fragment.Changes) nodehash.Subtree {
	c.prefetchFragments(1) // c.upcoming has the pruned leaves too.
	c.result.Orphans = append(c.result.Orphans, old)
	pruned := c.builder.ChangePrunedLeaf(fragment.Get(old.Pruned.Load()), changes)
	_, byteGrowth := changes.SumGrowth()
	content := node.StubContent{
		Label: old.GetLabel(), Pruned: pruned.Reference, Location: old.GetLocation(), Delta: c.deltas.appendEdits(old, old.Pruned.Load(), changes),
		ByteCount: uint32(int(old.ByteCount) + byteGrowth), Usage: old.Usage.Load(),
	}
	return c.newStub(pruned, &content)
}
