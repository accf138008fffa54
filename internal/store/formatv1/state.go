package formatv1

import (
	"bytes"
	"cmp"
	"fmt"
	"math"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// State is the content of a checkpoint. Format 2 has kept its encoding.
type State struct {
	Metadata []byte
	Trees    []Tree
}

// Tree is a non-empty tree of a State.
type Tree struct {
	Name string
	Kind trie.Kind
	// RootItem is the record list with the one item of the root page.
	RootItem  []byte
	digest    trie.Digest
	byteCount uint64
}

// DecodeState decodes the metadata and the trees, which alias data.
func DecodeState(data []byte) (*State, error) {
	reader := codec.NewReader(data)
	state := &State{Metadata: bytes.Clone(reader.ReadPrefixed("metadata", math.MaxInt))}
	trees, err := transfer.ReadTreeRecords(&reader)
	if err != nil {
		return nil, fmt.Errorf("%w: state record: %w", segment.ErrCorrupt, err)
	}
	for _, tree := range trees {
		var list record.Reader
		list.Reset(tree.List)
		list.Next()
		payload := codec.NewReader(list.Payload)
		root := transfer.ReadSubtree(list.Key, &payload)
		if err := cmp.Or(list.Finish(), payload.Err()); err != nil {
			return nil, fmt.Errorf("%w: root of tree %q: %w", segment.ErrCorrupt, tree.Name, err)
		}
		state.Trees = append(state.Trees, Tree{Name: tree.Name, Kind: tree.Kind, RootItem: tree.List, digest: root.Digest, byteCount: root.ByteCount})
	}
	return state, nil
}

// ListTrees returns the size of each tree.
func (s *State) ListTrees() []engine.TreeSize {
	sizes := make([]engine.TreeSize, len(s.Trees))
	for index, tree := range s.Trees {
		sizes[index] = engine.TreeSize{Name: tree.Name, Kind: tree.Kind, EntryCount: tree.digest.Count, ByteCount: tree.byteCount}
	}
	return sizes
}

// ComputeRoot returns the state root that the checkpoint has recorded.
func (s *State) ComputeRoot() trie.Hash {
	roots := make([]trie.TreeRoot, len(s.Trees))
	for index, tree := range s.Trees {
		roots[index] = trie.TreeRoot{Name: tree.Name, Kind: tree.Kind, Digest: tree.digest}
	}
	return trie.NewDirectory(roots).Root()
}
