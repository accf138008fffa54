package pagestore

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func sortTrees(trees map[string]treeState) []treeState {
	return slices.SortedFunc(maps.Values(trees), func(a, b treeState) int { return strings.Compare(a.name, b.name) })
}

// treeRecord is a tree with a record list of subtrees that cover it.
type treeRecord struct {
	name string
	kind trie.Kind
	list []byte
}

func (t treeRecord) append(destination []byte) []byte {
	return codec.AppendPrefixed(append(codec.AppendPrefixed(destination, t.name), byte(t.kind)), t.list)
}

// readTreeRecords reads trees in name order until the end of the input.
func readTreeRecords(reader *codec.Reader) ([]treeRecord, error) {
	var trees []treeRecord
	for reader.Remaining() > 0 {
		tree := treeRecord{string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes)), trie.Kind(reader.ReadUint8()), reader.ReadPrefixed("tree", math.MaxInt)}
		if err := engine.CheckTree(tree.name, tree.kind); err != nil {
			reader.Failf("%v", err)
		}
		if len(trees) > 0 && trees[len(trees)-1].name >= tree.name {
			reader.Failf("tree %q follows tree %q, expected increasing names", tree.name, trees[len(trees)-1].name)
		}
		trees = append(trees, tree)
	}
	return trees, reader.Err()
}

// encodeState returns the state of a checkpoint: metadata, and each tree with its root page as a child.
func encodeState(trees map[string]treeState, getRootLink func(tree treeState) link, metadata []byte) []byte {
	state := codec.AppendPrefixed(nil, metadata)
	var encoder pageEncoder
	for _, tree := range sortTrees(trees) {
		encoder.Reset(encoder.Bytes[:0])
		encoder.appendItems(tree.top, &[maxChildCount]link{getRootLink(tree)})
		state = treeRecord{tree.name, tree.kind, encoder.Bytes}.append(state)
	}
	return state
}

// decodeState decodes a state whose roots have this form. The state is empty before the first checkpoint.
func decodeState(state []byte, form itemForm) (trees map[string]treeState, metadata []byte, err error) {
	if trees = map[string]treeState{}; len(state) == 0 {
		return trees, nil, nil
	}
	reader := codec.NewReader(state)
	metadata = bytes.Clone(reader.ReadPrefixed("metadata", math.MaxInt))
	records, err := readTreeRecords(&reader)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: state record: %w", ErrCorrupt, err)
	}
	var decoder itemDecoder
	for _, tree := range records {
		items, err := decoder.decodeItems(tree.kind, form, tree.list, 1)
		if err != nil {
			return nil, nil, fmt.Errorf("%w: root of tree %q: %w", ErrCorrupt, tree.name, err)
		}
		trees[tree.name] = treeState{tree.name, tree.kind, buildTopPage(tree.kind, items[0])}
	}
	return trees, metadata, nil
}
