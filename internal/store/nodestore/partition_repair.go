package nodestore

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The records of a partition have the only locations and deltas of its leaves, and under writes no peer has the same version. So
// a damaged one is first restored from its parity. Only if that fails are its entries fetched, in pieces.

// maxPieceBytes bounds the keys and values of one request for a part of a partition, unless that is a single entry.
const maxPieceBytes = 1 << 20

// readIndexRecords returns the records of partition. It restores a damaged one from its parity, and otherwise returns that damage.
func readIndexRecords(
	partition *indexlog.Partition, read func(segment.Location) ([]byte, error), restore func(context.Context, segment.Location) ([]byte, error),
) (contents [][]byte, err error) {
	for _, location := range partition.Records {
		content, readErr := read(location)
		if errors.Is(readErr, engine.ErrCorrupt) {
			if restored, restoreErr := restore(context.Background(), location); restoreErr == nil {
				content, readErr = restored, nil
			}
		}
		if err == nil { // It continues, because read reports the damage of each segment.
			err = readErr
		}
		contents = append(contents, content)
	}
	return contents, err
}

// replacePartition returns new partitions with the content of damaged, which Open could not load.
func (r *repairer) replacePartition(tree treeKey, damaged *indexlog.Partition, damage error) ([]*indexlog.Partition, error) {
	s := r.store
	index := newIndexBuilder(tree.name, tree.kind, s.limits.PartitionStubCount, s.indexStreams.First)
	leaves := newLeafBuilder(tree.name, tree.kind, s.limits.Leaf, s.coldStream, index.addLeaf)
	// The last element of pending is the next in key order.
	for pending := []transfer.Subtree{damaged.Subtree}; len(pending) > 0; {
		entries, children, err := r.fetchPiece(tree, pending[len(pending)-1])
		if err != nil {
			return nil, wrapUnrepaired(tree, damage, err)
		}
		if pending = pending[:len(pending)-1]; entries == nil {
			pending = append(pending, children[1], children[0])
		}
		for _, entry := range entries {
			if err := leaves.addEntry(entry.Key, entry.Value); err != nil {
				return nil, err
			}
		}
	}
	if err := leaves.finishSubtree(); err != nil {
		return nil, err
	}
	err := index.cutter.finish()
	return index.tree.Partitions, err
}

// fetchPiece returns the verified entries of piece, or else its children. It divides a piece that is too large, and one that has failed,
// because the link may be slow, or each peer may have lost another of its leaves.
func (r *repairer) fetchPiece(tree treeKey, piece transfer.Subtree) (entries []trie.Leaf, children [2]transfer.Subtree, err error) {
	ctx := r.store.background
	request := subtreeRequest{tree: tree, label: record.GetIDLabel(piece.ID), hash: piece.Hash, byteCount: piece.ByteCount}
	err = retryFetch(ctx, func() (err error) {
		if piece.ByteCount <= maxPieceBytes || piece.Count == 1 {
			if entries, err = r.fetchSubtree(ctx, &request, false, nil); err == nil || piece.Count == 1 {
				return err
			}
		}
		division := request
		division.isDivision = true
		return r.callPeers(ctx, &division, func(response []byte) (err error) {
			children, err = decodeChildren(response, &division)
			return err
		})
	})
	return entries, children, err
}

// encodeChildren returns the response to the division request, or nil unless stubs are several and form its subtree. The response is
// the id, hash, count, sum and length of each of the two children.
func encodeChildren(request *subtreeRequest, stubs []*node.Stub) (response []byte) {
	leaves := make([]indexlog.Leaf, len(stubs))
	for index, stub := range stubs {
		label := stub.GetLabel()
		leaves[index].Subtree = transfer.Subtree{ID: record.AppendID(nil, label.Key, label.Bits), Digest: stub.GetDigest()}
	}
	if len(leaves) < 2 || combineLeaves(request.tree.kind, leaves).Hash != request.hash {
		return nil
	}
	bit := trie.FindCritBit(leaves[0].ID, leaves[len(leaves)-1].ID)
	split := sort.Search(len(leaves), func(index int) bool { return trie.GetBit(leaves[index].ID, bit) == 1 })
	for _, bounds := range [][2]int{{0, split}, {split, len(leaves)}} {
		child := leaves[bounds[0]:bounds[1]]
		response = transfer.AppendSubtree(codec.AppendPrefixed(response, indexlog.CombineIDs(child)), &transfer.Subtree{
			Digest: combineLeaves(request.tree.kind, child), ByteCount: uint64(countLeafBytes(stubs[bounds[0]:bounds[1]])),
		})
	}
	return response
}

// decodeChildren verifies the digests of an untrusted response. No hash covers the lengths or the last bits of the ids, so wrong ones
// fail only the requests for the children.
func decodeChildren(response []byte, request *subtreeRequest) (children [2]transfer.Subtree, err error) {
	reader := codec.NewReader(response)
	for side := range children {
		children[side] = transfer.ReadSubtree(reader.ReadPrefixed("subtree id", record.MaxKeyBytes), &reader)
	}
	if err := reader.Finish(); err != nil {
		return children, err
	}
	_, areOrdered := record.AreOrderedIDs(children[0].ID, children[1].ID)
	if !areOrdered || children[0].ByteCount+children[1].ByteCount != request.byteCount || transfer.CombineDigests(request.tree.kind, children[:]).Hash != request.hash {
		return children, fmt.Errorf("the children do not form a subtree of %d bytes with hash %x", request.byteCount, request.hash)
	}
	return children, nil
}
