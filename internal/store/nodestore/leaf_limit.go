package nodestore

import (
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
)

// resolveOptions returns options with all defaults. Without CacheBytes the leaf limit is fixed, because a tool that opens a
// store must not shape it for a cache that no replica has.
func resolveOptions(options engine.Options) engine.Options {
	limits := getLimits(options)
	if options.CacheBytes <= 0 {
		limits.MaxLeafBytes = 0
	}
	options.EngineLimits = limits
	return options.WithDefaults()
}

// getMaxIndexBytes returns the share of a cache above which the indexes, without their deltas, are worth larger leaves.
func getMaxIndexBytes(cacheBytes int64) int64 { return cacheBytes * 2 / 5 }

// selectLeafLimit returns l.Leaf, doubled until the indexes of trees would fit in their share of cacheBytes or it has reached
// l.MaxLeafBytes. A miss costs time and memory in proportion to the limit, and the indexes, which cannot be evicted, in inverse
// proportion. See journal/index-size.md.
func (l Limits) selectLeafLimit(trees []engine.TreeSize, cacheBytes int64) node.SizeLimit {
	limit := l.Leaf
	for limit.ByteCount < l.MaxLeafBytes && estimateIndexBytes(trees, limit) > getMaxIndexBytes(cacheBytes) {
		limit.EntryCount *= 2
		limit.ByteCount *= 2
	}
	return limit
}

// estimateIndexBytes returns about the size of the indexes of trees, without deltas, if their leaves were cut at limit.
func estimateIndexBytes(trees []engine.TreeSize, limit node.SizeLimit) (byteCount int64) {
	// A stub with its label takes two cache lines, and an inner node one.
	const bytesPerLeaf = 3 * node.InnerBytes
	for _, tree := range trees {
		// A leaf is a whole subtree, so the mean one fills only half of its limit.
		leafCount := max(2*tree.EntryCount/uint64(limit.EntryCount), 2*tree.ByteCount/uint64(limit.ByteCount))
		byteCount += int64(min(leafCount, tree.EntryCount)) * int64(bytesPerLeaf)
	}
	return byteCount
}

// writerSet has the writers that cut leaves at leafLimit.
type writerSet struct {
	leafLimit     node.SizeLimit
	dense, sparse *nodetrie.Writer
}

// raiseLeafLimit adapts s.writers to the size of the latest snapshot. It never lowers the limit, so a state whose size varies
// around a threshold does not split and merge its leaves in turn. The caller holds writerMutex, or is Open.
func (s *Store) raiseLeafLimit() {
	limits := node.Limits{Leaf: s.limits.selectLeafLimit(s.Latest().ListTrees(), s.cache.limitBytes), Fragment: s.limits.Fragment}
	if current := s.writers.Load(); current != nil && current.leafLimit.ByteCount >= limits.Leaf.ByteCount {
		return
	}
	s.writers.Store(&writerSet{
		leafLimit: limits.Leaf,
		dense:     nodetrie.NewWriter(s.cache.memory, nodetrie.Options{Limits: limits}),
		sparse:    nodetrie.NewWriter(s.cache.memory, nodetrie.Options{Limits: limits, AllowsSparse: true}),
	})
	if limits.Leaf != s.limits.Leaf {
		s.cleaner.wake.Send()
	}
}
