package state

import (
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxCounterBytes bounds the value of a leaf of a counterTree.
const maxCounterBytes = 16

// counterTree holds the leaves that a group uses of a Plain tree with one count for each owner. A count of 0 has no leaf.
type counterTree struct {
	name    string
	byOwner map[string]*counter
	// changed is in the order of the first changes, because the order of the charges decides which limit a step reaches first.
	changed []*counter
}

// counter is one leaf of a counterTree. Its value so far is storedCount plus addedCount.
type counter struct {
	key                     []byte
	storedCount, addedCount int64
	// isLoaded means that storedCount has been read. It decides no work, because a prefetch may have set it.
	isLoaded, isChanged bool
	// payer made the last change.
	payer payer
}

func newCounterTree(name string) counterTree {
	return counterTree{name: name, byOwner: map[string]*counter{}}
}

func (t *counterTree) reset() {
	clear(t.byOwner)
	clearList(&t.changed)
}

// getCounter calls getKey only for the group's first use of owner.
func (t *counterTree) getCounter(owner string, getKey func() []byte) *counter {
	if t.byOwner[owner] == nil {
		t.byOwner[owner] = &counter{key: getKey()}
	}
	return t.byOwner[owner]
}

// appendLookups appends the reads of the counters that are not loaded, if there are any.
func (t *counterTree) appendLookups(lists []lookups) []lookups {
	var counters []*counter
	var keys [][]byte
	for _, c := range t.byOwner {
		if !c.isLoaded {
			counters, keys = append(counters, c), append(keys, c.key)
		}
	}
	if len(keys) == 0 {
		return lists
	}
	visit := func(index int, value trie.Value) { counters[index].setStoredValue(value) }
	return append(lists, lookups{treeName: t.name, maxValueBytes: maxCounterBytes, keys: keys, visit: visit})
}

func (c *counter) setStoredValue(value trie.Value) {
	c.storedCount, c.isLoaded = int64(schema.DecodeCount(value.GetPart(0).Data)), true
}

func (e *execution) readCounter(t *counterTree, c *counter) int64 {
	if !c.isLoaded {
		c.setStoredValue(e.readValue(t.name, c.key))
	}
	return c.storedCount + c.addedCount
}

// addToCounter needs no read. A rollback of the current write reverts it.
func (e *execution) addToCounter(t *counterTree, c *counter, addend int64) {
	if !c.isChanged {
		c.isChanged, t.changed = true, append(t.changed, c)
	}
	previousPayer := c.payer
	c.addedCount, c.payer = c.addedCount+addend, e.meter.payer
	e.undoLog = append(e.undoLog, undoRecord{revert: func() { c.addedCount, c.payer = c.addedCount-addend, previousPayer }})
}

func (e *execution) writeCounters(t *counterTree) {
	e.runLookups(t.appendLookups(nil)...)
	for _, c := range t.changed {
		if c.addedCount != 0 && e.err == nil {
			e.meter.payer = c.payer
			e.addTicks(readTicks)
			e.writeLeaf(t.name, c.key, schema.AppendCount(nil, uint64(e.readCounter(t, c))))
		}
	}
}
