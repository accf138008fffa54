package nodestore

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// segmentTable has the live bytes of each segment. It is exact, because every stub that enters or leaves the latest trees is
// reported to it under Store.writerMutex.
//
// A segment passes through three stages. It is empty once it is sealed and no stub of the latest trees refers to it. It is removed
// by a checkpoint, of a version from then on, whose partitions do not need it. It is closed when the older snapshots have expired.
type segmentTable struct {
	// garbageBytes counts the records that replaced stubs have left dead, outside the segments that the cleaner has selected.
	garbageBytes atomic.Int64
	// unsavedBytes is the size, before compression, of the leaves of the latest trees that have no record.
	unsavedBytes atomic.Int64

	mutex sync.Mutex
	// usages is indexed by segment number.
	usages []segmentUsage
	// savedLeafBytes has left unsavedBytes since Open, for records of savedRecordBytes.
	savedLeafBytes, savedRecordBytes int64
}

type segmentUsage struct {
	// leafBytes is the size of the records of the latest trees' stubs, and indexBytes that of the last checkpoint's partitions.
	leafBytes, indexBytes int64
	// rewriteBytes is what a checkpoint writes in place of indexBytes; see indexlog.State.EstimateRewrites.
	rewriteBytes int64
	// removedBytes is the size of the segment once isRemoved is set.
	removedBytes int64
	// coarseBytes is the part of leafBytes with coarse locations. coarse describes those records, and is zero until they are measured.
	coarseBytes int64
	coarse      segment.CoarseRecords
	// version is that of the last snapshot whose readers may hold a location in the segment, once leafBytes is 0.
	version uint32
	// isSelected asks the cleaner to rewrite the segment's leaves, and the next checkpoint its partitions.
	isSelected bool
	isRemoved  bool
	// isDamaged asks the repairer to select the segment.
	isDamaged bool
	// isRetried means that a read of the segment has been repeated after an I/O error.
	isRetried bool
	// needsSearch means that the running purge has not found and planned the erasure of the segment's records yet.
	needsSearch bool
}

// segmentState describes a sealed segment that no checkpoint has removed.
type segmentState struct {
	segment.Info
	segmentUsage
}

// getLeafBytes corrects leafBytes, because a location has only an upper bound of its record's length.
func (s *segmentState) getLeafBytes() int64 {
	return s.leafBytes - int64(float64(s.coarseBytes)*(1-cmp.Or(s.coarse.Scale, 1)))
}

func (s *segmentState) getLiveBytes() int64 {
	return min(s.AddParity(s.getLeafBytes()+s.indexBytes, s.coarse.MeanBytes), s.ByteCount)
}

// getCopyBytes returns the size that the cleaner and the next checkpoint write to empty the segment.
func (s *segmentState) getCopyBytes() int64 {
	return s.getLiveBytes() + segment.AddIndexParity(s.rewriteBytes-s.indexBytes)
}

func (s *segmentState) getDeadBytes() int64 { return s.ByteCount - s.getLiveBytes() }

// awaitsCheckpoint reports whether nothing but a checkpoint is needed to remove the segment.
func (s *segmentState) awaitsCheckpoint() bool {
	return s.leafBytes == 0 && (s.indexBytes == 0 || s.isSelected)
}

func (t *segmentTable) getUsageLocked(number uint32) *segmentUsage {
	if missingCount := int(number) + 1 - len(t.usages); missingCount > 0 {
		t.usages = append(t.usages, make([]segmentUsage, missingCount)...)
	}
	return &t.usages[number]
}

// addLocked counts location, unless it is 0, from this version on. sign is 1 or -1. It returns the record's length, or 0 in a selected segment.
func (t *segmentTable) addLocked(location segment.Location, sign int64, version uint32) (unselectedBytes int64) {
	if location == 0 {
		return 0
	}
	usage, length := t.getUsageLocked(location.GetSegment()), int64(location.GetLength())
	if usage.leafBytes += sign * length; location.IsCoarse() {
		usage.coarseBytes += sign * length
	}
	if usage.version = version; usage.isSelected {
		return 0
	}
	return length
}

// getUnsavedBytes returns the share of stub in segmentTable.unsavedBytes.
func getUnsavedBytes(stub *node.Stub) int64 {
	if stub.GetLocation() != 0 {
		return 0
	}
	return int64(stub.ByteCount)
}

// moveRecord counts target instead of the present location of stub.
func (t *segmentTable) moveRecord(stub *node.Stub, target segment.Location, version uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if leafBytes := getUnsavedBytes(stub); leafBytes != 0 {
		t.unsavedBytes.Add(-leafBytes)
		t.savedLeafBytes += leafBytes
		t.savedRecordBytes += int64(target.GetLength())
	}
	t.addLocked(stub.GetLocation(), -1, version)
	t.addLocked(target, 1, version)
}

// estimateUnsavedRecords returns unsavedBytes after the compression that the earlier leaves had.
func (t *segmentTable) estimateUnsavedRecords() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int64(float64(t.unsavedBytes.Load()) * float64(t.savedRecordBytes+1) / float64(t.savedLeafBytes+1))
}

// getIndexBytes returns the size of stub and of one inner node, since an index has as many of both, less one.
func getIndexBytes(stub *node.Stub) int64 {
	return int64(slab.Round(stub.GetAllocatedBytes()) + slab.Round(len(stub.GetDeltaBlock())) + node.InnerBytes)
}

