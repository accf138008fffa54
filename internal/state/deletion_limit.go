package state

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// MaxDeletionBytes bounds the work of one delete or takedown. The limit applies to schemas, so that no deletion reaches it.
	MaxDeletionBytes = BlockWorkFactor * DefaultMaxBlockWork * WorkUnitBytes
	// maxFixedWriteBytes bounds the work of a write that is independent of the schema: its account, its usage,
	// a tombstone, its result and those of the writes that it supersedes.
	maxFixedWriteBytes = 128 << 10
)

// CheckDeletionWork fails if next lets the deletion of one document exceed MaxDeletionBytes. previous is nil, or
// the schema that next replaces. A collection that exceeds the limit there is exempt, so that its schema can still change,
// unless next gives it an expiry, whose step deletes one document however large that work is.
func CheckDeletionWork(previous, next *schema.Schema) error {
	for _, c := range next.Collections {
		hasExpiry := slices.ContainsFunc(c.Indexes, func(index *schema.Index) bool { return index.ExpireAfter != nil })
		if previous != nil && !hasExpiry {
			if stored, err := previous.FindCollection(c.Name); err == nil && GetMaxDeletionBytes(stored) > MaxDeletionBytes {
				continue
			}
		}
		if workBytes := GetMaxDeletionBytes(c); workBytes > MaxDeletionBytes {
			advice := "lower pin_limit, max_bytes or max_items, or name fewer indexes in pins.indexes"
			if setBytes := getMaxActivityBytes(c); setBytes > 0 {
				advice = fmt.Sprintf("give fewer indexes activity_sets, which take %d MiB of that, %s", setBytes>>20, advice)
			}
			return fmt.Errorf("%w: deleting one document of %q can rewrite %d MiB, expected at most %d; %s",
				schema.ErrInvalidSchema, c.Name, (workBytes-1)>>20+1, MaxDeletionBytes>>20, advice)
		}
	}
	return nil
}

// planPinRebuild returns a successor of current in which each deletion from the collection with this name is within MaxDeletionBytes,
// because writes do not maintain the pins that it would rewrite. It returns nil if current has that bound already, or if no
// rebuild of pins gives it. See journal/large-deletions.md.
func planPinRebuild(current *catalog.Catalog, collectionName string) *catalog.Catalog {
	c, err := current.Active.FindCollection(collectionName)
	if err != nil || GetMaxDeletionBytes(c) <= MaxDeletionBytes {
		return nil
	}
	pins := slices.Clone(c.PinnedBy)
	for _, embedded := range c.EmbeddedIn {
		pins = append(pins, embedded.Collection.PinnedBy...)
	}
	var referrerNames []string
	for _, p := range pins {
		referrerNames = append(referrerNames, p.Collection.Name)
	}
	next, err := current.RebuildPins(referrerNames)
	if err != nil || GetMaxDeletionBytes(next.Active.Collections[c.Number]) > MaxDeletionBytes {
		return nil
	}
	return next
}

// GetMaxDeletionBytes bounds the work of a write that deletes one document of c.
func GetMaxDeletionBytes(c *schema.Collection) int {
	workBytes := maxFixedWriteBytes + getMaxRewriteBytes(c) + getMaxActivityBytes(c)
	for _, p := range c.Pins {
		// The next referrer of the document's target takes its position.
		workBytes += countPaths(p) * getMaxPinChangeBytes(c)
	}
	for _, p := range c.PinnedBy {
		// Each referrer also leaves the longer paths, where another takes its position.
		workBytes += p.Limit * countPaths(p) * getMaxPinChangeBytes(p.Collection)
	}
	for _, embedded := range c.EmbeddedIn {
		workBytes += getMaxRewriteBytes(embedded.Collection)
		for _, p := range embedded.Collection.PinnedBy {
			workBytes += p.Limit * getMaxPinChangeBytes(p.Collection)
		}
	}
	return workBytes
}

// getMaxActivityBytes bounds the work of removing a document of c from its activity sets.
func getMaxActivityBytes(c *schema.Collection) (workBytes int) {
	for _, index := range c.Indexes {
		if index.HasActivitySets {
			workBytes += 2 * activity.MaxSetBytes
		}
	}
	return workBytes
}

// countPaths returns the number of pin paths that start with p, itself included.
func countPaths(p *schema.Pin) (pathCount int) {
	for _, other := range p.Collection.Pins {
		for ; other != nil; other = other.Parent {
			if other == p {
				pathCount++
			}
		}
	}
	return pathCount
}

// getMaxPinChangeBytes bounds the work of reading a document of c and changing its pins.
func getMaxPinChangeBytes(c *schema.Collection) int {
	workBytes := readOverheadBytes + getMaxValueBytes(c.Primary()) + getMaxCopyWorkBytes(c)
	for _, p := range c.Pins {
		if p.ReverseIndex == nil {
			// The key of a referrer is the target's key, a field, and its own key.
			_, targetKeyBytes := getMaxEntries(p.Target.Primary())
			_, orderBytes := getMaxElements(c.PinOrder)
			_, keyBytes := getMaxEntries(c.Primary())
			workBytes += 2 * (WorkUnitBytes + min(targetKeyBytes+2*orderBytes+2+keyBytes, trie.MaxKeyBytes))
		}
	}
	for _, index := range c.Indexes {
		if !index.CarriesPins {
			continue
		}
		entryCount, keyBytes := getMaxEntries(index)
		valueBytes := getMaxValueBytes(index)
		workBytes += entryCount * (WorkUnitBytes + keyBytes)
		if findPinnedArray(index) != nil {
			workBytes += min(entryCount*valueBytes, MaxArrayPinBytes+entryCount*index.PartCount*(1+longPartOverheadBytes)) + valueBytes
		} else if workBytes += valueBytes; index == c.PinIndex && index.Number != 0 {
			workBytes += valueBytes
		}
	}
	return workBytes
}

// getMaxRewriteBytes bounds the work of deleting a document of c, or of changing an embedded value of it,
// without the work for other documents except the reads of its targets.
func getMaxRewriteBytes(c *schema.Collection) int {
	workBytes := getMaxPinChangeBytes(c) + getMaxCoreBytes(c)
	for _, p := range c.Pins {
		workBytes += readOverheadBytes + getMaxValueBytes(p.Target.Primary())
	}
	for _, index := range c.Indexes {
		entryCount, keyBytes := getMaxEntries(index)
		entriesBytes := entryCount * (WorkUnitBytes + keyBytes + getMaxCoreBytes(c))
		// An entry that is ordered by a count moves, which deletes it and writes it again.
		if workBytes += entriesBytes; slices.ContainsFunc(index.Columns, func(column schema.Column) bool { return column.Count != nil }) {
			workBytes += entriesBytes + max(getMaxValueBytes(index), MaxArrayPinBytes)
		}
	}
	return workBytes
}

// getMaxEntries bounds the number of entries that one document has in index, and the length of their keys.
func getMaxEntries(index *schema.Index) (entryCount, keyBytes int) {
	entryCount = 1
	for _, column := range index.Columns {
		// Each byte may be escaped, and a component may have a presence byte and a terminator.
		elementCount, elementBytes := getMaxElements(column.Field)
		entryCount, keyBytes = entryCount*elementCount, keyBytes+2*elementBytes+2
	}
	return entryCount, keyBytes
}
