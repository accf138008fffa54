package nodestore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxSubtreeBytes bounds the keys and values that a request for entries names. It exceeds the largest entry, and so
// maxDividedBytes, the bound of a division, exceeds the largest partition.
const (
	maxSubtreeBytes = 48 << 20
	maxDividedBytes = maxSubtreeBytes * maxPartitionStubCount
)

var errSubtreeNotFound = errors.New("no retained state has the subtree")

// subtreeRequest names a subtree by its content, because leaves and records differ between stores. The response is the record
// list of its entries, without hashes. The peer protocol's version covers both formats.
type subtreeRequest struct {
	tree      treeKey
	label     trie.Label
	hash      trie.Hash
	byteCount uint64
	// isDivision asks for the response of encodeChildren instead.
	isDivision bool
}

func (r *subtreeRequest) encode() []byte {
	data := append(codec.AppendPrefixed(nil, r.tree.name), byte(r.tree.kind))
	data = codec.AppendPrefixed(data, record.AppendID(nil, r.label.Key, r.label.Bits))
	var divisionFlag byte
	if r.isDivision {
		divisionFlag = 1
	}
	return binary.AppendUvarint(append(append(data, r.hash[:]...), divisionFlag), r.byteCount)
}

func decodeSubtreeRequest(data []byte) (request subtreeRequest, err error) {
	reader := codec.NewReader(data)
	request.tree.name = string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
	request.tree.kind = trie.Kind(reader.ReadUint8())
	if id := reader.ReadPrefixed("subtree id", record.MaxKeyBytes); record.IsValidID(id) {
		request.label = record.GetIDLabel(id)
	} else {
		reader.Failf("subtree id %x is invalid", id)
	}
	reader.ReadInto(request.hash[:])
	request.isDivision = reader.ReadCount("division flag", 1) == 1
	maxBytes := uint64(maxSubtreeBytes)
	if request.isDivision {
		maxBytes = maxDividedBytes
	}
	if request.byteCount = reader.ReadUvarint(); request.byteCount > maxBytes {
		reader.Failf("subtree length is %d, expected at most %d", request.byteCount, maxBytes)
	}
	if err := cmp.Or(reader.Finish(), engine.CheckTree(request.tree.name, request.tree.kind)); err != nil {
		return request, fmt.Errorf("subtree request: %w", err)
	}
	return request, nil
}

func (r *subtreeRequest) getRange() trie.Range {
	return record.GetIDRange(record.AppendID(nil, r.label.Key, r.label.Bits))
}

// matches reports whether entries, which are sorted and have valid part hashes, are the subtree.
func (r *subtreeRequest) matches(entries []trie.Leaf) bool {
	if len(entries) == 0 || uint64(node.CountBytes(entries)) != r.byteCount {
		return false
	}
	var allocator node.HeapAllocator
	defer runtime.KeepAlive(&allocator)
	return buildSubtree(&allocator, r.tree.kind, entries).GetHeader().Hash == r.hash
}

// buildSubtree returns the leaf of entries, for its hashes or its record.
func buildSubtree(allocator node.Allocator, kind trie.Kind, entries []trie.Leaf) node.Reference {
	builder := fragment.Builder{Allocator: allocator, Kind: kind, Limit: node.GetDefaultLimits().Fragment, AllowsSparse: true}
	return builder.BuildSubtree(entries)
}

func encodeEntries(entries []trie.Leaf) []byte {
	var list record.Writer
	var payload []byte
	for _, entry := range entries {
		payload = entry.Value.AppendStripped(payload[:0])
		list.Append(entry.Key, payload)
	}
	return list.Bytes
}

