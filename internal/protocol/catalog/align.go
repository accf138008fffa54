package catalog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// alignDefinition checks that the stored documents conform to proposed, and returns it in the stored order.
// Everything is matched by name. A dropped field leaves a placeholder, so no value moves within a body.
func (c *Catalog) alignDefinition(proposed *schema.Schema) (schema.Definition, error) {
	definition, current := proposed.CopyDefinition(), c.Declared.CopyDefinition()
	drops := dropList(definition.Drop)
	clearTransientKeys(&definition)
	for _, collection := range current.Collections {
		if findDefinition(&definition, collection.Name) == nil {
			if err := drops.checkListed("collection", collection.Name); err != nil {
				return definition, err
			}
		}
	}
	for number := range definition.Collections {
		collection := &definition.Collections[number]
		if slices.Contains(c.DroppedCollections, collection.Name) {
			return definition, fmt.Errorf("collection %q was dropped, and older clients may still write it; choose another name", collection.Name)
		}
		if err := drops.checkUnlisted(findCollection(proposed, collection.Name)); err != nil {
			return definition, err
		}
		stored := findDefinition(&current, collection.Name)
		if stored == nil {
			continue
		}
		if err := c.alignCollection(stored, collection, findCollection(proposed, collection.Name), drops); err != nil {
			return definition, fmt.Errorf("collection %q: %w", collection.Name, err)
		}
	}
	sortLike(definition.Collections, current.Collections, func(collection schema.CollectionDefinition) string { return collection.Name })
	return definition, nil
}

// findDefinition returns nil if definition has no collection with this name.
func findDefinition(definition *schema.Definition, name string) *schema.CollectionDefinition {
	if number := slices.IndexFunc(definition.Collections, func(collection schema.CollectionDefinition) bool { return collection.Name == name }); number >= 0 {
		return &definition.Collections[number]
	}
	return nil
}

// sortLike moves the items whose names are in reference to the front, in its order.
func sortLike[T any](items, reference []T, getName func(T) string) {
	getPosition := func(item T) int {
		if position := slices.IndexFunc(reference, func(other T) bool { return getName(other) == getName(item) }); position >= 0 {
			return position
		}
		return len(reference)
	}
	slices.SortStableFunc(items, func(a, b T) int { return getPosition(a) - getPosition(b) })
}

// dropList is Definition.Drop. It keeps a typing error or an outdated file from destroying data.
type dropList []string

func (d dropList) checkListed(kind, path string) error {
	if !slices.Contains(d, path) {
		return fmt.Errorf(`%s %q is missing; to drop it and its data, list %q in "drop"`, kind, path, path)
	}
	return nil
}

func (d dropList) checkUnlisted(collection *schema.Collection) error {
	paths := []string{collection.Name}
	for _, field := range collection.VisibleFields {
		paths = append(paths, collection.Name+"."+field.Name)
	}
	for _, index := range collection.Indexes {
		paths = append(paths, collection.Name+"/"+index.Name)
	}
	for _, path := range paths {
		if slices.Contains(d, path) {
			return fmt.Errorf(`%q is both declared and listed in "drop"`, path)
		}
	}
	return nil
}

// alignCollection aligns next, whose compiled form is proposed, with stored.
func (c *Catalog) alignCollection(stored, next *schema.CollectionDefinition, proposed *schema.Collection, drops dropList) (err error) {
	if !slices.Equal(stored.PrimaryKey, next.PrimaryKey) || stored.Countable != next.Countable || stored.Tombstones != next.Tombstones {
		return errors.New("primary_key, countable and tombstones cannot change")
	}
	active := findCollection(c.Active, stored.Name)
	if next.Fields, err = alignFields(stored, next, active, proposed, drops); err != nil {
		return err
	}
	// A proposal that is based on a public schema has markers, whose numbers are those of its own order.
	next.Write.Roles = slices.DeleteFunc(next.Write.Roles, schema.IsDropMarker)
	for _, index := range stored.Indexes {
		if _, err := proposed.FindIndex(index.Name); err != nil {
			if err := drops.checkListed("index", stored.Name+"/"+index.Name); err != nil {
				return err
			}
		}
	}
	// A query uses the first index that serves it, so a new index changes no plan.
	sortLike(next.Indexes, stored.Indexes, func(index schema.IndexDefinition) string { return index.Name })
	sortLike(next.Embedded, stored.Embedded, func(embedded schema.EmbeddedDefinition) string { return embedded.Name })
	if stored.Pins != nil && next.Pins != nil {
		sortLike(next.Pins.Indexes, stored.Pins.Indexes, func(name string) string { return name })
	}
	return nil
}

