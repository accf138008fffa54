package nodestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// UpdateKeys replaces the checkpoint of the closed store in directory, and returns the new state root. keys has one key for each
// tree name. update may read and put only those, and returns the new metadata. Its store has only the partitions of those
// keys, so the other stubs take no memory, and the roots of its snapshots are not state roots.
func UpdateKeys(directory string, options engine.Options, keys map[string][]byte, update func(*Store) (metadata []byte, err error)) (root trie.Hash, err error) {
	options.FetchSubtree = nil // A repair would commit a state without the unloaded partitions.
	partial := &partialIndex{keys: keys, unloaded: map[string]indexlog.Tree{}}
	s, err := openPartitions(context.Background(), directory, options, partial)
	if err != nil {
		return root, err
	}
	metadata, err := update(s)
	if err == nil {
		err = s.Checkpoint(s.Latest(), metadata)
	}
	return partial.root, errors.Join(err, s.Close())
}

// partialIndex is the part of a checkpoint that UpdateKeys does not load. The id and the hash of a partition depend only on its
// entries, so one can be changed as if it were a whole tree.
//
// Invariant: such a store removes no segment and runs no cleaner, because its segmentTable lacks the records of the unloaded partitions.
type partialIndex struct {
	keys     map[string][]byte
	unloaded map[string]indexlog.Tree
	// root is the state root that commitCheckpoint has stored.
	root trie.Hash
}

// selectPartitions returns the part of saved to load, and keeps the rest.
func (p *partialIndex) selectPartitions(saved *indexlog.State) *indexlog.State {
	selected := &indexlog.State{Metadata: saved.Metadata}
	for _, tree := range saved.Trees {
		if key, isSelected := p.keys[tree.Name]; isSelected {
			index := slices.IndexFunc(tree.Partitions, func(partition *indexlog.Partition) bool { return record.GetIDRange(partition.ID).Contains(key) })
			// A key outside all partitions is absent, and its insertion needs the inner nodes above them.
			start, end := 0, len(tree.Partitions)
			if index >= 0 {
				start, end = index, index+1
			}
			selected.Trees = append(selected.Trees, indexlog.Tree{Name: tree.Name, Kind: tree.Kind, Partitions: slices.Clone(tree.Partitions[start:end])})
			tree.Partitions = slices.Delete(tree.Partitions, start, end)
		}
		if len(tree.Partitions) > 0 {
			p.unloaded[tree.Name] = tree
		}
	}
	return selected
}

// commitCheckpoint stores the union of loaded and the unloaded partitions. It fails if they overlap.
func (p *partialIndex) commitCheckpoint(segments *segment.Set, loaded *indexlog.State) error {
	trees := maps.Clone(p.unloaded)
	for _, tree := range loaded.Trees {
		tree.Partitions = slices.Concat(trees[tree.Name].Partitions, tree.Partitions)
		slices.SortFunc(tree.Partitions, func(a, b *indexlog.Partition) int { return record.CompareIDs(a.ID, b.ID) })
		for index := 1; index < len(tree.Partitions); index++ {
			if _, areOrdered := record.AreOrderedIDs(tree.Partitions[index-1].ID, tree.Partitions[index].ID); !areOrdered {
				return fmt.Errorf("a change of tree %q overlaps an unloaded partition, expected only one of key %x", tree.Name, p.keys[tree.Name])
			}
		}
		if _, isSelected := p.keys[tree.Name]; !isSelected {
			return fmt.Errorf("tree %q has changed, expected only changes of the trees of keys", tree.Name)
		}
		trees[tree.Name] = tree
	}
	state := indexlog.State{Metadata: loaded.Metadata}
	state.Trees = slices.SortedFunc(maps.Values(trees), func(a, b indexlog.Tree) int { return strings.Compare(a.Name, b.Name) })
	if err := segments.Commit(state.Encode(), nil); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	p.root = state.ComputeRoot()
	return nil
}
