// Package transfer is the format in which a state travels, between replicas and in the backups of every release.
//
// A state is a manifest and chunks, each of which starts with formatVersion. The manifest cuts each tree into subtrees, and
// lists their ids, digests and sizes, from which the receiver recomputes the root. A request names a tree and the first and
// last of some adjacent subtrees. Its chunk is the record list of their entries, without hashes. So each chunk is verified by
// itself, and any store with the same root can serve it, whatever its layout.
//
// A receiver that has an older state narrows a request in two steps. It asks for listings of the subtrees that
// differ, and requests only the leaves that it lacks. It adds a fingerprint of each entry that it has there, and the chunk
// then refers to those entries. See journal/state-sync.md.
package transfer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const formatVersion = 1

// Subtree is a node of a tree, with the total length of its keys and values.
type Subtree struct {
	// ID is that of record.AppendID.
	ID []byte
	trie.Digest
	ByteCount uint64
	// Height is that of the sender's page, or 0. No receiver depends on it.
	Height uint16
}

// CombineDigests returns the digest of the tree that subtrees form. They are disjoint, in order, and at least one.
func CombineDigests(kind trie.Kind, subtrees []Subtree) trie.Digest {
	if len(subtrees) == 1 {
		return subtrees[0].Digest
	}
	bit := trie.FindCritBit(subtrees[0].ID, subtrees[len(subtrees)-1].ID)
	split := sort.Search(len(subtrees), func(index int) bool { return trie.GetBit(subtrees[index].ID, bit) == 1 })
	left, right := CombineDigests(kind, subtrees[:split]), CombineDigests(kind, subtrees[split:])
	return trie.HashInner(kind, subtrees[0].ID, bit, &left, &right)
}

// StartManifest returns the manifest of an empty state, whose chunks have about chunkBytes of keys and values.
func StartManifest(chunkBytes uint64) []byte {
	return binary.AppendUvarint([]byte{formatVersion}, chunkBytes)
}

// AppendTree appends to manifest a tree that subtrees cover. Trees follow each other in name order.
func AppendTree(manifest []byte, name string, kind trie.Kind, subtrees []Subtree) []byte {
	var list record.Writer
	var payload []byte
	for _, subtree := range subtrees {
		payload = AppendSubtree(payload[:0], &subtree)
		list.Append(subtree.ID, payload)
	}
	return TreeRecord{name, kind, list.Bytes}.Append(manifest)
}

// AppendSubtree appends all of subtree but its id.
func AppendSubtree(destination []byte, subtree *Subtree) []byte {
	destination = binary.AppendUvarint(append(destination, subtree.Hash[:]...), uint64(subtree.Height))
	return binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(destination, subtree.Count), subtree.ByteCount), subtree.Sum)
}

// ReadSubtree reads the start of the payload of an item whose key is id. The result aliases id.
func ReadSubtree(id []byte, payload *codec.Reader) Subtree {
	subtree := Subtree{ID: id}
	payload.ReadInto(subtree.Hash[:])
	subtree.Height = uint16(payload.ReadCount("height", math.MaxUint16))
	subtree.Count = payload.ReadUvarint()
	subtree.ByteCount = uint64(payload.ReadCount("bytes", math.MaxInt))
	subtree.Sum = payload.ReadVarint()
	if !record.IsValidID(id) {
		payload.Failf("subtree id %x is invalid", id)
	}
	return subtree
}

func readSubtrees(data []byte) ([]Subtree, error) {
	var subtrees []Subtree
	var list record.Reader
	for list.Reset(data); list.Next(); {
		payload := codec.NewReader(list.Payload)
		subtree := ReadSubtree(bytes.Clone(list.Key), &payload)
		if err := payload.Finish(); err != nil {
			return nil, err
		}
		if len(subtrees) > 0 {
			previous := subtrees[len(subtrees)-1].ID
			if _, areOrdered := record.AreOrderedIDs(previous, subtree.ID); !areOrdered {
				return nil, fmt.Errorf("subtree %x follows subtree %x, expected disjoint subtrees in order", subtree.ID, previous)
			}
		}
		subtrees = append(subtrees, subtree)
	}
	if len(subtrees) == 0 {
		list.Failf("list has no item")
	}
	return subtrees, list.Finish()
}

func readVersion(reader *codec.Reader) {
	if version := reader.ReadUint8(); version != formatVersion {
		reader.Failf("format version is %d, expected %d", version, formatVersion)
	}
}

// Plan describes one chunk: adjacent subtrees of one tree.
type Plan struct {
	TreeName string
	Kind     trie.Kind
	Subtrees []Subtree
}

// PlanChunks verifies manifest against root and groups its subtrees into chunks. Its errors wrap engine.ErrInvalidChunk.
func PlanChunks(root trie.Hash, manifest []byte) ([]Plan, error) {
	reader := codec.NewReader(manifest)
	readVersion(&reader)
	chunkBytes := reader.ReadUvarint()
	trees, _ := ReadTreeRecords(&reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", engine.ErrInvalidChunk, err)
	}
	var plans []Plan
	var roots []trie.TreeRoot
	for _, tree := range trees {
		subtrees, err := readSubtrees(tree.List)
		if err != nil {
			return nil, fmt.Errorf("%w: manifest of tree %q: %w", engine.ErrInvalidChunk, tree.Name, err)
		}
		roots = append(roots, trie.TreeRoot{Name: tree.Name, Kind: tree.Kind, Digest: CombineDigests(tree.Kind, subtrees)})
		for len(subtrees) > 0 {
			count := countChunkSubtrees(subtrees, chunkBytes)
			plans = append(plans, Plan{tree.Name, tree.Kind, subtrees[:count]})
			subtrees = subtrees[count:]
		}
	}
	if actual := trie.NewDirectory(roots).Root(); actual != root {
		return nil, fmt.Errorf("%w: manifest has root %x, expected %x", engine.ErrInvalidChunk, actual, root)
	}
	return plans, nil
}

// SumTreeSizes returns the size of each tree of the result of PlanChunks.
func SumTreeSizes(plans []Plan) (sizes []engine.TreeSize) {
	for _, plan := range plans {
		if len(sizes) == 0 || sizes[len(sizes)-1].Name != plan.TreeName {
			sizes = append(sizes, engine.TreeSize{Name: plan.TreeName, Kind: plan.Kind})
		}
		size := &sizes[len(sizes)-1]
		for _, subtree := range plan.Subtrees {
			size.EntryCount += subtree.Count
			size.ByteCount += subtree.ByteCount
		}
	}
	return sizes
}

// countChunkSubtrees returns how many of the first subtrees fit in chunkBytes, and at least 1.
func countChunkSubtrees(subtrees []Subtree, chunkBytes uint64) int {
	byteCount := subtrees[0].ByteCount
	for count := 1; count < len(subtrees); count++ {
		if byteCount += subtrees[count].ByteCount; byteCount > chunkBytes {
			return count
		}
	}
	return len(subtrees)
}

// ListChunkRequests verifies manifest against root and returns the request of each chunk.
func ListChunkRequests(root trie.Hash, manifest []byte) ([][]byte, error) {
	plans, err := PlanChunks(root, manifest)
	requests := make([][]byte, len(plans))
	for index, plan := range plans {
		requests[index] = Request{TreeName: plan.TreeName, Ranges: []IDRange{{plan.Subtrees[0].ID, plan.Subtrees[len(plan.Subtrees)-1].ID}}}.Encode()
	}
	return requests, err
}
