package indexlog

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A record of a partition is a record list that yields all its leaves, in order. An item is one of these:
//
//	a leaf  its id; its summary, location and delta
//	a run   an empty key; the ordinal and the number of leaves to copy from the result of the previous record
//
// So a leaf that was removed needs no item, and the first record of a chain has no run.

// maxChainLength bounds the reads of one partition, and lets them be one batch.
const maxChainLength = 16

// Leaf is a saved stub.
type Leaf struct {
	transfer.Subtree
	Location segment.Location
	Delta    []byte
}

// fingerprintSeed is secret, so that no client can give two leaves the same fingerprint.
var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint omits the delta: any delta that leads from the same record to the same hash will do.
func (l *Leaf) computeFingerprint() uint64 {
	var identity [trie.HashBytes + 8]byte
	binary.LittleEndian.PutUint64(identity[copy(identity[:], l.Hash[:]):], uint64(l.Location))
	return maphash.Bytes(fingerprintSeed, identity[:])
}

// SetLeaves gives a decoded partition what a later checkpoint must know of its leaves.
func (p *Partition) SetLeaves(leaves []Leaf) {
	p.fingerprints = make([]uint64, len(leaves))
	numbers := make([]uint32, len(leaves))
	for index := range leaves {
		p.fingerprints[index] = leaves[index].computeFingerprint()
		numbers[index] = leaves[index].Location.GetSegment()
	}
	slices.Sort(numbers)
	p.leafSegments = slices.Clone(slices.Compact(numbers))
}

// Writer appends the records of partitions. It is not safe for concurrent use.
type Writer struct {
	Stream *segment.Stream

	list     record.Writer
	payload  []byte
	ordinals map[uint64]int
}

// WritePartition saves leaves, which form a subtree with this digest. If base is not nil, it extends the chain of base,
// until the later records of that would outweigh the first.
func (w *Writer) WritePartition(treeName string, digest trie.Digest, leaves []Leaf, base *Partition) (*Partition, error) {
	partition := &Partition{Subtree: transfer.Subtree{ID: appendSharedID(nil, leaves), Digest: digest}}
	for index := range leaves {
		partition.ByteCount += leaves[index].ByteCount
	}
	partition.SetLeaves(leaves)
	if base != nil && len(base.Records) < maxChainLength {
		if w.encodeRecord(leaves, partition.fingerprints, base.fingerprints); base.canAppend(len(w.list.Bytes)) {
			partition.Records = slices.Clip(base.Records)
		}
	}
	if partition.Records == nil {
		w.encodeRecord(leaves, partition.fingerprints, nil)
	}
	location, err := w.Stream.Append(w.list.Bytes, engine.GetTreeTag(treeName))
	partition.Records = append(partition.Records, location)
	return partition, err
}

// canAppend reports whether the records after the first stay smaller than that with another one of recordBytes.
func (p *Partition) canAppend(recordBytes int) bool {
	for _, location := range p.Records[1:] {
		recordBytes += location.GetLength()
	}
	return recordBytes < p.Records[0].GetLength()
}

// appendSharedID appends the id of the subtree that leaves form.
func appendSharedID(destination []byte, leaves []Leaf) []byte {
	first := leaves[0].ID
	if len(leaves) == 1 {
		return append(destination, first...)
	}
	return record.AppendID(destination, first, trie.FindCritBit(first, leaves[len(leaves)-1].ID))
}

func (w *Writer) encodeRecord(leaves []Leaf, fingerprints, baseFingerprints []uint64) {
	if w.ordinals == nil {
		w.ordinals = map[uint64]int{}
	}
	clear(w.ordinals)
	for ordinal, fingerprint := range baseFingerprints {
		w.ordinals[fingerprint] = ordinal
	}
	w.list.Reset(w.list.Bytes[:0])
	for index := 0; index < len(leaves); {
		ordinal, isUnchanged := w.ordinals[fingerprints[index]]
		if !isUnchanged {
			leaf := &leaves[index]
			w.payload = binary.BigEndian.AppendUint64(appendSummary(w.payload[:0], &leaf.Subtree), uint64(leaf.Location))
			w.payload = append(w.payload, leaf.Delta...)
			w.list.Append(leaf.ID, w.payload)
			index++
			continue
		}
		count := countEqualPrefix(fingerprints[index:], baseFingerprints[ordinal:])
		w.payload = binary.AppendUvarint(binary.AppendUvarint(w.payload[:0], uint64(ordinal)), uint64(count))
		w.list.Append(nil, w.payload)
		index += count
	}
}

func countEqualPrefix(a, b []uint64) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// DecodeLeaves returns the leaves of p from the contents of its records, which their deltas alias. It checks them
// against the digest of p only in BuildPartition.
func (p *Partition) DecodeLeaves(contents [][]byte) (leaves []Leaf, err error) {
	for index, content := range contents {
		if leaves, err = applyRecord(leaves, content); err != nil {
			return nil, fmt.Errorf("%w: partition %x at %v: %w", segment.ErrCorrupt, p.ID, p.Records[index], err)
		}
	}
	var previousID []byte
	for index := range leaves {
		if err := checkOrder(previousID, leaves[index].ID); err != nil {
			return nil, fmt.Errorf("%w: partition %x: %w", segment.ErrCorrupt, p.ID, err)
		}
		previousID = leaves[index].ID
	}
	return leaves, nil
}

func applyRecord(base []Leaf, content []byte) ([]Leaf, error) {
	leaves := make([]Leaf, 0, len(base))
	var list record.Reader
	var ids []byte
	for list.Reset(content); list.Next(); {
		payload := codec.NewReader(list.Payload)
		if len(list.Key) == 0 {
			ordinal := payload.ReadCount("ordinal", len(base))
			leaves = append(leaves, base[ordinal:][:payload.ReadCount("leaf count", len(base)-ordinal)]...)
		} else {
			ids = append(ids, list.Key...)
			leaf := Leaf{Subtree: transfer.Subtree{ID: slices.Clip(ids[len(ids)-len(list.Key):])}}
			readSummary(&payload, &leaf.Subtree)
			leaf.Location = segment.Location(payload.ReadUint64())
			leaf.Delta = payload.ReadBytes(min(payload.Remaining(), math.MaxUint16))
			leaves = append(leaves, leaf)
		}
		if err := payload.Finish(); err != nil {
			return nil, err
		}
	}
	if len(leaves) == 0 {
		list.Failf("record yields no leaf")
	}
	return leaves, list.Finish()
}