// accountStubs records that the snapshots from version on have added in place of removed.
func (s *Store) accountStubs(added, removed []*node.Stub, version uint32) {
	s.space.garbageBytes.Add(max(s.countStubs(added, removed, version), 0))
}

// countStubs is accountStubs for a part of the stubs of a commit. The caller adds up garbageBytes, which is negative if a record
// passes from a stub of another part to one of added.
func (s *Store) countStubs(added, removed []*node.Stub, version uint32) (garbageBytes int64) {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	var indexGrowth, unsavedGrowth int64
	var deltaGrowth int
	for _, stub := range added {
		// A stub with a delta has inherited its record.
		if length := s.space.addLocked(stub.GetLocation(), 1, version); len(stub.GetDelta()) > 0 {
			garbageBytes -= length
		}
		indexGrowth += getIndexBytes(stub)
		unsavedGrowth += getUnsavedBytes(stub)
		deltaGrowth += len(stub.GetDelta())
	}
	for _, stub := range removed {
		garbageBytes += s.space.addLocked(stub.GetLocation(), -1, version)
		indexGrowth -= getIndexBytes(stub)
		unsavedGrowth -= getUnsavedBytes(stub)
		deltaGrowth -= len(stub.GetDelta())
	}
	s.space.unsavedBytes.Add(unsavedGrowth)
	s.cache.indexBytes.Add(indexGrowth)
	s.cache.deltaBytes.Add(int64(deltaGrowth))
	s.cache.stubCount.Add(int64(len(added) - len(removed)))
	return garbageBytes
}

// describeSegments returns the state of each of sealed.
func (t *segmentTable) describeSegments(sealed []segment.Info) []segmentState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	states := make([]segmentState, len(sealed))
	for index, info := range sealed {
		states[index] = segmentState{info, *t.getUsageLocked(info.Number)}
	}
	return states
}

// selectSegments marks segments, which the caller has listed under cleaner.runLock.
func (t *segmentTable) selectSegments(segments []segmentState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, selected := range segments {
		t.getUsageLocked(selected.Number).isSelected = true
	}
}

func (t *segmentTable) setCoarseRecords(number uint32, coarse segment.CoarseRecords) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getUsageLocked(number).coarse = coarse
}

func (t *segmentTable) setNeedsSearch(number uint32, needsSearch bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getUsageLocked(number).needsSearch = needsSearch
}

// markDamaged reports whether the segment is neither removed nor marked already.
func (t *segmentTable) markDamaged(number uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage := t.getUsageLocked(number)
	isNew := !usage.isDamaged && !usage.isRemoved
	usage.isDamaged = true
	return isNew
}

// markRetried reports whether the segment was not marked before.
func (t *segmentTable) markRetried(number uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage := t.getUsageLocked(number)
	isNew := !usage.isRetried
	usage.isRetried = true
	return isNew
}

func (t *segmentTable) isDamaged(number uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getUsageLocked(number).isDamaged
}

func (t *segmentTable) clearDamaged(number uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.usages[number].isDamaged = false
}

// listDamaged returns the numbers of the damaged segments that no checkpoint has removed.
func (t *segmentTable) listDamaged() (numbers []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for number, usage := range t.usages {
		if usage.isDamaged && !usage.isRemoved {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}

// recordCheckpoint takes the results of indexlog.State.MeasureSegments and EstimateRewrites, and the segments that the checkpoint has removed.
func (t *segmentTable) recordCheckpoint(indexBytes, rewriteBytes map[uint32]int64, removed []segment.Info) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for number := range t.usages {
		t.usages[number].indexBytes, t.usages[number].rewriteBytes = 0, 0
	}
	for number, byteCount := range indexBytes {
		usage := t.getUsageLocked(number)
		usage.indexBytes, usage.rewriteBytes = byteCount, rewriteBytes[number]
	}
	for _, info := range removed {
		usage := t.getUsageLocked(info.Number)
		usage.isRemoved, usage.removedBytes = true, info.ByteCount
	}
}

// measureRemoved returns the size of the removed segments that snapshots keep open, and the version of the last such snapshot.
func (t *segmentTable) measureRemoved() (byteCount int64, lastVersion uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for number := range t.usages {
		if usage := &t.usages[number]; usage.isRemoved {
			byteCount += usage.removedBytes
			lastVersion = max(lastVersion, usage.version)
		}
	}
	return byteCount, lastVersion
}

// takeExpired forgets and returns the removed segments that no snapshot from firstVersion on can read, and reports whether others remain.
func (t *segmentTable) takeExpired(firstVersion uint32) (expired []uint32, hasRemaining bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for number, usage := range t.usages {
		if usage.isRemoved && usage.version < firstVersion {
			expired = append(expired, uint32(number))
			t.usages[number] = segmentUsage{}
		} else if usage.isRemoved {
			hasRemaining = true
		}
	}
	return expired, hasRemaining
}

// listSettledSegments returns the sealed segments, once each record in them is either counted or dead. A slicedCommit, and a step
// of the evictor or of the cleaner, append records before they are counted. A checkpoint does too, so the caller holds checkpointMutex.
func (s *Store) listSettledSegments() []segmentState {
	sealed := s.segments.ListSealed()
	for _, mutex := range []sync.Locker{&s.evictor.stepMutex, &s.cleaner.stepMutex, &s.writerMutex} {
		mutex.Lock()
		mutex.Unlock() //nolint:staticcheck // It only waits for the present holder.
	}
	return s.space.describeSegments(sealed)
}
