package state

import (
	"cmp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// setElementTicks is the price of decoding or encoding one element of an activity set, beyond its bytes.
	setElementTicks = 8
	// largeSetBytes sizes the rounds of reads. A larger set has 50,000 fingerprints in one bucket, so a state has few.
	largeSetBytes = 64 << 10
)

// activityWriter maintains the activity sets of one index.
//
// Invariant: the sets count exactly the entries of the documents, or of the scanned ones while isBuilding.
type activityWriter struct {
	index      *schema.Index
	treeName   string
	isBuilding bool

	// The remaining fields are scratch space.
	changes                []activityChange
	keys                   keyBuilder
	parts                  [][]byte
	stored, deltas, merged []activity.Element
}

// activityChange adds an entry of source to a set, or removes it.
type activityChange struct {
	bucket activity.Bucket
	activity.Element
	source *document
}

func newActivityWriters(current *catalog.Catalog) (writers []*activityWriter) {
	for _, index := range current.Active.ListActivityIndexes() {
		task := catalog.Task{Kind: catalog.BuildActivitySets, Collection: index.Collection.Name, Name: index.Name}
		writers = append(writers, &activityWriter{index: index, treeName: index.GetActivityTree(), isBuilding: slices.Contains(current.Running, task)})
	}
	return writers
}

// updateActivitySets rewrites each set in which the group adds or removes an entry. The first such document pays.
func (e *execution) updateActivitySets() {
	for _, w := range e.activityWriters {
		if e.listActivityChanges(w); e.err == nil && len(w.changes) > 0 {
			e.writeActivitySets(w)
		}
		clearList(&w.changes)
	}
}

func (e *execution) listActivityChanges(w *activityWriter) {
	for _, d := range e.getCollection(w.index.Collection).dirty {
		if !d.hasBodyChanged() && (!w.isBuilding || !d.isBackfilled) {
			continue
		}
		start := len(w.changes)
		e.addActivityChange(w, d, &d.stored, -1)
		e.addActivityChange(w, d, &d.current, 1)
		if pair := w.changes[start:]; len(pair) == 2 && compareActivityChanges(pair[0], pair[1]) == 0 {
			clear(pair)
			w.changes = w.changes[:start]
		}
	}
	slices.SortStableFunc(w.changes, compareActivityChanges)
}

func compareActivityChanges(a, b activityChange) int {
	return cmp.Or(cmp.Compare(a.bucket, b.bucket), activity.CompareElements(a.Element, b.Element))
}

// addActivityChange adds delta for the entry of v, a version of d, if the sets count one.
func (e *execution) addActivityChange(w *activityWriter, d *document, v *version, delta int64) {
	if w.isBuilding && !e.isScanned(d, v) || e.getValues(d, v) == nil || e.err != nil {
		return
	}
	for _, key := range w.keys.buildKeys(w.index, d, v) {
		bucket, fingerprint := w.index.LocateActivity(key)
		w.changes = append(w.changes, activityChange{bucket, activity.Element{Fingerprint: fingerprint, Count: delta}, d})
	}
}

func (e *execution) writeActivitySets(w *activityWriter) {
	var keys [][]byte
	var sources []*document
	for index, change := range w.changes {
		if index == 0 || change.bucket != w.changes[index-1].bucket {
			keys, sources = append(keys, e.keepScratch(change.bucket.AppendKey(e.scratch[:0]))), append(sources, change.source)
		}
	}
	values := make([]trie.Value, len(keys))
	e.runChargedLookups(sources, lookups{
		treeName: w.treeName, maxValueBytes: largeSetBytes, keys: keys, visit: func(index int, value trie.Value) { values[index] = value },
	})
	changes := w.changes
	for index := 0; index < len(keys) && e.err == nil; index++ {
		w.deltas = w.deltas[:0]
		for bucket := changes[0].bucket; len(changes) > 0 && changes[0].bucket == bucket; changes = changes[1:] {
			w.deltas = append(w.deltas, changes[0].Element)
		}
		var err error
		w.parts = values[index].AppendData(w.parts[:0])
		w.stored, err = activity.DecodeSet(w.stored[:0], w.parts)
		clear(w.parts)
		e.recordError(err)
		w.merged = activity.Merge(w.merged[:0], w.stored, w.deltas)
		e.meter.payer = sources[index].payer
		e.changeLeaf(w.treeName, keys[index], activity.EncodeSet(w.merged))
		e.leafChanges[w.treeName].hasValues = true
		e.addTicks((len(w.stored) + len(w.merged)) * setElementTicks)
	}
}
