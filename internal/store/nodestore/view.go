package nodestore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// View is a checkpoint that stays readable until Close. It bypasses the cache, retains disk space and almost no memory, and is
// safe for concurrent use. In its trees, a stub stands for each partition, and a reader loads that as it would a leaf.
type View struct {
	snapshot *Snapshot
	state    *indexlog.State
	// allocator has the nodes above the partitions.
	allocator  node.HeapAllocator
	partitions map[*node.Stub]*indexlog.Partition
	closed     chan struct{}
	// closeOnce closes closed, and the release of retention follows it.
	closeOnce func()
	retention *segment.Retention
}

// OpenView retains the last checkpoint.
func (s *Store) OpenView() (*View, error) {
	if s.background.Err() != nil {
		return nil, engine.ErrClosed
	}
	view := &View{partitions: map[*node.Stub]*indexlog.Partition{}, closed: make(chan struct{})}
	view.closeOnce = sync.OnceFunc(func() {
		close(view.closed)
		s.views.Delete(view)
	})
	// In this order, so that a purge lists every view of a checkpoint that it has replaced.
	s.views.Store(view, nil)
	view.retention = s.segments.Retain()
	state, err := indexlog.DecodeState(view.retention.State)
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	view.state = state
	trees := map[string]*treeState{}
	for _, tree := range state.Trees {
		trees[tree.Name] = newTreeState(tree.Name, view.buildRoot(&tree))
	}
	view.snapshot = newSnapshot(s, trees)
	view.snapshot.view = view
	return view, nil
}

// ExceedsRetentionLimit reports whether views, which are open views of one store, together keep more removed segments on disk than
// any one of them does, than the live records take, and than the garbage that any store may have.
func ExceedsRetentionLimit(views []*View) bool {
	if len(views) <= 1 {
		return false
	}
	s := views[0].snapshot.store
	var liveBytes int64
	for _, state := range s.space.describeSegments(s.segments.ListSealed()) {
		liveBytes += state.getLiveBytes()
	}
	retentions, maxBytes := make([]*segment.Retention, len(views)), max(liveBytes, s.cleaner.getMinGarbageBytes())
	for index, view := range views {
		retentions[index] = view.retention
		maxBytes = max(maxBytes, s.segments.MeasureRemoved(retentions[index:][:1]))
	}
	return s.segments.MeasureRemoved(retentions) > maxBytes
}

// ExceedsFreeSpace reports whether views, which are one or more open views of one store, keep more removed segments than the disk has free.
func ExceedsFreeSpace(views []*View) bool {
	retentions := make([]*segment.Retention, len(views))
	for index, view := range views {
		retentions[index] = view.retention
	}
	segments := views[0].snapshot.store.segments
	return segments.MeasureRemoved(retentions) > segments.MeasureFreeBytes()
}

func (v *View) buildRoot(tree *indexlog.Tree) node.Root {
	subtrees := make([]node.Reference, len(tree.Partitions))
	for index, partition := range tree.Partitions {
		// A reader takes ByteCount for the size of a load, and the index of a partition is about as large as a leaf or two.
		const maxLoadBytes = 32 << 10
		stub := node.NewStub(&v.allocator, &node.StubContent{
			Digest: partition.Digest, Label: record.GetIDLabel(partition.ID), Location: partition.Records[0], ByteCount: uint32(min(partition.ByteCount, maxLoadBytes)),
		})
		v.partitions[stub] = partition
		subtrees[index] = stub.GetReference()
	}
	return tree.BuildRoot(&v.allocator, subtrees)
}

// findPartition returns the partition for which stub stands, or nil. v may be nil.
func (v *View) findPartition(stub *node.Stub) *indexlog.Partition {
	if v == nil {
		return nil
	}
	return v.partitions[stub]
}

func (s *Store) listViews() (views []*View) {
	for view := range s.views.Range {
		views = append(views, view.(*View))
	}
	return views
}

