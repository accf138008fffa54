package transfer

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// fingerprintBytes makes about one chunk in 30,000 refer to a wrong entry, if it has 300,000 known and 30,000 new ones.
	// Its hash then fails, and the receiver requests it without fingerprints. So a crafted collision costs only that.
	fingerprintBytes = 6
	// MaxKnownEntryCount bounds Request.KnownEntries.
	MaxKnownEntryCount = 1 << 19
)

// IDRange is the adjacent subtrees from FirstID to LastID.
type IDRange struct{ FirstID, LastID []byte }

// Request names the entries of a chunk, or the leaves of a listing.
type Request struct {
	TreeName string
	// Ranges is in key order, and has at least one element.
	Ranges []IDRange
	// KnownEntries has entries that the receiver holds, to which the chunk may refer by ordinal.
	KnownEntries []trie.Leaf
}

// Encode returns the version, the tree's name and the two ids of each range. An empty id and the fingerprints may follow.
func (r Request) Encode() []byte {
	data := codec.AppendPrefixed([]byte{formatVersion}, r.TreeName)
	for _, ids := range r.Ranges {
		data = codec.AppendPrefixed(codec.AppendPrefixed(data, ids.FirstID), ids.LastID)
	}
	if len(r.KnownEntries) > 0 {
		data = append(data, 0)
	}
	for _, entry := range r.KnownEntries {
		for fingerprint, index := computeFingerprint(entry.Key, entry.Value), 0; index < fingerprintBytes; index++ {
			data = append(data, byte(fingerprint>>(8*index)))
		}
	}
	return data
}

func computeFingerprint(key []byte, value trie.Value) uint64 {
	return (xxhash.Sum64(key) ^ bits.RotateLeft64(xxhash.Sum64(value), 1)) >> (64 - 8*fingerprintBytes)
}

// decodeRequest returns the tree's name, its ranges, and the ordinal of each fingerprint. data may be untrusted.
func decodeRequest(data []byte) (treeName string, ranges []trie.Range, ordinals map[uint64]uint32, err error) {
	reader := codec.NewReader(data)
	readVersion(&reader)
	treeName = string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
	for reader.Remaining() > 0 && len(ranges) < MaxKnownEntryCount {
		firstID := reader.ReadPrefixed("subtree id", record.MaxKeyBytes)
		if len(firstID) == 0 {
			break
		}
		lastID := reader.ReadPrefixed("subtree id", record.MaxKeyBytes)
		if !record.IsValidID(firstID) || !record.IsValidID(lastID) {
			reader.Failf("subtree id %x or %x is invalid", firstID, lastID)
			break
		}
		next := trie.Range{Start: record.GetIDRange(firstID).Start, End: record.GetIDRange(lastID).End}
		if last := len(ranges) - 1; next.IsEmpty() || last >= 0 && (ranges[last].End == nil || bytes.Compare(ranges[last].Start, next.Start) >= 0) {
			reader.Failf("subtrees %x to %x are no range after the previous one", firstID, lastID)
		}
		ranges = append(ranges, next)
	}
	if len(ranges) == 0 {
		reader.Failf("request has no range")
	}
	count := min(reader.Remaining()/fingerprintBytes, MaxKnownEntryCount)
	ordinals = make(map[uint64]uint32, count)
	for ordinal := range count {
		var fingerprint uint64
		for index, digit := range reader.ReadBytes(fingerprintBytes) {
			fingerprint |= uint64(digit) << (8 * index)
		}
		ordinals[fingerprint] = uint32(ordinal)
	}
	if err := reader.Finish(); err != nil {
		return "", nil, nil, fmt.Errorf("chunk request: %w", err)
	}
	return treeName, ranges, ordinals, nil
}
