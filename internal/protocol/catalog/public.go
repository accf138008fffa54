package catalog

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// clearTransientKeys removes the keys that describe a change, and not its result.
func clearTransientKeys(definition *schema.Definition) {
	definition.Drop = nil
	for _, collection := range definition.Collections {
		for number := range collection.Indexes {
			collection.Indexes[number].Backfill = ""
		}
	}
}

// clearVersion4Keys removes the declarations that 57db603 did not have.
func clearVersion4Keys(definition *schema.Definition) {
	for number := range definition.Collections {
		collection := &definition.Collections[number]
		collection.Write.Quota = schema.QuotaDefinition{}
		collection.Write.Rules = slices.DeleteFunc(collection.Write.Rules, func(rule schema.RuleDefinition) bool { return rule.Immutable })
		for position := range collection.Indexes {
			collection.Indexes[position].ActivitySets, collection.Indexes[position].ExpireAfterSeconds = false, nil
		}
		for position := range collection.Fields {
			collection.Fields[position].PeriodSeconds = 0
		}
	}
}

// clearPrivateKeys removes the keys that the first release did not have. Its clients refuse a schema with any of them.
func clearPrivateKeys(definition *schema.Definition) {
	clearVersion4Keys(definition)
	definition.Drop, definition.ChangeStream = nil, schema.ChangeStreamDefinition{}
	for number := range definition.Collections {
		write := &definition.Collections[number].Write
		write.DeleterFields, write.Rules = nil, nil
		for position := range definition.Collections[number].Fields {
			field := &definition.Collections[number].Fields[position]
			if field.Dropped {
				field.Dropped, write.Roles = false, append(write.Roles, schema.GetDropMarker(position))
			}
		}
	}
}

// ParsePublic returns the schema that clients read once a cluster conforms to the schema file text.
func ParsePublic(text []byte) (*schema.Schema, error) {
	declared, err := schema.Parse(text)
	if err != nil {
		return nil, err
	}
	finished, err := New(declared)
	if err != nil {
		return nil, err
	}
	return finished.Public, nil
}

// IsPublic reports whether every client can parse s.
func IsPublic(s *schema.Schema) bool {
	definition := s.CopyDefinition()
	clearPrivateKeys(&definition)
	return hasDefinition(s, definition)
}

// HasHiddenParts reports whether an entry of the collection with this name may have more parts than Public describes.
func (c *Catalog) HasHiddenParts(collection string) bool {
	return c.containsTask(func(task Task) bool {
		return task.Collection == collection && (task.Kind == TrimEntries || task.Kind == BuildEmbedded || task.Kind == BuildPins)
	})
}

func (c *Catalog) getActiveDefinition() schema.Definition {
	definition := c.Declared.CopyDefinition()
	for number := range definition.Collections {
		collection := &definition.Collections[number]
		isPending := func(kind TaskKind, name string) bool {
			return slices.Contains(c.Pending, Task{Kind: kind, Collection: collection.Name, Name: name})
		}
		collection.Embedded = slices.DeleteFunc(collection.Embedded, func(embedded schema.EmbeddedDefinition) bool { return isPending(BuildEmbedded, embedded.Name) })
		// An index is maintained as early as possible, so that writes respect its uniqueness while it waits for its scan.
		isMissing := func(name string) bool {
			return isPending(BuildIndex, name) && c.isBlocked(Task{Kind: BuildIndex, Collection: collection.Name, Name: name})
		}
		collection.Indexes = slices.DeleteFunc(collection.Indexes, func(index schema.IndexDefinition) bool { return isMissing(index.Name) })
		for position, index := range collection.Indexes {
			if c.hasTask(BuildIndex, collection.Name, index.Name) {
				collection.Indexes[position].Backfill = schema.BackfillRunning
			}
			if isPending(BuildActivitySets, index.Name) {
				collection.Indexes[position].ActivitySets = false
			}
		}
		if isPending(CountStoredBytes, "") {
			collection.Write.Quota.MaxStoredBytes = 0
		}
		if isPending(BuildPins, "") {
			collection.Pins = nil
		} else if collection.Pins != nil {
			collection.Pins.Indexes = slices.DeleteFunc(collection.Pins.Indexes, isMissing)
		}
	}
	return definition
}

// getPublicDefinition hides what is incomplete in Active. A client knows not to read a Backfilling index.
func (c *Catalog) getPublicDefinition() schema.Definition {
	definition := c.Active.CopyDefinition()
	clearPrivateKeys(&definition)
	for number := range definition.Collections {
		collection := &definition.Collections[number]
		collection.Embedded = slices.DeleteFunc(collection.Embedded, func(embedded schema.EmbeddedDefinition) bool {
			return c.hasTask(BuildEmbedded, collection.Name, embedded.Name)
		})
		for position, index := range collection.Indexes {
			if c.hasTask(CheckUnique, collection.Name, index.Name) {
				collection.Indexes[position].Unique = false
			}
		}
		if c.hasTask(BuildPins, collection.Name, "") {
			collection.Pins = nil
		}
	}
	return definition
}
