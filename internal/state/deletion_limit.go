package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxDeletionArrayBytes bounds the entries of one collection's array indexes that the deletion of a pinned
// document rewrites. No deletion is refused, so the limit applies when a referrer is stored.
const maxDeletionArrayBytes = 1 << 30

// checkArrayEntries rejects a document whose entries in the array indexes that carry pins could exceed its
// share of maxDeletionArrayBytes. Other accounts decide what it pins, so each pin counts at its largest.
func (e *execution) checkArrayEntries(c *collection, body []byte, values []schema.Value) *rejection {
	if e.rules < RulesVersion2 || len(c.pins) == 0 {
		return nil
	}
	entryCount := 0
	for _, index := range c.Indexes {
		for _, column := range index.Columns {
			if index.CarriesPins && column.Field.Type == schema.StringArray {
				for range values[column.Field.Number].Elements() {
					entryCount++
				}
			}
		}
	}
	if entryCount <= 1 {
		return nil
	}
	referrerCount, pinBytes := 0, 0
	for _, p := range c.pins {
		first := p.Pin
		for first.Parent != nil {
			first = first.Parent
		}
		if referrerCount += p.Limit * p.pathCount; values[first.Field.Number] != nil {
			pinBytes += getMaxCoreBytes(p.Target)
		}
	}
	if pinBytes == 0 {
		return nil
	}
	entryBytes := WorkUnitBytes + len(body) + getMaxCoreBytes(c.Collection) - getMaxBodyBytes(c.Collection) + pinBytes
	if maxCount := max(maxDeletionArrayBytes/referrerCount/entryBytes, 1); entryCount > maxCount {
		return rejectf(write.TooExpensive, "the document has %d array entries that carry pins, expected at most %d", entryCount, maxCount)
	}
	return nil
}
