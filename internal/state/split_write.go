package state

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// No block commits before an earlier one, so a write that takes the leader's uplink seconds would stop all certificates. The leader
// sends such a write in segments, each as the last write of a block. The state holds them until the last, so that a replica
// which starts from a checkpoint or a copy in between executes the same write. One write is split at a time, and its signature
// shows whether the segments belong together.

const (
	// segmentsTree maps a block's timestamp and the number of a chunk, as a u8, to that chunk of its segment.
	segmentsTree      = "$segments"
	segmentChunkBytes = 64 << 10
)

// scanSegments visits the stored chunks in order.
func (e *execution) scanSegments(keys trie.Range, visit func(key, chunk []byte)) {
	e.recordError(e.snapshot.Tree(segmentsTree).Scan(keys, false, func(key []byte, value trie.Value) bool {
		visit(key, value.GetPart(0).Data)
		return true
	}))
}

func (e *execution) loadSegments() {
	e.scanSegments(trie.Range{}, func(_, chunk []byte) {
		if len(e.storedSegments) <= write.MaxBytesWithLayouts { // Anything longer is malformed.
			e.storedSegments = append(e.storedSegments, chunk...)
		}
	})
}

// joinSegments replaces the last write of a block that has a segment: by the whole write if the segment completes a valid one, or else by nil.
func (b *blockExecution) joinSegments() error {
	if b.SegmentKind == write.NoSegment {
		return nil
	}
	last := len(b.Writes) - 1
	b.Writes = append(b.Writes[:last:last], nil)
	if b.SegmentKind != write.LastSegment {
		return nil
	}
	reader := b.prepareGroup(group{readsSegments: true, maxWorkBytes: math.MaxInt})
	defer b.machine.release(reader)
	b.Writes[last] = VerifyWrites([][]byte{append(reader.storedSegments, b.Segment...)}, b.machine.verifier)[0]
	return reader.err
}

// hasAppliedSplitWrite reports whether the block has completed a split write and stored its documents.
func (b *blockExecution) hasAppliedSplitWrite() bool {
	if b.SegmentKind != write.LastSegment {
		return false
	}
	result := b.effects.Outcomes[len(b.Writes)-1].Result
	return result.Status == write.Applied && result.Height == b.Height
}

// updateSegments deletes the chunks that no later block can use, and stores the block's segment.
func (e *execution) updateSegments(kind write.SegmentKind, segment []byte, isApplied bool) {
	var obsolete trie.Range
	if kind == write.NoSegment || kind == write.NextSegment {
		obsolete.End = binary.BigEndian.AppendUint64(nil, uint64(max(e.timestamp-write.MaxLifetime.Microseconds(), 0)))
	}
	hasDeletedChunks := false
	e.scanSegments(obsolete, func(key, _ []byte) {
		e.writeLeaf(segmentsTree, slices.Clone(key), nil)
		hasDeletedChunks = true
	})
	if hasDeletedChunks && !isApplied {
		// The chunks may hold a document that was taken down, or whose account was deleted, before their deletion. No later purge would follow.
		e.recordClearedTree(segmentsTree)
	}
	if kind == write.FirstSegment || kind == write.NextSegment {
		for number, chunk := range slices.Collect(slices.Chunk(segment, segmentChunkBytes)) {
			e.writeLeaf(segmentsTree, append(binary.BigEndian.AppendUint64(nil, uint64(e.timestamp)), byte(number)), chunk)
		}
	}
}
