package fragment

import (
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// usage records which paths of a fragment are worth keeping when its leaf is pruned. It is the only part of a reachable
// fragment that changes. No result depends on it, so a mark that a race loses costs at most a read.
type usage struct {
	// usedItems has the items at which a search has ended since the last CollectUsage, or is scannedItems.
	usedItems atomic.Uint64
	// knownItems has the items that were used before that, and those that commits have inserted.
	knownItems atomic.Uint64
}

// scannedItems stands for a scan, which a pruned leaf cannot serve.
const scannedItems = math.MaxUint64

// MarkUsed records a search that has ended at the entry at index. It writes once between two calls of CollectUsage, so readers
// keep sharing the cache line.
func (f *Fragment) MarkUsed(index int) {
	if item := uint64(1) << (index % MaxItemCount); f.usedItems.Load()&item == 0 {
		f.usedItems.Or(item)
	}
}

// MarkScanned records a scan of entries of f.
func (f *Fragment) MarkScanned() {
	if f.usedItems.Load() != scannedItems {
		f.usedItems.Store(scannedItems)
	}
}

// initializeUsage sets the marks of a fragment that no reader can reach yet, without the memory barriers of atomic stores.
func (u *usage) initializeUsage(usedItems, knownItems uint64) {
	*(*[2]uint64)(unsafe.Pointer(u)) = [2]uint64{usedItems, knownItems}
}

// getMarkedItems returns the entries whose paths Prune keeps.
func (f *Fragment) getMarkedItems() uint64 {
	if used := f.usedItems.Load(); used != scannedItems {
		return used | f.knownItems.Load()
	}
	return f.knownItems.Load()
}

// UsageSummary describes the uses of a cached leaf between two calls of CollectUsage.
type UsageSummary struct {
	// UsedCount is the number of entries at which searches have ended, and NewCount that of those which had no earlier use.
	UsedCount, NewCount int
	IsScanned           bool
	// KnownCount is the number of paths that Prune would keep, and ByteCount the size of the leaf's blocks.
	KnownCount, ByteCount int
}

// CollectUsage adds the uses of the cached leaf subtree since the last call to summary, and makes their paths known.
func CollectUsage(summary *UsageSummary, subtree node.Reference) {
	if subtree.GetType() == node.InnerType {
		summary.ByteCount += node.InnerBytes
		CollectUsage(summary, subtree.GetInner().Children[0].Load())
		CollectUsage(summary, subtree.GetInner().Children[1].Load())
		return
	}
	f := Get(subtree)
	summary.ByteCount += slab.Round(f.GetAllocatedBytes())
	summary.KnownCount += f.CountMarkedPaths()
	if f.usedItems.Load() == 0 {
		return
	}
	used := f.usedItems.Swap(0)
	if used == scannedItems {
		summary.IsScanned = true
		return
	}
	summary.UsedCount += bits.OnesCount64(used)
	summary.NewCount += bits.OnesCount64(used &^ f.knownItems.Or(used))
}

// ForgetUnusedPaths unmarks the known paths of the pruned leaf f that no search has used since the last call, and reports
// whether there were any.
func (f *Fragment) ForgetUnusedPaths() bool {
	used := f.usedItems.Swap(0)
	return f.knownItems.Swap(used)&^used != 0
}

// CountMarkedPaths returns the number of entries whose paths Prune keeps.
func (f *Fragment) CountMarkedPaths() int { return bits.OnesCount64(f.getMarkedItems()) }

// CopyMarks makes the marked paths of pruned known in subtree, which is the whole form of the same leaf.
func CopyMarks(subtree node.Reference, pruned *Fragment) {
	for items := pruned.getMarkedItems(); items != 0; items &= items - 1 {
		key, _ := pruned.GetEntry(bits.TrailingZeros64(items))
		f := findFragment(subtree, key)
		f.knownItems.Or(1 << f.FindItem(key))
	}
}

// inheritUsage gives f, which p describes, the marks of the items that it has from the old fragment, and marks its changes.
func (p *plan) inheritUsage(f *Fragment) {
	if p.old == nil {
		f.initializeUsage(0, 0)
		return
	}
	oldUsed, oldKnown := p.old.usedItems.Load(), p.old.knownItems.Load()
	var used, known uint64
	for _, r := range p.runs[:p.runCount] {
		runUsed, runKnown := getBitRange(oldUsed, r.oldStart, r.itemCount), getBitRange(oldKnown, r.oldStart, r.itemCount)
		if r.change != nil {
			runUsed = 1
		}
		if r.change != nil && r.change.Bit != NoBit {
			runKnown = 1 // Its search has marked the closest entry, which says whether the path is new.
		}
		used |= runUsed << r.start
		known |= runKnown << r.start
	}
	if oldUsed == scannedItems {
		used = scannedItems
	}
	f.initializeUsage(used, known)
}
