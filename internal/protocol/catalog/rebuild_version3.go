package catalog

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Under rules version 3, the choice of an index could change a query's answer. This file replays the logs of that version, so its results must not change.

// checkQueryResultsRemain fails if next rebuilds an index whose queries would meanwhile use one with another order or result type.
// Only the admin knows whether an app has such a query, and confirms with an entry in drops that none does.
func checkQueryResultsRemain(current, next *Catalog, drops dropList) error {
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Declared, declared.Name)
		if previous == nil {
			continue
		}
		for _, index := range declared.Indexes[1:] {
			stored, _ := previous.FindIndex(index.Name)
			if stored == nil || haveSameKeys(stored, index) {
				continue
			}
			for _, fallback := range declared.Indexes[index.Number+1:] {
				entry := declared.Name + "/" + index.Name + "@" + fallback.Name
				if next.mayFinishBefore(fallback.Name, index) && !current.mayFinishBefore(fallback.Name, stored) && !slices.Contains(drops, entry) && query.ChangesResults(stored, fallback) {
					return fmt.Errorf(`%w: collection %q: while index %q is rebuilt, index %q would answer some of its queries with another order or result type; `+
						`keep %[3]q as it is and add the new index under another name, or make those queries name their "index" and then list %[5]q in "drop"`,
						schema.ErrInvalidSchema, declared.Name, index.Name, fallback.Name, entry)
				}
			}
		}
	}
	return nil
}

// mayFinishBefore reports whether index, of c.Declared, is unfinished, and the one named otherName is finished or may be so first.
// The pending indexes of a collection share a scan, except those that wait for an embedded count.
func (c *Catalog) mayFinishBefore(otherName string, index *schema.Index) bool {
	if _, err := index.Collection.FindIndex(otherName); err != nil {
		return false
	}
	task, otherTask := Task{Kind: BuildIndex, Collection: index.Collection.Name, Name: index.Name}, Task{Kind: BuildIndex, Collection: index.Collection.Name, Name: otherName}
	if slices.Contains(c.Running, task) {
		return !c.hasTask(BuildIndex, index.Collection.Name, otherName)
	}
	waitsForCount := slices.ContainsFunc(index.Columns, func(column schema.Column) bool { return c.isBuildingEmbedded(column.Count) })
	return slices.Contains(c.Pending, task) && (waitsForCount || !slices.Contains(c.Pending, otherTask))
}
