package nodestore

import (
	"cmp"
	"maps"
	"slices"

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

// leafLimits has the limit of each tree whose leaves are larger than Limits.Leaf.
type leafLimits map[string]node.SizeLimit

func (l Limits) getLeafLimit(raised leafLimits, treeName string) node.SizeLimit {
	return cmp.Or(raised[treeName], l.Leaf)
}

// raiseLeafLimits returns current with limits doubled, up to l.MaxLeafBytes, until the indexes of trees would fit in their share of cacheBytes.
// A miss costs time and memory in proportion to the limit, and an index, which cannot be evicted, in inverse proportion. So each doubling
// goes to the tree that saves the most for each byte that it adds to a leaf, and small trees keep small leaves. See journal/index-size.md.
func (l Limits) raiseLeafLimits(current leafLimits, trees []engine.TreeSize, cacheBytes int64) leafLimits {
	raised := leafLimits{}
	maps.Copy(raised, current)
	for {
		var totalBytes, bestGain int64
		for _, tree := range trees {
			totalBytes += estimateIndexBytes(tree, l.getLeafLimit(raised, tree.Name))
		}
		if totalBytes <= getMaxIndexBytes(cacheBytes) {
			return raised
		}
		var bestName string
		for _, tree := range trees {
			limit := l.getLeafLimit(raised, tree.Name)
			byteCount := estimateIndexBytes(tree, limit)
			// All indexes below a quarter of the mean cannot save enough to be worth their slower misses.
			canGrow := limit.ByteCount < l.MaxLeafBytes && 4*byteCount*int64(len(trees)) >= totalBytes
			if gain := byteCount * int64(l.Leaf.ByteCount) / int64(limit.ByteCount); canGrow && gain > bestGain {
				bestGain, bestName = gain, tree.Name
			}
		}
		if bestGain == 0 {
			return raised
		}
		raised[bestName] = doubleLimit(l.getLeafLimit(raised, bestName))
	}
}

func doubleLimit(limit node.SizeLimit) node.SizeLimit {
	return node.SizeLimit{EntryCount: 2 * limit.EntryCount, ByteCount: 2 * limit.ByteCount}
}

// estimateIndexBytes returns about the size of the index of tree, without deltas, if its leaves were cut at limit.
func estimateIndexBytes(tree engine.TreeSize, limit node.SizeLimit) int64 {
	// A stub with its label takes two cache lines, and an inner node one.
	const bytesPerLeaf = 3 * node.InnerBytes
	return estimateLeafCount(tree, limit) * int64(bytesPerLeaf)
}

func estimateLeafCount(tree engine.TreeSize, limit node.SizeLimit) int64 {
	// A leaf is a whole subtree, so the mean one fills only half of its limit.
	leafCount := max(2*tree.EntryCount/uint64(limit.EntryCount), 2*tree.ByteCount/uint64(limit.ByteCount))
	return int64(min(leafCount, tree.EntryCount))
}

// writerSet has the writers that cut the leaves of each tree at its limit. It is immutable.
type writerSet struct {
	raised  leafLimits
	writers map[writerKey]*nodetrie.Writer
}

type writerKey struct {
	leafLimit    node.SizeLimit
	allowsSparse bool
}

func (s *Store) getWriter(treeName string) *nodetrie.Writer {
	set := s.writers.Load()
	return set.writers[writerKey{s.limits.getLeafLimit(set.raised, treeName), s.prefersSparse()}]
}

// inferLeafLimits returns the limits at which the first leaves of each tree were cut, as far as half of the cache would need them.
// A Loader or an earlier run may have chosen a higher limit than raiseLeafLimits would, and every change would then split a leaf.
func (s *Store) inferLeafLimits() leafLimits {
	latest, inferred := s.Latest(), leafLimits{}
	for name, maxLimit := range s.limits.raiseLeafLimits(nil, latest.ListTrees(), s.cache.limitBytes/2) {
		limit, remainingCount := s.limits.Leaf, 1024
		visitStubs(latest.trees[name].root.Load(), func(stub *node.Stub) bool {
			for limit != maxLimit && !limit.IsWithin(int(stub.GetCount()), int(stub.ByteCount)) {
				limit = doubleLimit(limit)
				inferred[name] = limit
			}
			remainingCount--
			return remainingCount > 0
		})
	}
	return inferred
}

// raiseLeafLimit adapts s.writers to the size of the latest snapshot. It never lowers a limit, so a state whose size varies
// around a threshold does not split and merge its leaves in turn. The caller holds writerMutex, or is Open.
func (s *Store) raiseLeafLimit() {
	current := s.writers.Load()
	if current == nil {
		current = &writerSet{raised: s.inferLeafLimits()}
	}
	raised := s.limits.raiseLeafLimits(current.raised, s.Latest().ListTrees(), s.cache.limitBytes)
	if current.writers != nil && maps.Equal(current.raised, raised) {
		return
	}
	next := &writerSet{raised: raised, writers: map[writerKey]*nodetrie.Writer{}}
	for _, limit := range append(slices.Collect(maps.Values(next.raised)), s.limits.Leaf) {
		for _, allowsSparse := range []bool{false, true} {
			options := nodetrie.Options{Limits: node.Limits{Leaf: limit, Fragment: s.limits.Fragment}, AllowsSparse: allowsSparse}
			next.writers[writerKey{limit, allowsSparse}] = nodetrie.NewWriter(s.cache.memory, options)
		}
	}
	s.writers.Store(next)
	if len(next.raised) > 0 {
		s.cleaner.wake.Send()
	}
}
