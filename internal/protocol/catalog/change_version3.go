package catalog

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// Before rules version 4, a file named no revision. This file replays the logs of those versions, so its results must not change.

// version3State is the part of State that only ChangeUnderVersion3 sets. The first later change removes it.
type version3State struct {
	// UsedDropEntries lists the entries in "drop" of the accepted files, the oldest first. None can erase data again.
	UsedDropEntries []string `json:"used_drop_entries,omitempty"`
}

// ChangeUnderVersion2 is Change as rules version 2 defines it.
func (c *Catalog) ChangeUnderVersion2(proposed *schema.Schema) (*Catalog, error) {
	return c.planChange(proposed, State{}, false)
}

// ChangeUnderVersion3 is Change as rules version 3 defines it.
func (c *Catalog) ChangeUnderVersion3(proposed *schema.Schema) (*Catalog, error) {
	next, err := c.planCheckedChange(proposed, State{version3State: version3State{addUsedDropEntries(c.UsedDropEntries, proposed)}})
	if err != nil {
		return nil, err
	}
	drops := proposed.CopyDefinition().Drop
	if err := cmp.Or(checkConfirmations(c, next, drops), checkQueryResultsRemain(c, next, drops)); err != nil {
		return nil, err
	}
	return next, nil
}

// FindVersion4Key returns the path of a key of schemaJSON that the earlier rules refuse even if it is empty or null, or "".
func FindVersion4Key(schemaJSON []byte) string {
	var definition schema.Definition
	file, err := strictjson.DecodeWithReplacement(schemaJSON, len(schemaJSON), &definition)
	if err != nil {
		return ""
	}
	paths := []string{"revision"}
	for number, collection := range definition.Collections {
		path := strictjson.JoinIndex("", "collections", number)
		paths = append(paths, path+".write.quota")
		for position := range collection.Indexes {
			paths = append(paths, strictjson.JoinIndex(path, "indexes", position)+".activity_sets", strictjson.JoinIndex(path, "indexes", position)+".expire_after_seconds")
		}
		for position := range collection.Fields {
			paths = append(paths, strictjson.JoinIndex(path, "fields", position)+".period_seconds")
		}
		for position := range collection.Write.Rules {
			paths = append(paths, strictjson.JoinIndex(path+".write", "rules", position)+".immutable")
		}
	}
	if position := slices.IndexFunc(paths, file.HasKey); position >= 0 {
		return paths[position]
	}
	return ""
}

// IsFirstReleaseText reports whether the first release can decode schemaJSON. It refuses a private key even if that is empty or null.
func IsFirstReleaseText(schemaJSON []byte) bool {
	var definition schema.Definition
	file, err := strictjson.DecodeWithReplacement(schemaJSON, schema.MaxSchemaBytes, &definition)
	if err != nil {
		return false
	}
	paths := []string{"drop", "change_stream"}
	for number, collection := range definition.Collections {
		path := strictjson.JoinIndex("", "collections", number)
		paths = append(paths, path+".write.deleter_fields", path+".write.rules")
		for position := range collection.Fields {
			paths = append(paths, strictjson.JoinIndex(path, "fields", position)+".dropped")
		}
	}
	return !slices.ContainsFunc(paths, file.HasKey)
}

// RemovesHiddenDeclarations reports whether next, whose proposal had no private key, lacks anything that c declares and c.Public omits.
func (c *Catalog) RemovesHiddenDeclarations(next *Catalog) bool {
	definition := c.Declared.CopyDefinition()
	hasRules := slices.ContainsFunc(definition.Collections, func(collection schema.CollectionDefinition) bool {
		return len(collection.Write.DeleterFields) > 0 || len(collection.Write.Rules) > 0
	})
	return hasRules || definition.ChangeStream != schema.ChangeStreamDefinition{} || c.containsTask(func(task Task) bool {
		return (task.Kind == BuildEmbedded || task.Kind == CheckUnique || task.Kind == BuildPins) && !next.hasTask(task.Kind, task.Collection, task.Name)
	})
}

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