func alignFields(stored, next *schema.CollectionDefinition, active, proposed *schema.Collection, drops dropList) ([]schema.FieldDefinition, error) {
	fields := slices.Clone(stored.Fields)
	for _, field := range active.Fields {
		definition := &fields[field.Number]
		switch changed, _ := proposed.FindField(field.Name); {
		case field.IsDropped && changed != nil && changed.Type != field.Type:
			return nil, fmt.Errorf("field %q has type %v, but apps may still read a dropped one of type %v; choose another name", field.Name, changed.Type, field.Type)
		case field.IsDropped:
			definition.Dropped = true
		case changed == nil:
			if err := drops.checkListed("field", stored.Name+"."+field.Name); err != nil {
				return nil, err
			}
			definition.Dropped, definition.Optional, definition.BlockTime, definition.References = true, true, false, ""
			definition.PeriodSeconds = 0
		default:
			if err := checkRelaxed(field, changed, definition.BlockTime, next.Fields[changed.Number].BlockTime); err != nil {
				return nil, fmt.Errorf("field %q: %w", field.Name, err)
			}
			*definition = next.Fields[changed.Number]
		}
		isNameReused := slices.ContainsFunc(proposed.VisibleFields, func(other *schema.Field) bool { return other.Name == field.Name }) ||
			slices.ContainsFunc(next.Embedded, func(other schema.EmbeddedDefinition) bool { return other.Name == field.Name })
		if definition.Dropped && isNameReused {
			definition.Name = schema.GetDropMarker(field.Number)
		}
	}
	for _, field := range proposed.VisibleFields {
		if _, err := active.FindField(field.Name); err != nil {
			if !field.Optional {
				return nil, fmt.Errorf("new field %q is required, expected it to be optional", field.Name)
			}
			fields = append(fields, next.Fields[field.Number])
		}
	}
	return fields, nil
}

// checkRelaxed checks that each value of stored is a value of next.
func checkRelaxed(stored, next *schema.Field, hadBlockTime, hasBlockTime bool) error {
	switch {
	case next.Type != stored.Type:
		return fmt.Errorf("type is %v, expected %v; add a field with another name", next.Type, stored.Type)
	case stored.Optional && !next.Optional:
		return errors.New("it cannot become required, because stored documents may lack it")
	case hasBlockTime && !hadBlockTime:
		return errors.New("it cannot gain block_time, because stored values may be in the future")
	case next.Period != 0 && next.Period != stored.Period:
		return errors.New("it cannot gain or change period_seconds, because stored values would not conform; add a field with another name")
	case next.MinBytes > stored.MinBytes:
		return fmt.Errorf("min_bytes is %d, expected at most the current %d", next.MinBytes, stored.MinBytes)
	case next.MaxBytes < stored.MaxBytes:
		return fmt.Errorf("max_bytes is %d, expected at least the current %d", next.MaxBytes, stored.MaxBytes)
	case next.MaxItems < stored.MaxItems:
		return fmt.Errorf("max_items is %d, expected at least the current %d", next.MaxItems, stored.MaxItems)
	case next.Min > stored.Min:
		return fmt.Errorf("min is %d, expected at most the current %d", next.Min, stored.Min)
	case next.Max < stored.Max:
		return fmt.Errorf("max is %d, expected at least the current %d", next.Max, stored.Max)
	}
	return nil
}
