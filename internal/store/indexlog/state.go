// Package indexlog keeps the index of each tree on disk: the stubs, with their deltas. Inner nodes are rebuilt from those.
//
// An index is cut into partitions, which are subtrees of a bounded number of stubs. A partition is a chain of records: one
// with all its stubs, and later ones with the changes that checkpoints found. The state of a checkpoint lists the
// partitions. See journal/index-log.md.
package indexlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// State is the content of a checkpoint. It is immutable once it is written or loaded, and shares the unchanged
// partitions with the previous one.
type State struct {
	// Metadata is nil if there is no checkpoint.
	Metadata []byte
	// Trees is in name order, and has no empty tree.
	Trees []Tree
	// Progress has what an unfinished import has stored, in the form of Trees. Only the next import reads it. No
	// checkpoint carries it over, so the segments that it needs stay for as long as it does.
	Progress []Tree
}

// Tree is the index of one tree. Its partitions are disjoint and in key order.
type Tree struct {
	Name       string
	Kind       trie.Kind
	Partitions []*Partition
}

// Partition is a subtree of an index.
type Partition struct {
	transfer.Subtree
	// Records is the chain, oldest first.
	Records []segment.Location

	// The remaining fields are not stored. Writer.WritePiece and Partition.Summarize set them.
	summary summary
	// changeBytes is the size of the records that were written after the first, consolidated ones included.
	changeBytes int
}

// ListSubtrees returns the subtree of each partition.
func (t *Tree) ListSubtrees() []transfer.Subtree {
	subtrees := make([]transfer.Subtree, len(t.Partitions))
	for index, partition := range t.Partitions {
		subtrees[index] = partition.Subtree
	}
	return subtrees
}

// ComputeRoot returns the state root.
func (s *State) ComputeRoot() trie.Hash {
	roots := make([]trie.TreeRoot, len(s.Trees))
	for index, tree := range s.Trees {
		roots[index] = trie.TreeRoot{Name: tree.Name, Kind: tree.Kind, Digest: transfer.CombineDigests(tree.Kind, tree.ListSubtrees())}
	}
	return trie.NewDirectory(roots).Root()
}

// FindTree returns the tree with this name, which has no partition if it does not exist.
func (s *State) FindTree(name string) Tree {
	index, found := slices.BinarySearchFunc(s.Trees, name, func(tree Tree, name string) int { return strings.Compare(tree.Name, name) })
	if !found {
		return Tree{Name: name}
	}
	return s.Trees[index]
}

// EstimateRewrites returns, for each segment with records of partitions, about the size that Writer.WritePiece writes once that is
// obsolete. One short record can cost its partition the consolidation of its whole chain, or a new first record.
func (s *State) EstimateRewrites() map[uint32]int64 {
	rewriteBytes := map[uint32]int64{}
	for _, tree := range s.Trees {
		for _, partition := range tree.Partitions {
			firstBytes, laterBytes := partition.Records[0].GetLength(), 0
			for _, location := range partition.Records[1:] {
				laterBytes += location.GetLength()
			}
			for index, location := range partition.Records {
				number := location.GetSegment()
				if slices.ContainsFunc(partition.Records[:index], func(earlier segment.Location) bool { return earlier.GetSegment() == number }) {
					continue
				}
				if rewriteBytes[number] += int64(laterBytes); index == 0 || partition.changeBytes+laterBytes >= firstBytes {
					rewriteBytes[number] += int64(firstBytes)
				}
			}
		}
	}
	return rewriteBytes
}

// MeasureSegments has a key for each segment that s needs. Its value is the size of the partitions' own records in it.
func (s *State) MeasureSegments() map[uint32]int64 {
	recordBytes := map[uint32]int64{}
	var hasLeaf []bool // A map is too slow for each stub.
	for _, tree := range s.Trees {
		for _, partition := range tree.Partitions {
			for _, location := range partition.Records {
				recordBytes[location.GetSegment()] += int64(location.GetLength())
			}
			for _, stub := range partition.summary.stubs {
				number := int(stub.getSegment())
				if number >= len(hasLeaf) {
					hasLeaf = append(hasLeaf, make([]bool, number+1-len(hasLeaf))...)
				}
				hasLeaf[number] = true
			}
		}
	}
	for number, isNeeded := range hasLeaf {
		if isNeeded {
			recordBytes[uint32(number)] += 0
		}
	}
	return recordBytes
}

