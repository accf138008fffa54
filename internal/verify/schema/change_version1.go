package schema

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// The values of IndexDefinition.Backfill. Only rules version 1 sets backfillDone.
const (
	BackfillRunning = "running"
	backfillDone    = "done"
)

// PrepareVersion1Change returns the schema to store when proposed replaces s under rules version 1. A change may append
// collections, append optional fields and indexes to a collection, and change who may write. Each
// new index of an existing collection is Backfilling in the result, whatever proposed says.
// No body, part layout, Number, Embedded.CountIndex or Pin.ReverseIndex of s changes.
func (s *Schema) PrepareVersion1Change(proposed *Schema) (*Schema, error) {
	current, next := s.definition.Collections, proposed.CopyDefinition()
	if len(next.Collections) < len(current) {
		return nil, fmt.Errorf("%w: found %d collections, expected at least the current %d", ErrInvalidSchema, len(next.Collections), len(current))
	}
	for number := range next.Collections {
		collection := &next.Collections[number]
		for index := range collection.Indexes {
			switch definition := &collection.Indexes[index]; {
			case number >= len(current):
				definition.Backfill = ""
			case index >= len(current[number].Indexes):
				definition.Backfill = BackfillRunning
			default:
				definition.Backfill = current[number].Indexes[index].Backfill
			}
		}
		if number < len(current) {
			if err := checkCompatible(current[number], *collection); err != nil {
				return nil, fmt.Errorf("%w: collection %q: %w", ErrInvalidSchema, current[number].Name, err)
			}
		}
	}
	return Compile(next)
}

func checkCompatible(current, next CollectionDefinition) error {
	if next.Name != current.Name {
		return fmt.Errorf("found %q at its position; append new collections at the end", next.Name)
	}
	for index, field := range current.Fields {
		if index >= len(next.Fields) || !reflect.DeepEqual(field, next.Fields[index]) {
			return fmt.Errorf("field %q is changed, moved or removed; append new fields at the end", field.Name)
		}
	}
	for _, field := range next.Fields[len(current.Fields):] {
		if !field.Optional {
			return fmt.Errorf("new field %q is required, expected it to be optional", field.Name)
		}
	}
	for number, index := range current.Indexes {
		if number >= len(next.Indexes) || !reflect.DeepEqual(index, next.Indexes[number]) {
			return fmt.Errorf("index %q is changed, moved or removed; append new indexes at the end", index.Name)
		}
	}
	for _, index := range next.Indexes[len(current.Indexes):] {
		if index.Unique && !slices.ContainsFunc(next.Fields[len(current.Fields):], func(field FieldDefinition) bool { return slices.Contains(index.Fields, field.Name) }) {
			return fmt.Errorf("new index %q is unique but has no new field, so existing documents may violate it", index.Name)
		}
	}
	next.Fields, next.Indexes, next.Write = current.Fields, current.Indexes, current.Write
	if !reflect.DeepEqual(current, next) {
		return errors.New("primary_key, countable, tombstones, embedded and pins cannot change")
	}
	return nil
}

// FinishBackfill returns the schema in which index, which belongs to s, is complete.
func (s *Schema) FinishBackfill(index *Index) (*Schema, error) {
	definition := s.CopyDefinition()
	definition.Collections[index.Collection.Number-systemCollectionCount].Indexes[index.Number-1].Backfill = backfillDone
	return Compile(definition)
}
