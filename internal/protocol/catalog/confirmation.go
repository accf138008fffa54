package catalog

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// maxUsedDropEntryCount bounds the size of a catalog.
const maxUsedDropEntryCount = 1024

// erasingEntryPattern matches each entry that can erase data: that of a collection, a field or an owner field.
var erasingEntryPattern = regexp.MustCompile(`^\w{1,64}([.@]\w{0,64})?(#\d{1,4})?$`)

// checkConfirmations fails if next erases data without an entry in drops that is specific to current.
// The entries that alignDefinition requires are only names, which an outdated file can also have.
func checkConfirmations(current, next *Catalog, drops dropList) error {
	for _, previous := range current.Declared.Collections {
		if findCollection(next.Declared, previous.Name) != nil {
			continue
		}
		if entry := current.findUnusedEntry(previous.Name, 0); !slices.Contains(drops, entry) {
			return fmt.Errorf(`%w: collection %q was declared after a file that drops it, so this file may be outdated; to erase the collection, also list %q in "drop"`,
				schema.ErrInvalidSchema, previous.Name, entry)
		}
	}
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Declared, declared.Name)
		if previous == nil {
			continue
		}
		for _, field := range previous.VisibleFields {
			path := declared.Name + "." + field.Name
			if !declared.Fields[field.Number].IsDropped || !mayReuseName(previous, field) && !slices.Contains(current.UsedDropEntries, path) {
				continue
			}
			if entry := current.findUnusedEntry(path, field.Number); !slices.Contains(drops, entry) {
				return fmt.Errorf(`%w: collection %q has reused a dropped name, so the file may mean an earlier field %q; to erase the current one, also list %q in "drop"`,
					schema.ErrInvalidSchema, declared.Name, field.Name, entry)
			}
		}
		entry := declared.Name + "@"
		if previous.OwnerField != nil {
			entry += previous.OwnerField.Name
		}
		entry = current.findUnusedEntry(entry, 0)
		if declared.OwnerField != nil && !haveSameOwnerField(previous, declared) && !slices.Contains(drops, entry) {
			return fmt.Errorf(`%w: collection %q: the new owner_field deletes each document whose %q is a deleted account; to replace the current ownership, list %q in "drop"`,
				schema.ErrInvalidSchema, declared.Name, declared.OwnerField.Name, entry)
		}
	}
	return nil
}

// findUnusedEntry returns "path#N" with the least N from firstNumber that no accepted file has. It omits "#0".
func (c *Catalog) findUnusedEntry(path string, firstNumber int) string {
	for number := firstNumber; ; number++ {
		entry := path
		if number > 0 {
			entry = fmt.Sprintf("%s#%d", path, number)
		}
		if !slices.Contains(c.UsedDropEntries, entry) {
			return entry
		}
	}
}

// addUsedDropEntries returns the UsedDropEntries after accepted, and does not modify used.
func addUsedDropEntries(used []string, accepted *schema.Schema) []string {
	used = slices.Clone(used)
	for _, entry := range accepted.CopyDefinition().Drop {
		if erasingEntryPattern.MatchString(entry) && !slices.Contains(used, entry) {
			used = append(used[max(len(used)+1-maxUsedDropEntryCount, 0):], entry)
		}
	}
	return used
}

// mayReuseName reports whether field follows a placeholder of its type that has given its name to a later field.
func mayReuseName(collection *schema.Collection, field *schema.Field) bool {
	return slices.ContainsFunc(collection.Fields[:field.Number], func(earlier *schema.Field) bool {
		return earlier.Name == schema.GetDropMarker(earlier.Number) && earlier.Type == field.Type
	})
}
