package nodestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

const (
	purgePollInterval = 10 * time.Millisecond
	// A segment is cleaned, and not zeroed in parts, if its live records are at most maxCopyFactor times the size of those to erase.
	// Zeroing reads each page of a record, and writes the first twice.
	maxCopyFactor = 4
)

// checkpointRequest asks for a checkpoint of at least version that starts after the request.
type checkpointRequest struct {
	version uint32
	// visitLocation, unless nil, makes that checkpoint write every partition whole. It then receives each location of a leaf to which
	// that checkpoint refers, from several goroutines.
	visitLocation func(segment.Location)
}

// Purge removes from disk the entries of scope that the last checkpoint no longer holds. It needs further checkpoints, for which it
// waits if there are commits; see NeedsCheckpoint. It also waits until the views that are open at its last checkpoint are closed.
//
// Damage that nothing repairs keeps only the entries in a lost leaf, or in a stripe or segment whose parity or footer is lost too. Purge then
// erases all others, and returns that error.
//
// It writes the leaves that still have such an entry in their records, and the whole index, whose deltas and labels may have
// copies too. Keys would not find those leaves: an overwritten entry, such as a former pin, may hold a copy of a deleted document.
func (s *Store) Purge(ctx context.Context, scope engine.PurgeScope) error {
	if err := s.cleaner.purgeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cleaner.purgeLock.Release(1)
	p := purge{store: s, cleaner: &s.cleaner, isUnmovable: map[uint32]bool{}}
	if err := p.run(ctx, scope); err != nil {
		return fmt.Errorf("purge: %w", err)
	}
	return nil
}

// purge is one call of Store.Purge. It stores nothing, so after a crash the next one finds the same records. See journal/purge.md.
//
// Invariant: a record is zeroed only if a durable checkpoint that has visited every stub does not refer to it. A later stub cannot
// either, because it inherits a location or gets one in a segment that was not sealed at the start.
type purge struct {
	store        *Store
	cleaner      *cleaner
	fingerprints []segment.Fingerprint
	// deadRecords has the records to zero, in lists of one segment each.
	deadRecords [][]segment.Record
	// isUnmovable has the segments that cannot be removed, because they have a leaf that is lost.
	isUnmovable map[uint32]bool
	// needsPendingSpace means that the last pass had no room beside the segments that wait for their removal.
	needsPendingSpace bool
	// damage is the first error that has left a matching record on disk.
	damage error
}

