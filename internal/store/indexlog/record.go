package indexlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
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
	// origin is that of savedStub. Only DecodeLeaves sets it.
	origin int
}

// recordEncoder encodes the record of a partition, and joins adjacent runs.
type recordEncoder struct {
	list    record.Writer
	payload []byte
	// runStart and runLength are those of the run that is not in list yet.
	runStart, runLength int
}

func (e *recordEncoder) reset() {
	e.list.Reset(e.list.Bytes[:0])
	e.runLength = 0
}

func (e *recordEncoder) addLeaf(leaf *Leaf) {
	e.finishRun()
	e.payload = binary.BigEndian.AppendUint64(appendSummary(e.payload[:0], &leaf.Subtree), uint64(leaf.Location))
	e.payload = append(e.payload, leaf.Delta...)
	e.list.Append(leaf.ID, e.payload)
}

func (e *recordEncoder) addRun(ordinal, count int) {
	if ordinal != e.runStart+e.runLength {
		e.finishRun()
		e.runStart = ordinal
	}
	e.runLength += count
}

func (e *recordEncoder) finishRun() {
	if e.runLength > 0 {
		e.payload = binary.AppendUvarint(binary.AppendUvarint(e.payload[:0], uint64(e.runStart)), uint64(e.runLength))
		e.list.Append(nil, e.payload)
		e.runLength = 0
	}
}

// finish returns the record, which is valid until reset.
func (e *recordEncoder) finish() []byte {
	e.finishRun()
	return e.list.Bytes
}

// Decoder has the buffers with which one goroutine decodes partitions.
type Decoder struct {
	// items has the leaves of all records of a chain, and ids their ids.
	items []Leaf
	ids   []byte
	// order has the index in items of each leaf that the last record yields. A run copies those, and no leaf.
	order, previousOrder []int32
	leaves               []Leaf
	list                 record.Reader
}

// DecodeLeaves returns the leaves of p from the contents of its records, which their deltas alias. They are valid until the next
// call. Only BuildPartition checks them against the digest of p.
func (d *Decoder) DecodeLeaves(p *Partition, contents [][]byte) ([]Leaf, error) {
	d.items = d.items[:0]
	d.ids = d.ids[:0]
	d.order = d.order[:0]
	d.leaves = d.leaves[:0]
	for index, content := range contents {
		if err := d.applyRecord(content, index == 0); err != nil {
			return nil, fmt.Errorf("%w: partition %x at %v: %w", segment.ErrCorrupt, p.ID, p.Records[index], err)
		}
	}
	var previousID []byte
	for _, itemIndex := range d.order {
		leaf := &d.items[itemIndex]
		if err := checkOrder(previousID, leaf.ID); err != nil {
			return nil, fmt.Errorf("%w: partition %x: %w", segment.ErrCorrupt, p.ID, err)
		}
		d.leaves = append(d.leaves, *leaf)
		previousID = leaf.ID
	}
	return d.leaves, nil
}

func (d *Decoder) applyRecord(content []byte, isFirst bool) error {
	base, list := d.order, &d.list
	d.order = d.previousOrder[:0]
	d.previousOrder = base
	for list.Reset(content); len(d.order) < noOrigin && list.Next(); {
		payload := codec.NewReader(list.Payload)
		if len(list.Key) == 0 {
			ordinal := payload.ReadCount("ordinal", len(base))
			d.order = append(d.order, base[ordinal:][:payload.ReadCount("leaf count", len(base)-ordinal)]...)
		} else {
			d.order = append(d.order, int32(len(d.items)))
			d.items = append(d.items, d.readLeaf(&payload, isFirst))
		}
		if err := payload.Finish(); err != nil {
			return err
		}
	}
	if len(d.order) == 0 {
		list.Failf("record yields no leaf")
	}
	return list.Finish()
}

func (d *Decoder) readLeaf(payload *codec.Reader, isInFirstRecord bool) Leaf {
	d.ids = append(d.ids, d.list.Key...)
	leaf := Leaf{Subtree: transfer.Subtree{ID: slices.Clip(d.ids[len(d.ids)-len(d.list.Key):])}, origin: noOrigin}
	if isInFirstRecord {
		leaf.origin = len(d.items)
	}
	readSummary(payload, &leaf.Subtree)
	leaf.Location = segment.Location(payload.ReadUint64())
	leaf.Delta = payload.ReadBytes(min(payload.Remaining(), math.MaxUint16))
	return leaf
}
