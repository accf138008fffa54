package nodestore

import (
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
// It writes the leaves that still have such an entry in their records, and the whole index, whose deltas and labels may have
// copies too. Keys would not find those leaves: an overwritten entry, such as a former pin, may hold a copy of a deleted document.
func (s *Store) Purge(ctx context.Context, scope engine.PurgeScope) error {
	if err := s.cleaner.purgeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.cleaner.purgeLock.Release(1)
	p := purge{store: s, cleaner: &s.cleaner}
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
	// deadRecords has, segment by segment, the records to zero.
	deadRecords [][]segment.Record
}

func (p *purge) run(ctx context.Context, scope engine.PurgeScope) error {
	var tags uint64
	p.fingerprints, tags = listSearchedFingerprints(scope)
	err := p.markSegments(ctx, tags)
	// Between the passes the cleaner works as usual, because a purge of whole trees can take hours.
	for isFinished := false; !isFinished && err == nil; {
		if isFinished, err = p.runPass(ctx); err == nil && p.cleaner.hasMuchWaiting() {
			err = p.cleaner.waitForCheckpoint(ctx, nil)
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
		if err := p.store.zeroRecords(ctx, records, lastVersion); err != nil {
			return err
		}
	}
	return p.store.segments.SyncRemovals()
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
	if selected := slices.DeleteFunc(slices.Clone(marked), func(state segmentState) bool { return !state.isSelected }); len(selected) > 0 {
		return false, c.cleanSegments(ctx, c.takePass(selected, math.MaxInt64))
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
			s.space.selectSegments(marked[:1])
		case err != nil:
			return nil, err
		default:
			matches = append(matches, segmentMatches{marked[0].Info, records})
			remainingBytes -= countRecordBytes(records) + marked[0].ByteCount/footerDivisor
		}
	}
	return matches, nil
}

func countRecordBytes(records []segment.Record) (byteCount int64) {
	for _, record := range records {
		byteCount += int64(record.Location.GetLength())
	}
	return byteCount
}

// rewriteLeaves sweeps the trees that have one of tags until no stub refers to a location in isDirty. It removes from isDirty the
// records whose entries are all still in their leaves, and gives the other leaves new ones.
func (p *purge) rewriteLeaves(ctx context.Context, tags uint64, isDirty map[segment.Location]bool) error {
	for needsSweep := len(isDirty) > 0; needsSweep; {
		needsSweep = false
		if err := p.cleaner.runSweep(ctx, tags, func(stub *node.Stub) bool {
			location := stub.GetLocation()
			if !isDirty[location] {
				return false
			}
			if leaf.HasOnlyInsertions(stub.GetDelta()) {
				delete(isDirty, location)
				return false
			}
			needsSweep = true // A commit may pass the record on to a successor meanwhile.
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

// planErasure decides how the dead records of a searched segment leave the disk.
func (p *purge) planErasure(searched segment.Info, dead []segment.Record) {
	s := p.store
	states := s.space.describeSegments([]segment.Info{searched})
	if len(dead) > 0 && (!dead[0].CanBeZeroed() || states[0].leafBytes <= maxCopyFactor*countRecordBytes(dead)) {
		s.space.selectSegments(states)
		return
	}
	if s.space.setNeedsSearch(searched.Number, false); len(dead) > 0 {
		p.deadRecords = append(p.deadRecords, slices.Clone(dead))
	}
}

// replaceIndex waits for a checkpoint that writes every partition whole, and so removes all sealed segments without leaves. An unchanged
// partition would otherwise keep its old deltas, and the old locations of leaves that have moved.
func (p *purge) replaceIndex(ctx context.Context) error {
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