func (p *purge) run(ctx context.Context, scope engine.PurgeScope) error {
	var tags uint64
	p.fingerprints, tags = listSearchedFingerprints(scope)
	err := p.markSegments(ctx, tags)
	// Between the passes the cleaner works as usual, because a purge of whole trees can take hours.
	for isFinished := false; !isFinished && err == nil; {
		if isFinished, err = p.runPass(ctx); err == nil && !isFinished {
			err = p.waitForSpace(ctx)
		}
	}
	if err == nil {
		err = p.replaceIndex(ctx)
	}
	if err != nil {
		return err
	}
	lastVersion := p.store.Latest().version
	for _, view := range p.store.listViews() {
		select {
		case <-view.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for _, records := range p.deadRecords {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := p.store.zeroRecords(ctx, records, lastVersion); isDamage(err) {
			p.damage = cmp.Or(p.damage, err)
		} else if err != nil {
			return err
		}
	}
	return cmp.Or(p.store.segments.SyncRemovals(), p.damage)
}

// waitForSpace returns once the segments that earlier passes have emptied leave room for the copies of another.
func (p *purge) waitForSpace(ctx context.Context) error {
	lackedRoom := p.needsPendingSpace
	p.needsPendingSpace = false
	for s, c := p.store, p.cleaner; ctx.Err() == nil; engine.Sleep(ctx, purgePollInterval) {
		if s.MeasureFreeSpace(); c.hasMuchWaiting() || lackedRoom && c.waitingBytes.Load() > 0 {
			if err := c.waitForCheckpoint(ctx, nil); err != nil {
				return err
			}
		}
		if removedBytes, _ := s.space.measureRemoved(); removedBytes <= s.getFreeBytes()/2 {
			if lackedRoom {
				engine.Sleep(ctx, purgePollInterval)
			}
			return ctx.Err()
		}
	}
	return ctx.Err()
}

// markSegments seals all segments, and marks those that have one of tags for the search. A later record has no bytes of an entry that
// the last checkpoint lacks: no writer of records is at work meanwhile, a label is a prefix of present keys, and a delta names a
// deleted entry by its ordinal.
func (p *purge) markSegments(ctx context.Context, tags uint64) error {
	s := p.store
	if err := p.cleaner.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.cleaner.runLock.Release(1)
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.evictor.stepMutex.Lock()
	defer s.evictor.stepMutex.Unlock()
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	if err := s.segments.Seal(); err != nil {
		return err
	}
	for _, info := range s.segments.ListSealed() {
		s.space.setNeedsSearch(info.Number, info.Tags&tags != 0)
	}
	return nil
}

// runPass cleans some selected segments that still have leaves, or else searches some marked ones, unless there is none of either.
// A segment without leaves needs only replaceIndex.
func (p *purge) runPass(ctx context.Context) (isFinished bool, err error) {
	c := p.cleaner
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer c.runLock.Release(1)
	defer c.listCandidates() // It updates waitingBytes.
	marked := slices.DeleteFunc(c.listCandidates(), func(state segmentState) bool { return !state.needsSearch || state.leafBytes == 0 })
	if selected := slices.DeleteFunc(slices.Clone(marked), func(state segmentState) bool { return !state.isSelected || p.isUnmovable[state.Number] }); len(selected) > 0 {
		return false, p.cleanSegments(ctx, selected)
	}
	if len(marked) == 0 {
		return true, nil
	}
	matches, err := p.searchSegments(marked)
	if err != nil {
		return false, err
	}
	isDirty := map[segment.Location]bool{}
	var tags uint64
	for _, match := range matches {
		for _, record := range match.records {
			isDirty[record.Location] = true
			tags |= match.Tags
		}
	}
	if err := p.rewriteLeaves(ctx, tags, isDirty); err != nil {
		return false, err
	}
	for _, match := range matches {
		p.planErasure(match.Info, slices.DeleteFunc(match.records, func(record segment.Record) bool { return !isDirty[record.Location] }))
	}
	return false, nil
}

// cleanSegments makes one pass over the first of selected whose copies fit on the disk.
func (p *purge) cleanSegments(ctx context.Context, selected []segmentState) error {
	s, c := p.store, p.cleaner
	s.MeasureFreeSpace()
	first := selected[0]
	if selected = c.limitCopies(selected); len(selected) == 0 && c.measurePendingBytes() > 0 {
		p.needsPendingSpace = true
		return nil
	} else if len(selected) == 0 {
		return fmt.Errorf("%w: %d bytes are free, expected twice the %d live ones of segment %d", engine.ErrDiskFull, s.getFreeBytes(), first.getCopyBytes(), first.Number)
	}
	selected = c.takePass(selected, math.MaxInt64)
	err := c.cleanSegments(ctx, selected)
	if !errors.Is(err, engine.ErrUnrepaired) {
		return err
	}
	for _, state := range selected {
		if usage := s.space.describeSegments([]segment.Info{state.Info})[0]; usage.isDamaged && usage.leafBytes > 0 {
			p.isUnmovable[state.Number], err = true, nil
		}
	}
	return err
}

// segmentMatches has the records of a segment that have a fingerprint of the purge.
type segmentMatches struct {
	segment.Info
	records []segment.Record
}

// searchSegments searches the first of marked, until their matches fill a pass. It selects a segment whose footers cannot answer.
func (p *purge) searchSegments(marked []segmentState) (matches []segmentMatches, err error) {
	const footerDivisor = 16 // It bounds the share of a segment that a search reads.
	s, remainingBytes := p.store, p.cleaner.getPassBytes()
	for ; len(marked) > 0 && remainingBytes >= 0; marked = marked[1:] {
		records, err := s.segments.FindRecords(marked[0].Number, p.fingerprints)
		switch {
		case errors.Is(err, engine.ErrCorrupt):
			s.repairer.reportDamage(marked[0].Number, err)
			fallthrough
		case errors.Is(err, segment.ErrMustRemove):
			p.removeSegment(marked[0], err)
		case err != nil:
			return nil, err
		default:
			matches = append(matches, segmentMatches{marked[0].Info, records})
			remainingBytes -= countRecordBytes(records) + marked[0].ByteCount/footerDivisor
		}
	}
	return matches, nil
}

// removeSegment selects a segment whose records cannot be zeroed because of cause, or gives up on it if it is unmovable.
func (p *purge) removeSegment(state segmentState, cause error) {
	if !p.isUnmovable[state.Number] {
		p.store.space.selectSegments([]segmentState{state})
		return
	}
	p.store.space.setNeedsSearch(state.Number, false)
	p.damage = cmp.Or(p.damage, fmt.Errorf("segment %d has a lost leaf: %w", state.Number, cause))
}

func countRecordBytes(records []segment.Record) (byteCount int64) {
	for _, record := range records {
		byteCount += int64(record.Location.GetLength())
	}
	return byteCount
}

// rewriteLeaves sweeps the trees that have one of tags until no stub refers to a location in isDirty. It removes from isDirty the
// records whose entries are all still in their leaves, and gives the other leaves new ones. It also removes the records of lost leaves.
func (p *purge) rewriteLeaves(ctx context.Context, tags uint64, isDirty map[segment.Location]bool) error {
	hasLostLeaf := false
	for needsSweep := len(isDirty) > 0; needsSweep; {
		needsSweep = false
		if err := p.cleaner.runSweep(ctx, tags, func(stub *node.Stub) bool {
			location := stub.GetLocation()
			if !isDirty[location] {
				return false
			}
			if leaf.HasOnlyInsertions(stub.GetDelta()) || hasLostLeaf && p.store.space.isDamaged(location.GetSegment()) {
				delete(isDirty, location)
				return false
			}
			needsSweep = true // A commit may pass the record on to a successor meanwhile.
			return true
		}); errors.Is(err, engine.ErrUnrepaired) {
			hasLostLeaf, p.damage = true, cmp.Or(p.damage, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// planErasure decides how the dead records of a searched segment leave the disk.
func (p *purge) planErasure(searched segment.Info, dead []segment.Record) {
	s := p.store
	state, isUnmovable := s.space.describeSegments([]segment.Info{searched})[0], p.isUnmovable[searched.Number]
	if len(dead) > 0 && (!dead[0].CanBeZeroed() || !isUnmovable && (state.isDamaged || state.leafBytes <= maxCopyFactor*countRecordBytes(dead))) {
		p.removeSegment(state, segment.ErrMustRemove)
		return
	}
	if s.space.setNeedsSearch(searched.Number, false); isUnmovable {
		p.deadRecords = append(p.deadRecords, segment.SplitByStripe(slices.Clone(dead))...) // A damaged stripe fails only its own list.
	} else if len(dead) > 0 {
		p.deadRecords = append(p.deadRecords, slices.Clone(dead))
	}
}

// replaceIndex waits for a checkpoint that writes every partition whole, and so removes all sealed segments without leaves. An unchanged
// partition would otherwise keep its old deltas, and the old locations of leaves that have moved.
func (p *purge) replaceIndex(ctx context.Context) error {
	// Every checkpoint fails while the request is open, unless the index fits.
	if p.store.MeasureFreeSpace(); p.store.getFreeBytes() < p.store.measureIndexBytes() {
		return fmt.Errorf("%w: %d bytes are free, expected the %d of the index", engine.ErrDiskFull, p.store.getFreeBytes(), p.store.measureIndexBytes())
	}
	isDead := map[segment.Location]bool{}
	for _, records := range p.deadRecords {
		release := p.store.segments.RetainSegment(records[0])
		if release == nil {
			continue // Its locations may be those of live records in a later segment.
		}
		defer release()
		for _, record := range records {
			isDead[record.Location] = true
		}
	}
	var used atomic.Uint64
	err := p.cleaner.waitForCheckpoint(ctx, func(location segment.Location) {
		if isDead[location] {
			used.Store(uint64(location))
		}
	})
	if location := segment.Location(used.Load()); err == nil && location != 0 {
		return fmt.Errorf("the checkpoint uses the record at %v, expected it to be dead", location)
	}
	return err
}

// waitForCheckpoint returns once a checkpoint has removed the segments that are empty now. visitLocation is that of checkpointRequest.
func (c *cleaner) waitForCheckpoint(ctx context.Context, visitLocation func(segment.Location)) error {
	// A commit reports its stubs before its snapshot becomes the latest.
	c.store.writerMutex.Lock()
	c.request.Store(&checkpointRequest{c.store.Latest().version, visitLocation})
	c.store.writerMutex.Unlock()
	defer c.request.Store(nil)
	for ; ctx.Err() == nil; engine.Sleep(ctx, purgePollInterval) {
		if err := c.store.repeatCheckpoint(); err != nil || c.request.Load() == nil {
			return err
		}
	}
	return ctx.Err()
}

// repeatCheckpoint writes the last checkpoint again if it is that of the latest snapshot, and a request is open.
func (s *Store) repeatCheckpoint() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	latest, pin, err := s.pinLatest()
	if err != nil {
		return err
	}
	defer pin.Release()
	if s.cleaner.request.Load() == nil || latest.version != s.savedVersion && !s.isClosed {
		return nil
	}
	return s.checkpointLocked(latest, s.Metadata())
}
