// Package nodetrie changes trees that have the layout of package node.
//
// A commit copies the paths of its changes, so the old root stays readable until the retired blocks are freed. It sorts the
// changes and applies them a batch at a time, so that each phase finds its memory in the CPU cache: route the keys to their
// closest entries, link the new nodes, and hash them. See journal/node-commit.md.
package nodetrie

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ErrNotPrefixFree means that a commit would leave a tree with a key that is a prefix of another.
var ErrNotPrefixFree = errors.New("keys are not prefix-free")

// ErrNoSpace is the error of a source that cannot hold the leaves of a load. The commit then usually succeeds, with Result.Remaining.
var ErrNoSpace = errors.New("the cache has no space for the leaves")

// Change sets or deletes one entry. A key has 1 to trie.MaxKeyBytes bytes. The caller has checked the limits of the parts.
type Change struct {
	Key   []byte
	Value trie.Value
	// Parts, unless nil, replaces Value.
	Parts     []trie.Part
	IsDeleted bool
}

// PrefetchedSource is a node.Source whose leaves another goroutine is loading, in key order.
type PrefetchedSource interface {
	node.Source
	// WaitForKey returns when the loads for all keys up to key have ended.
	WaitForKey(key []byte)
}

// Options configures a Writer.
type Options struct {
	// Limits is node.GetDefaultLimits if it is zero.
	Limits node.Limits
	// AllowsSparse is that of fragment.Builder.
	AllowsSparse bool
}

// Writer commits changes. One Writer can serve all trees of a store, and concurrently. But the calls for one tree, and
// the replacements of its links, must not overlap.
type Writer struct {
	memory  *Memory
	options Options
	// workspaces holds the idle *Workspace values of Commit.
	workspaces sync.Pool
}

// Workspace has the buffers of one commit at a time. A caller keeps one for each tree, because a pool loses them to frequent
// collections, and would grow each to the size of the largest tree. The zero value is ready for use.
type Workspace struct{ commit commit }

// IsOversized reports whether a huge commit has grown s, which should then be dropped.
func (s *Workspace) IsOversized() bool {
	const maxChangeCount, maxDataBytes = 1 << 15, 4 << 20
	c := &s.commit
	return cap(c.sorter.sorted) > maxChangeCount || max(cap(c.router.data), cap(c.deltas.delta)) > maxDataBytes
}

// NewWriter returns a writer for trees whose blocks are all in memory.
func NewWriter(memory *Memory, options Options) *Writer {
	if options.Limits == (node.Limits{}) {
		options.Limits = node.GetDefaultLimits()
	}
	limits := &options.Limits
	limits.Fragment.EntryCount = min(limits.Fragment.EntryCount, limits.Leaf.EntryCount, fragment.MaxItemCount)
	limits.Fragment.ByteCount = min(limits.Fragment.ByteCount, limits.Leaf.ByteCount, fragment.MaxDataBytes)
	return &Writer{memory: memory, options: options}
}

// GetLeafLimit returns the limit at which w cuts leaves.
func (w *Writer) GetLeafLimit() node.SizeLimit { return w.options.Limits.Leaf }

// Result is the outcome of a commit. The caller either makes Root the tree's latest, and frees Retired once no reader has
// an older one, or passes the result to Discard.
type Result struct {
	Root node.Root
	// Retired has the blocks that Root does not reach, of the old root and of the commit itself. It lacks the pruned leaves of
	// the stubs of earlier versions, which a reader may still set.
	Retired BlockList
	// AddedStubs has the stubs that only Root reaches, and RemovedStubs those that only the old root reaches, in any order.
	AddedStubs, RemovedStubs []*node.Stub
	// Orphans has the removed stubs whose pruned leaves were changed. Retired lacks a Subtree that a reader gives to one.
	Orphans []*node.Stub
	// Remaining has the changes that Root lacks, because the source returned ErrNoSpace for their leaves.
	Remaining []Change

	allocated []Block
}

// Commit returns root after changes, which may have any order; the last for a key wins. It modifies none of its arguments.
// New stubs get version. source loads the leaves that are not cached, and may be nil if all are. After an error, only
// what source has loaded remains.
func (w *Writer) Commit(root node.Root, changes []Change, version uint32, source node.Source) (Result, error) {
	workspace, isReused := w.workspaces.Get().(*Workspace)
	if !isReused {
		workspace = new(Workspace)
	}
	result, err := w.CommitInWorkspace(workspace, root, changes, version, source)
	result.Retired.Blocks, result.allocated = slices.Clone(result.Retired.Blocks), slices.Clone(result.allocated)
	result.AddedStubs, result.RemovedStubs, result.Orphans = slices.Clone(result.AddedStubs), slices.Clone(result.RemovedStubs), slices.Clone(result.Orphans)
	if !workspace.IsOversized() {
		w.workspaces.Put(workspace)
	}
	return result, err
}

// CommitInWorkspace is Commit, with a result whose lists are valid until the next use of workspace.
func (w *Writer) CommitInWorkspace(workspace *Workspace, root node.Root, changes []Change, version uint32, source node.Source) (Result, error) {
	c := &workspace.commit
	c.configure(w)
	defer c.sorter.release()
	sorted, err := c.sorter.sortChanges(changes)
	if err != nil {
		return Result{}, err
	}
	result, err := c.run(root, version, source, sorted)
	if errors.Is(err, ErrNotPrefixFree) {
		// The other key may be one that this commit deletes.
		deletions := slices.DeleteFunc(slices.Clone(sorted), func(change *Change) bool { return !change.IsDeleted })
		return c.run(root, version, source, deletions, slices.DeleteFunc(sorted, func(change *Change) bool { return change.IsDeleted }))
	}
	return result, err
}

// Discard frees the blocks that the commit of result has made. The old root stays the latest, and keeps result.Retired.
func (w *Writer) Discard(result Result) { w.memory.Free(result.allocated) }

func newPrefixError(a, b []byte) error {
	if len(a) > len(b) {
		return newPrefixError(b, a)
	}
	return fmt.Errorf("%w: key %x is a prefix of key %x", ErrNotPrefixFree, a, b)
}
