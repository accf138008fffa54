package nodestore

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// skippedLeaf names a leaf that a step of the cleaner has not rewritten because of damage. Its recovery waits for bad sectors and
// for peers, and commits and checkpoints would wait for a pin or for stepMutex meanwhile. So it refers to no memory of a snapshot.
//
// Invariant: its holder has cleaner.runLock, so the segment of location stays open.
type skippedLeaf struct {
	tree     treeKey
	key      []byte
	location segment.Location
}

// findStub returns the stub of the pinned snapshot that still has the record of l, or nil.
func (l *skippedLeaf) findStub(snapshot *Snapshot) *node.Stub {
	if tree := snapshot.trees[l.tree.name]; tree != nil {
		if stub := nodetrie.FindStub(tree.getRoot(), l.key); stub.GetLocation() == l.location {
			return stub
		}
	}
	return nil
}

// recoverLeaves rewrites each of leaves from its record or from a peer. It returns ErrUnrepaired at the end if one has neither.
func (c *cleaner) recoverLeaves(ctx context.Context, leaves []skippedLeaf) (damage error) {
	for batch := range slices.Chunk(leaves, segment.MaxBatchLength) {
		err := c.recoverBatch(ctx, batch)
		if errors.Is(err, engine.ErrUnrepaired) {
			damage, err = err, nil
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return damage
}

// recoverBatch recovers leaves concurrently, so that they wait for a silent peer together.
func (c *cleaner) recoverBatch(ctx context.Context, leaves []skippedLeaf) error {
	var allocator node.HeapAllocator
	defer runtime.KeepAlive(&allocator)
	stubs, err := c.copyStubs(&allocator, leaves)
	if err != nil {
		return err
	}
	entries, failures := make([][]trie.Leaf, len(leaves)), make([]error, len(leaves))
	var group sync.WaitGroup
	for index, stub := range stubs {
		if stub != nil {
			group.Go(func() {
				entries[index], failures[index] = c.store.repairer.recoverLeaf(ctx, leaves[index].tree, stub, false)
			})
		}
	}
	group.Wait()
	subtrees := make([]node.Reference, len(leaves))
	for index := range leaves {
		if stubs[index] != nil && failures[index] == nil {
			subtrees[index] = buildSubtree(&allocator, leaves[index].tree.kind, entries[index])
		}
	}
	return cmp.Or(c.writeRecovered(leaves, subtrees), cmp.Or(failures...))
}

// copyStubs returns a copy of the latest stub of each of leaves, or nil for one that has another record by now.
func (c *cleaner) copyStubs(allocator node.Allocator, leaves []skippedLeaf) ([]*node.Stub, error) {
	latest, pin, err := c.store.pinLatest()
	if err != nil {
		return nil, err
	}
	defer pin.Release()
	copies := make([]*node.Stub, len(leaves))
	for index, skipped := range leaves {
		if stub := skipped.findStub(latest); stub != nil {
			copies[index] = node.NewStub(allocator, &node.StubContent{
				Digest: stub.GetDigest(), Label: stub.GetLabel(), Location: skipped.location, Delta: stub.GetDelta(), ByteCount: stub.ByteCount,
			})
		}
	}
	return copies, nil
}

// writeRecovered is a step that gives each of leaves the record of its element of subtrees, unless that is 0 or a commit has changed the leaf.
func (c *cleaner) writeRecovered(leaves []skippedLeaf, subtrees []node.Reference) error {
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	latest, pin, err := c.store.pinLatest()
	if err != nil {
		return err
	}
	defer pin.Release()
	writer := c.store.takeLeafWriter()
	defer writer.release()
	var updates []leafUpdate
	defer func() { c.applyUpdates(updates) }()
	for index, skipped := range leaves {
		stub := skipped.findStub(latest)
		if stub == nil || subtrees[index] == 0 || subtrees[index].GetHeader().Hash != stub.Hash {
			continue
		}
		location, err := writer.writeSubtree(c.store.coldStream, skipped.tree.name, subtrees[index])
		if err != nil {
			return err
		}
		updates = append(updates, leafUpdate{tree: skipped.tree, stub: stub, location: location, isRequired: true})
	}
	return nil
}
