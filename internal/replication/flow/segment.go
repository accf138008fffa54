package flow

import "github.com/proofjoin/proofjoin/internal/protocol/write"

// getSegment returns what a block that has blockBytes takes of queued: all that remains of it, or else what fills segmentBytes.
// If a deferred write overtakes the one that is being split and needs a split too, that one later starts over.
func (q *Queue) getSegment(queued *entry, segmentBytes, blockBytes int) ([]byte, write.SegmentKind) {
	data, completeKind, partialKind := queued.data, write.NoSegment, write.FirstSegment
	if queued == q.split {
		data, completeKind, partialKind = data[q.splitBytes:], write.LastSegment, write.NextSegment
	}
	if segmentBytes == 0 || len(data) <= max(segmentBytes, maxWholeBytes) {
		return data, completeKind
	}
	return data[:segmentBytes-blockBytes], partialKind
}

// addSegment ends batch with a segment of queued that is not the last. The write stays queued, and its last segment gets the allowance.
func (q *Queue) addSegment(batch *Batch, queued *entry, segment []byte) {
	if q.split != queued {
		q.split, q.splitBytes = queued, 0
	}
	batch.add(segment, 0)
	q.splitBytes += len(segment)
}