// Close releases the checkpoint. Later reads that need the disk return ErrClosed.
func (v *View) Close() error {
	v.closeOnce()
	v.retention.Release()
	return nil
}

func (v *View) isClosed() bool {
	select {
	case <-v.closed:
		return true
	default:
		return false
	}
}

// Root returns the state root.
func (v *View) Root() trie.Hash { return v.snapshot.Root() }

// Metadata returns the checkpoint's metadata, or nil if there is no checkpoint. It is read-only.
func (v *View) Metadata() []byte { return v.state.Metadata }

// Snapshot returns the checkpoint's state, for a Prover. It is valid until Close.
func (v *View) Snapshot() *Snapshot { return v.snapshot }

// Tree returns the tree with this name, which is empty if it does not exist.
func (v *View) Tree(name string) Tree { return v.snapshot.Tree(name) }

// visitPartition calls visit with the verified index of partition, which is valid during that call.
func (v *View) visitPartition(kind trie.Kind, partition *indexlog.Partition, visit func(subtree node.Reference) error) error {
	if v.isClosed() {
		return engine.ErrClosed
	}
	source := takeSource(v.snapshot, treeKey{kind: kind}, backgroundRead)
	defer source.release()
	var subtree node.Reference
	if err := source.loadPartition(partition, &subtree); err != nil {
		return v.snapshot.recordError(err)
	}
	return v.snapshot.recordError(visit(subtree))
}

// entryDecoder is a method of leaf.Decoder that returns entries.
type entryDecoder func(*leaf.Decoder, *node.Stub, []byte, trie.Kind) ([]trie.Leaf, error)

// visitLeaves calls visit with the entries of each selected leaf of partition, in key order.
func (v *View) visitLeaves(tree treeKey, partition *indexlog.Partition, isSelected func(trie.Label) bool, decode entryDecoder, visit func(entries []trie.Leaf) error) error {
	return v.visitPartition(tree.kind, partition, func(subtree node.Reference) error {
		store, reader := v.snapshot.store, takeLeafReader()
		defer reader.release()
		var loads []leafLoad
		for _, stub := range listStubs(subtree) {
			if isSelected(stub.GetLabel()) {
				loads = append(loads, leafLoad{stub: stub, location: stub.GetLocation()})
			}
		}
		for batch := range slices.Chunk(loads, getBatchLength(loads)) {
			reader.locations = reader.locations[:0]
			for _, load := range batch {
				reader.locations = append(reader.locations, load.location)
			}
			contents, readErr := reader.readRecords(store, store.viewReaders, reader.locations)
			for index, load := range batch {
				entries, err := []trie.Leaf(nil), readErr
				if err == nil {
					entries, err = decode(reader.decoder, load.stub, contents[index], tree.kind)
				}
				if errors.Is(err, engine.ErrCorrupt) && !v.isClosed() {
					entries, err = store.repairer.recoverLeaf(store.background, tree, load.stub, false)
				}
				if err == nil {
					err = visit(entries)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// Verify recomputes every hash from the stored entries, in parallel. It returns ErrCorrupt unless they lead to Root.
func (v *View) Verify(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, tree := range v.state.Trees {
		for _, partition := range tree.Partitions {
			if groupContext.Err() == nil {
				group.Go(func() error {
					return v.visitLeaves(treeKey{tree.Name, tree.Kind}, partition, func(trie.Label) bool { return true }, (*leaf.Decoder).DecodeEntries, func([]trie.Leaf) error { return groupContext.Err() })
				})
			}
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("verify checkpoint: %w", err)
	}
	return ctx.Err()
}

// VerifySegments returns ErrCorrupt if a record of a sealed segment has a wrong checksum. Unlike View.Verify,
// it covers the dead records. No checkpoint may run meanwhile.
func (s *Store) VerifySegments(ctx context.Context) error {
	return engine.VerifySegments(ctx, s.segments)
}

// VerifyManifest returns ErrCorrupt if one of the two copies of the last checkpoint's manifest is damaged.
func (s *Store) VerifyManifest() error { return s.segments.VerifyManifest() }