// decodeEntries returns the entries of an untrusted response, which are sorted and at least one. It stops after maxBytes of keys and values.
func decodeEntries(response []byte, maxBytes uint64) (entries []trie.Leaf, err error) {
	var list record.Reader
	var byteCount uint64
	for list.Reset(response); list.Next(); {
		value, err := trie.AppendRehashed(nil, list.Payload)
		if err = cmp.Or(err, engine.CheckKey(list.Key)); err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			if bit := trie.FindCritBit(entries[len(entries)-1].Key, list.Key); bit < 0 || trie.GetBit(list.Key, bit) == 0 {
				return nil, fmt.Errorf("key %x is out of order", list.Key)
			}
		}
		if byteCount += uint64(len(list.Key) + len(value)); byteCount > maxBytes {
			return nil, fmt.Errorf("the entries exceed %d bytes", maxBytes)
		}
		entries = append(entries, trie.Leaf{Key: bytes.Clone(list.Key), Value: value})
	}
	if len(entries) == 0 {
		list.Failf("list has no item")
	}
	return entries, list.Finish()
}

// ReadSubtree answers the untrusted request of another store's Options.FetchSubtree, from any unexpired snapshot or from the last
// checkpoint. It waits for no commit and fetches nothing itself, so two stores that are blocked by damage can repair each other.
func (s *Store) ReadSubtree(request []byte) ([]byte, error) {
	search, err := newSubtreeSearch(request, s.readRecord, s.segments.RestoreRecord)
	if err != nil {
		return nil, err
	}
	latest := s.Latest() // It is among the others if a commit supersedes it now.
	for _, snapshot := range slices.Backward(append(s.recycler.listSnapshots(), latest)) {
		if response := search.searchSnapshot(snapshot); response != nil {
			return response, nil
		}
	}
	retention := s.segments.Retain()
	defer retention.Release()
	return search.searchCheckpoint(retention.State)
}

// ReadSubtreeAt is Store.ReadSubtree for the last checkpoint in directory, whose store may be closed or too damaged to open.
func ReadSubtreeAt(fs vfs.FS, directory string, request []byte) ([]byte, error) {
	segments, err := segment.OpenReadOnly(fs, directory)
	if err != nil {
		return nil, err
	}
	search, err := newSubtreeSearch(request, segments.ReadRecord, segments.RestoreRecord)
	if err != nil {
		return nil, err
	}
	return search.searchCheckpoint(segments.State)
}

// subtreeSearch looks for the subtree of one request in several versions of its tree.
type subtreeSearch struct {
	subtreeRequest
	keys          trie.Range
	readRecord    func(segment.Location) ([]byte, error)
	restoreRecord func(context.Context, segment.Location) ([]byte, error)
	decoder       leaf.Decoder
	// searchedHashes has the subtrees of the snapshots that were read in vain.
	searchedHashes map[trie.Hash]bool
}

func newSubtreeSearch(
	request []byte, readRecord func(segment.Location) ([]byte, error), restoreRecord func(context.Context, segment.Location) ([]byte, error),
) (*subtreeSearch, error) {
	decoded, err := decodeSubtreeRequest(request)
	if err != nil {
		return nil, err
	}
	return &subtreeSearch{subtreeRequest: decoded, keys: decoded.getRange(), readRecord: readRecord, restoreRecord: restoreRecord, searchedHashes: map[trie.Hash]bool{}}, nil
}

// searchSnapshot returns the response, or nil.
func (s *subtreeSearch) searchSnapshot(snapshot *Snapshot) []byte {
	tree := snapshot.trees[s.tree.name]
	if tree == nil || tree.kind != s.tree.kind {
		return nil
	}
	pin, err := snapshot.Pin()
	if err != nil {
		return nil
	}
	defer pin.Release()
	subtree := findLink(&tree.root, s.label).Load()
	header := subtree.GetHeader()
	if isInsideLeaf := int(header.Bit) < s.label.Bits; header.Hash != s.hash && !isInsideLeaf || s.searchedHashes[header.Hash] {
		return nil
	}
	s.searchedHashes[header.Hash] = true
	if header.GetCount() > s.getMaxVersionBytes() {
		return nil
	}
	stubs := listStubs(subtree)
	if len(stubs) > 1 && uint64(countLeafBytes(stubs)) != s.byteCount {
		return nil
	}
	if s.isDivision {
		return encodeChildren(&s.subtreeRequest, stubs)
	}
	if entries, err := s.collectEntries(stubs, s.readEntries); err == nil && s.matches(entries) {
		return encodeEntries(entries)
	}
	return nil
}

