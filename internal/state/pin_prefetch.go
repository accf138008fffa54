package state

import (
	"bytes"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pinPrefetch makes the reads of updateEmbedded and updatePins for all paths together. Those steps take one path at a time,
// because their order decides who pays for shared work, and would wait for the disk three times for each. Here each round has all
// the reads whose keys the round before has given, so the bundled schema needs four in all. See journal/block-pipeline.md.
//
// It predicts the changes from the bodies, and leaves only what it has read: the known values of documents, and the scans and
// counts of referrers. So a wrong prediction costs a read, and changes neither a root nor the work.
type pinPrefetch struct {
	*execution
	// remainingBytes is what the reads may still cost of the group's remaining work, at their usual prices.
	remainingBytes int
	// targets has the referrers whose added, removed and hasTargetChanged hold a prediction.
	targets map[*pin][]*referrers
	// unread has the documents whose primary values the next round reads, and referring those whose pins follow from them.
	unread, referring []*document
	// moves are those along the paths that have children. Their targets are known after the next round.
	moves []predictedMove
}

// predictedMove adds a referrer of target along pin if version is the current one of document, and otherwise removes one.
type predictedMove struct {
	pin              *pin
	document, target *document
	version          *version
}

func (e *execution) prefetchPins() {
	f := pinPrefetch{execution: e, remainingBytes: e.getRemainingWorkBytes(), targets: map[*pin][]*referrers{}}
	for _, c := range e.collections {
		for _, d := range c.dirty {
			if f.addReferringDocument(d); d.hasBodyChanged() {
				f.addChangedTarget(d)
				f.addMoves(d)
			}
		}
	}
	for isFirst := true; f.canContinue() && (isFirst || len(f.moves) > 0); isFirst = false {
		f.runRound(f.takeLookups())
		f.addMovesOfChildren()
	}
	for _, change := range e.embeddedChanges {
		if change.target.known.primaryValue != nil {
			f.addChangedTarget(change.target)
		}
	}
	if f.canContinue() {
		f.scanAllPaths()
	}
	for f.canContinue() && len(f.unread)+len(f.referring) > 0 {
		f.runRound(f.takeLookups())
	}
	for _, targets := range f.targets {
		for _, r := range targets {
			r.added, r.removed, r.hasTargetChanged, r.isListed = r.added[:0], r.removed[:0], false, false
		}
	}
}

func (f *pinPrefetch) canContinue() bool { return f.remainingBytes >= 0 && f.err == nil }

// addDocument lists the lookup of the primary value of d.
func (f *pinPrefetch) addDocument(d *document) {
	if d.isLoaded {
		d.known.setPrimaryValue(d.primaryValue)
	}
	if !d.known.hasPrimaryValue && !d.known.isPrefetched {
		d.known.isPrefetched, f.unread = true, append(f.unread, d)
	}
}

// addReferringDocument is addDocument for one that changes, and so also needs its pins.
func (f *pinPrefetch) addReferringDocument(d *document) {
	if f.addDocument(d); hasSecondaryPinIndex(d.collection.Collection) && d.known.pinnedValue == nil && !d.known.arePinsPrefetched {
		d.known.arePinsPrefetched, f.referring = true, append(f.referring, d)
	}
}

func (f *pinPrefetch) addTarget(p *pin, targetKey []byte) *referrers {
	r := f.getReferrers(p, targetKey)
	if !r.isListed {
		r.isListed, f.targets[p] = true, append(f.targets[p], r)
		f.remainingBytes -= readTicks
	}
	return r
}

func (f *pinPrefetch) addChangedTarget(d *document) {
	for _, p := range d.collection.pinnedBy {
		f.addTarget(p, d.key).hasTargetChanged = true
	}
}

// addMoves predicts what moveReferrer does with d along each path of one step.
func (f *pinPrefetch) addMoves(d *document) {
	for _, p := range d.collection.pins {
		if p.Parent != nil {
			continue
		}
		storedTarget, storedKey := f.getReverseKey(p, d, &d.stored)
		if currentTarget, currentKey := f.getReverseKey(p, d, &d.current); !bytes.Equal(storedKey, currentKey) {
			f.addMove(p, d, &d.stored, storedTarget, storedKey)
			f.addMove(p, d, &d.current, currentTarget, currentKey)
		}
	}
}

// addMove does nothing if targetKey is nil.
func (f *pinPrefetch) addMove(p *pin, d *document, v *version, targetKey, reverseKey []byte) {
	if targetKey == nil {
		return
	}
	r, target := f.addTarget(p, targetKey), f.requestDocument(p.target, targetKey)
	if v == &d.current {
		r.added = append(r.added, referrer{reverseKey, d})
	} else {
		r.removed = append(r.removed, reverseKey)
	}
	if v == &d.current || p.pathCount > 1 {
		f.addDocument(target)
	}
	if p.pathCount > 1 {
		f.moves = append(f.moves, predictedMove{p, d, target, v})
	}
}

// scanAllPaths is a round that also scans and counts the referrers of all targets. It lists those whose pins change.
func (f *pinPrefetch) scanAllPaths() {
	lists := f.takeLookups()
	var scans, counts errgroup.Group
	for p, targets := range f.targets {
		for _, r := range targets {
			r.setSkipCount(p)
			f.remainingBytes -= (p.Limit + len(r.removed) - r.skipCount) * scannedKeyTicks
		}
		if f.canContinue() && len(targets) <= maxScannedKeyCount/p.Limit {
			f.startScans(&scans, p, targets)
		}
	}
	scans.Go(func() error {
		counts.SetLimit(maxConcurrentCounts)
		for p, targets := range f.targets {
			for _, r := range targets {
				if f.isTargetSampled(p, r) {
					f.startCount(&counts, p, r)
				}
			}
		}
		return counts.Wait()
	})
	f.runRound(lists)
	f.recordError(scans.Wait())
	for p, targets := range f.targets {
		for _, r := range targets {
			if len(r.stored) > 0 && r.isScannedFor(p) {
				r.visitPinChanges(p, func(*document) {}, func(index int, _ bool) { f.addReferringDocument(f.requestReferrer(p, r, index)) })
			}
		}
	}
}

// runRound makes the lookups of lists, unless their number exceeds the remaining work.
func (f *pinPrefetch) runRound(lists []lookups) {
	f.remainingBytes -= f.runLookupsWithin(f.remainingBytes, lists)
}

// takeLookups returns those of unread, and of the pins of the referring documents whose primary values are known.
func (f *pinPrefetch) takeLookups() (lists []lookups) {
	unread, present := make([][]*document, len(f.collections)), make([][]*document, len(f.collections))
	for _, d := range f.unread {
		unread[d.collection.Number] = append(unread[d.collection.Number], d)
	}
	referring := f.referring
	f.unread, f.referring = f.unread[:0], f.referring[:0]
	for _, d := range referring {
		if !d.known.hasPrimaryValue {
			f.referring = append(f.referring, d)
		} else if d.known.primaryValue != nil && d.known.pinnedValue == nil {
			present[d.collection.Number] = append(present[d.collection.Number], d)
		}
	}
	for number, c := range f.collections {
		if documents := unread[number]; len(documents) > 0 {
			lists = append(lists, lookups{
				treeName: c.Primary().Tree, maxValueBytes: getMaxValueBytes(c.Primary()), keys: f.listKeys(documents),
				visit: func(index int, value trie.Value) { documents[index].known.setPrimaryValue(value) },
			})
		}
		if documents := present[number]; len(documents) > 0 {
			lists = append(lists, lookups{
				treeName: c.PinIndex.Tree, maxValueBytes: getMaxValueBytes(c.PinIndex), keys: f.listPinIndexKeys(documents),
				visit: func(index int, value trie.Value) { documents[index].known.pinnedValue = value },
			})
		}
		f.remainingBytes -= (len(unread[number]) + len(present[number])) * readTicks
	}
	return lists
}

func (f *pinPrefetch) listPinIndexKeys(documents []*document) [][]byte {
	var builder keyBuilder
	keys, stored := f.keySlab.allocate(len(documents)), &version{parts: make([]trie.Part, trie.MaxPartCount)}
	for index, d := range documents {
		stored.setParts(d.known.primaryValue)
		stored.values = d.stored.values
		keys[index] = f.getPinIndexKey(&builder, d, stored)
		d.stored.values = stored.values
	}
	return keys
}

// addMovesOfChildren replaces moves, whose targets are known, by those along the paths that extend theirs.
func (f *pinPrefetch) addMovesOfChildren() {
	moves := f.moves
	f.moves = nil
	for _, move := range moves {
		target, body := move.target, move.target.known.primaryValue.GetPart(schema.BodyPart).Data
		if target.isLoaded && move.version == &move.document.current {
			body = target.current.body
		}
		for _, child := range move.pin.children {
			if targetKey := f.getReference(target, &version{body: body}, child.Field); targetKey != nil {
				f.addMove(child, move.document, move.version, targetKey, f.keepScratch(child.AppendReverseKey(f.scratch[:0], targetKey, move.version.values)))
			}
		}
	}
}