// Encode returns the metadata, and each tree with a record list of its partitions: by id, the summary and the chain.
func (s *State) Encode() []byte {
	data := appendTrees(codec.AppendPrefixed(nil, s.Metadata), s.Trees)
	if len(s.Progress) > 0 {
		data = appendTrees(append(data, transfer.TreeListEnd...), s.Progress)
	}
	return data
}

func appendTrees(data []byte, trees []Tree) []byte {
	var list record.Writer
	var payload []byte
	for _, tree := range trees {
		list.Reset(list.Bytes[:0])
		for _, partition := range tree.Partitions {
			payload = appendSummary(payload[:0], &partition.Subtree)
			for _, location := range partition.Records {
				payload = binary.BigEndian.AppendUint64(payload, uint64(location))
			}
			list.Append(partition.ID, payload)
		}
		data = transfer.TreeRecord{Name: tree.Name, Kind: tree.Kind, List: list.Bytes}.Append(data)
	}
	return data
}

// DecodeState reverses Encode. data is empty before the first checkpoint.
func DecodeState(data []byte) (*State, error) {
	state := &State{}
	if len(data) == 0 {
		return state, nil
	}
	reader := codec.NewReader(data)
	state.Metadata = bytes.Clone(reader.ReadPrefixed("metadata", math.MaxInt))
	var err error
	if state.Trees, err = readTrees(&reader); err == nil {
		state.Progress, err = readTrees(&reader)
	}
	return state, err
}

func readTrees(reader *codec.Reader) (trees []Tree, err error) {
	records, err := transfer.ReadTreeRecords(reader)
	if err != nil {
		return nil, fmt.Errorf("%w: state record: %w", segment.ErrCorrupt, err)
	}
	for _, tree := range records {
		partitions, err := decodePartitions(tree.List)
		if err != nil {
			return nil, fmt.Errorf("%w: partitions of tree %q: %w", segment.ErrCorrupt, tree.Name, err)
		}
		trees = append(trees, Tree{tree.Name, tree.Kind, partitions})
	}
	return trees, nil
}

func decodePartitions(data []byte) (partitions []*Partition, err error) {
	var list record.Reader
	var previousID []byte
	for list.Reset(data); list.Next(); {
		partition, payload := &Partition{}, codec.NewReader(list.Payload)
		partition.ID = bytes.Clone(list.Key)
		readSummary(&payload, &partition.Subtree)
		for hasRecord := true; hasRecord; hasRecord = payload.Remaining() > 0 && len(partition.Records) < maxChainLength {
			partition.Records = append(partition.Records, segment.Location(payload.ReadUint64()))
		}
		if err := cmp.Or(payload.Finish(), checkOrder(previousID, partition.ID)); err != nil {
			return nil, err
		}
		partitions = append(partitions, partition)
		previousID = partition.ID
	}
	if len(partitions) == 0 {
		list.Failf("list has no item")
	}
	return partitions, list.Finish()
}

// checkOrder checks an id from disk. previousID is nil for the first.
func checkOrder(previousID, id []byte) error {
	if !record.IsValidID(id) {
		return fmt.Errorf("subtree id %x is invalid", id)
	}
	if previousID == nil {
		return nil
	}
	if _, areOrdered := record.AreOrderedIDs(previousID, id); !areOrdered {
		return fmt.Errorf("subtree %x follows subtree %x, expected disjoint subtrees in order", id, previousID)
	}
	return nil
}

func appendSummary(destination []byte, subtree *transfer.Subtree) []byte {
	destination = binary.AppendUvarint(append(destination, subtree.Hash[:]...), subtree.Count)
	return binary.AppendVarint(binary.AppendUvarint(destination, subtree.ByteCount), subtree.Sum)
}

func readSummary(reader *codec.Reader, subtree *transfer.Subtree) {
	reader.ReadInto(subtree.Hash[:])
	subtree.Count = reader.ReadUvarint()
	subtree.ByteCount = reader.ReadUvarint()
	subtree.Sum = reader.ReadVarint()
}
