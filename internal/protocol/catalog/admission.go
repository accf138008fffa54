package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// checkLargestSchema ensures that the schema that derive makes of declared has a valid size while all its indexes are being built.
func checkLargestSchema(declared *schema.Schema, derive func(*schema.Definition)) error {
	definition := declared.CopyDefinition()
	for _, collection := range definition.Collections {
		for number := range collection.Indexes {
			collection.Indexes[number].Backfill = schema.BackfillRunning
		}
	}
	derive(&definition)
	if _, err := schema.Compile(definition); err != nil {
		return fmt.Errorf("with the keys that the cluster adds: %w", err)
	}
	return nil
}

// checkUniquenessContinues keeps this invariant for the fields of each unique index: if a finished index of current forbids equal values
// in them and a declared index of next does, then a finished index of next does too. An unfinished index counts on neither
// side, because its check can find duplicates and remove its constraint.
func checkUniquenessContinues(current, next *Catalog) error {
	for _, declared := range next.Declared.Collections {
		retained := next.listFinishedUniqueIndexes(declared.Name)
		remainsUnique := func(constraint *schema.Index) bool {
			return slices.ContainsFunc(retained, func(index *schema.Index) bool { return containsFields(constraint, index) })
		}
		for _, stored := range current.listFinishedUniqueIndexes(declared.Name) {
			for _, index := range declared.Indexes {
				if index.Unique && (containsFields(index, stored) && !remainsUnique(index) || containsFields(stored, index) && !remainsUnique(stored)) {
					return fmt.Errorf("%w: collection %q would accept duplicates until unique index %q is built; keep index %q as it is, "+
						"add the new one under another name, and drop the old one when that change is finished", schema.ErrInvalidSchema, declared.Name, index.Name, stored.Name)
				}
			}
		}
	}
	return nil
}

func (c *Catalog) listFinishedUniqueIndexes(collectionName string) []*schema.Index {
	collection := findCollection(c.Active, collectionName)
	if collection == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(collection.Indexes), func(index *schema.Index) bool {
		return !index.Unique || index.Backfilling || c.hasTask(CheckUnique, collectionName, index.Name)
	})
}

// containsFields reports whether each declared field of subset is one of index. If subset is unique, index then is too.
func containsFields(index, subset *schema.Index) bool {
	return !slices.ContainsFunc(subset.Columns[:subset.DeclaredCount], func(column schema.Column) bool {
		return !slices.ContainsFunc(index.Columns[:index.DeclaredCount], func(other schema.Column) bool { return other.Field.Number == column.Field.Number })
	})
}

// checkOwnerIndexRemains fails if next replaces the last finished index by owner of a collection by one that has yet to be built.
func checkOwnerIndexRemains(current, next *Catalog) error {
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Active, declared.Name)
		if previous == nil || declared.FindOwnerIndex() == nil || findCollection(next.Active, declared.Name).FindOwnerIndex() != nil {
			continue
		}
		if stored := previous.FindOwnerIndex(); stored != nil && previous.OwnerField.Number == declared.OwnerField.Number {
			return fmt.Errorf("%w: collection %q would have no finished index by owner, against which sign-ups are checked; keep index %q as it is, "+
				"add an index on %q under another name, and change the old one when that is finished", schema.ErrInvalidSchema, declared.Name, stored.Name, declared.OwnerField.Name)
		}
	}
	return nil
}

// checkFieldNamesRemain fails if an embedded value of next takes the name of a dropped field, which an app must still find absent.
func checkFieldNamesRemain(current, next *Catalog) error {
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Declared, declared.Name)
		for _, embedded := range declared.Embedded {
			if previous != nil && slices.ContainsFunc(previous.Fields, func(field *schema.Field) bool { return field.Name == embedded.Name }) {
				return fmt.Errorf("%w: collection %q: embedded value %q has the name of a dropped field, which apps may still read; choose another name",
					schema.ErrInvalidSchema, declared.Name, embedded.Name)
			}
		}
	}
	return nil
}

// checkNewFieldNamesDiffer fails if next adds a field beside one of current whose name differs only in case or underscores.
// The Go SDK ignores both when it matches a struct without tags, so an installed app would lose its field.
func checkNewFieldNamesDiffer(current, next *Catalog) error {
	foldName := func(field *schema.Field) string { return strings.ToLower(strings.ReplaceAll(field.Name, "_", "")) }
	for _, declared := range next.Declared.Collections {
		previous := findCollection(current.Declared, declared.Name)
		if previous == nil {
			continue
		}
		// New fields follow the stored ones.
		retainedNames := map[string]string{}
		for _, field := range declared.VisibleFields {
			if field.Number < len(previous.Fields) {
				retainedNames[foldName(field)] = field.Name
			} else if similar, found := retainedNames[foldName(field)]; found {
				return fmt.Errorf("%w: collection %q: new field %q differs from %q only in case or underscores, which installed Go apps cannot distinguish; choose another name",
					schema.ErrInvalidSchema, declared.Name, field.Name, similar)
			}
		}
	}
	return nil
}

// checkDropMarkers fails if an edit of a public schema has moved another field to the index of a drop marker, which would hide it,
// or has left a marker beyond the last field, which would declare its field again.
func checkDropMarkers(current *Catalog, proposed *schema.Schema) error {
	definition := proposed.CopyDefinition()
	for _, collection := range definition.Collections {
		stored := findCollection(current.Declared, collection.Name)
		if stored == nil {
			continue
		}
		for _, dropped := range stored.DroppedFields {
			_, err := findCollection(proposed, collection.Name).FindField(dropped.Name)
			if marker := schema.GetDropMarker(dropped.Number); err == nil && dropped.Number >= len(collection.Fields) && slices.Contains(collection.Write.Roles, marker) {
				return fmt.Errorf("%w: collection %q: role %q marks no field, expected %q; remove the role and that field from the file", schema.ErrInvalidSchema, collection.Name, marker, dropped.Name)
			}
		}
		for number, field := range collection.Fields {
			marker := schema.GetDropMarker(number)
			if field.Dropped || !slices.Contains(collection.Write.Roles, marker) || slices.Contains(definition.Drop, collection.Name+"."+field.Name) {
				continue
			}
			if !slices.ContainsFunc(stored.DroppedFields, func(dropped *schema.Field) bool { return dropped.Name == field.Name }) {
				return fmt.Errorf("%w: collection %q: role %q marks field %q as dropped, expected a dropped field at index %d; remove the role and the dropped field from the file",
					schema.ErrInvalidSchema, collection.Name, marker, field.Name, number)
			}
		}
	}
	return nil
}