// searchCheckpoint returns the subtree if the checkpoint with this state has it. Otherwise it returns the entries of the
// records without their deltas. Most changes only extend a delta, so those are often the version that a lagging store needs.
func (s *subtreeSearch) searchCheckpoint(encodedState []byte) ([]byte, error) {
	var allocator node.HeapAllocator
	defer runtime.KeepAlive(&allocator)
	stubs, err := s.listSavedStubs(&allocator, encodedState)
	if err != nil {
		return nil, err
	}
	if s.isDivision {
		if response := encodeChildren(&s.subtreeRequest, stubs); response != nil {
			return response, nil
		}
		return nil, errSubtreeNotFound
	}
	entries, err := s.collectEntries(stubs, s.readEntries)
	if err == nil && !s.matches(entries) {
		entries, err = s.collectEntries(stubs, s.readBaseEntries)
	}
	if err == nil && len(entries) == 0 {
		err = errSubtreeNotFound
	}
	return encodeEntries(entries), err
}

// getMaxVersionBytes bounds the keys and values of the other versions of the subtree that are worth reading.
func (r *subtreeRequest) getMaxVersionBytes() uint64 { return r.byteCount + 64<<10 }

// listSavedStubs returns the stubs of a checkpoint that overlap the subtree.
func (s *subtreeSearch) listSavedStubs(allocator node.Allocator, encodedState []byte) (stubs []*node.Stub, err error) {
	state, err := indexlog.DecodeState(encodedState)
	if err != nil {
		return nil, err
	}
	var decoder indexlog.Decoder
	var byteCount uint64
	for _, partition := range state.FindTree(s.tree.name).Partitions {
		if !record.GetIDLabel(partition.ID).Overlaps(s.keys) {
			continue
		}
		contents, err := readIndexRecords(partition, s.readRecord, s.restoreRecord)
		if err != nil {
			return nil, err
		}
		leaves, err := decoder.DecodeLeaves(partition, contents)
		if err != nil {
			return nil, err
		}
		subtree, err := partition.BuildPartition(allocator, s.tree.kind, leaves)
		if err != nil {
			return nil, err
		}
		for _, stub := range listStubs(subtree) {
			if !stub.GetLabel().Overlaps(s.keys) {
				continue
			}
			if byteCount += uint64(stub.ByteCount); byteCount > s.getMaxVersionBytes() {
				return nil, errSubtreeNotFound
			}
			stubs = append(stubs, stub)
		}
	}
	return stubs, nil
}

// collectEntries returns copies of the entries that readLeaf returns for stubs, as far as they are in s.keys.
func (s *subtreeSearch) collectEntries(stubs []*node.Stub, readLeaf func(*node.Stub) ([]trie.Leaf, error)) (collected []trie.Leaf, err error) {
	var arena engine.Arena
	for _, stub := range stubs {
		entries, err := readLeaf(stub)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if s.keys.Contains(entry.Key) {
				collected = append(collected, trie.Leaf{Key: arena.Copy(entry.Key), Value: arena.Copy(entry.Value)})
			}
		}
	}
	return collected, nil
}

func (s *subtreeSearch) readEntries(stub *node.Stub) ([]trie.Leaf, error) {
	if cached := stub.Subtree.Load(); cached != 0 {
		return fragment.AppendEntries(nil, cached), nil
	}
	content, err := s.readRecord(stub.GetLocation())
	if err != nil {
		return nil, err
	}
	return s.decoder.DecodeEntries(stub, content, s.tree.kind)
}

func (s *subtreeSearch) readBaseEntries(stub *node.Stub) ([]trie.Leaf, error) {
	content, err := s.readRecord(stub.GetLocation())
	if err != nil {
		return nil, err
	}
	return s.decoder.DecodeBaseEntries(stub, content)
}
