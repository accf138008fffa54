package pagestore

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

func sortTrees(trees map[string]treeState) []treeState {
	return slices.SortedFunc(maps.Values(trees), func(a, b treeState) int { return strings.Compare(a.name, b.name) })
}

// encodeState returns the state of a checkpoint: metadata, and each tree with its root page as a child.
func encodeState(trees map[string]treeState, getRootLink func(tree treeState) link, metadata []byte) []byte {
	state := codec.AppendPrefixed(nil, metadata)
	var encoder pageEncoder
	for _, tree := range sortTrees(trees) {
		encoder.Reset(encoder.Bytes[:0])
		encoder.appendItems(tree.top, &[maxChildCount]link{getRootLink(tree)})
		state = transfer.TreeRecord{Name: tree.name, Kind: tree.kind, List: encoder.Bytes}.Append(state)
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
	records, err := transfer.ReadTreeRecords(&reader)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: state record: %w", ErrCorrupt, err)
	}
	var decoder itemDecoder
	for _, tree := range records {
		items, err := decoder.decodeItems(tree.Kind, form, tree.List, 1)
		if err != nil {
			return nil, nil, fmt.Errorf("%w: root of tree %q: %w", ErrCorrupt, tree.Name, err)
		}
		trees[tree.Name] = treeState{tree.Name, tree.Kind, buildTopPage(tree.Kind, items[0])}
	}
	return trees, metadata, nil
}
