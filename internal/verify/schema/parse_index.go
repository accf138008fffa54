package schema

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// maxSummand bounds a summed field, so that the sum of fewer than 2^32 documents is exact.
	maxSummand int64 = 1 << 31
	// MaxPinLimit is the largest pin_limit.
	MaxPinLimit = 256
)

func (c compiler) compileEmbedded(collection *Collection, definition *CollectionDefinition, path string) error {
	for index, embeddedDefinition := range definition.Embedded {
		embedded, err := c.newEmbedded(collection, embeddedDefinition)
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "embedded", index), "%w", err)
		}
		collection.Embedded = append(collection.Embedded, embedded)
		embedded.Source.EmbeddedIn = append(embedded.Source.EmbeddedIn, embedded)
	}
	return nil
}

func (c compiler) newEmbedded(collection *Collection, definition EmbeddedDefinition) (*Embedded, error) {
	embedded := &Embedded{Name: definition.Name, Collection: collection, IsCount: definition.Count != "", Part: 1 + len(collection.Embedded)}
	if embedded.IsCount == (definition.Record != "") || embedded.IsCount != (definition.By != "") {
		return nil, errors.New(`expected either "count" and "by", or "record"`)
	}
	var err error
	if embedded.Source, err = c.FindCollection(definition.Count + definition.Record); err != nil {
		return nil, err
	}
	if embedded.IsCount {
		embedded.Field = &Field{Name: definition.Name, Type: Int, Number: -1, BodyIndex: -1, Max: math.MaxInt64}
		if embedded.By, err = embedded.Source.FindField(definition.By); err != nil {
			return nil, err
		}
	} else if embedded.By = embedded.Source.PrimaryKey[0]; len(embedded.Source.PrimaryKey) > 1 {
		return nil, fmt.Errorf("expected the primary key of %q to be one field", embedded.Source.Name)
	}
	switch {
	case embedded.By.References != collection:
		return nil, fmt.Errorf("expected field %q of %q to reference %q", embedded.By.Name, embedded.Source.Name, collection.Name)
	case embedded.Part == trie.MaxPartCount:
		return nil, fmt.Errorf("found more than %d embedded values", trie.MaxPartCount-1)
	case slices.ContainsFunc(collection.Embedded, func(other *Embedded) bool { return other.Name == embedded.Name }):
		return nil, fmt.Errorf("name %q is already in use", embedded.Name)
	}
	return embedded, checkNewName(definition.Name, collection.FindStoredField)
}

func (c compiler) compileIndexes(collection *Collection, definition *CollectionDefinition, path string) error {
	if len(definition.Indexes) > maxIndexCount {
		return c.Errorf(path+".indexes", "found %d indexes, expected at most %d", len(definition.Indexes), maxIndexCount)
	}
	primary := IndexDefinition{Name: PrimaryIndexName, Fields: definition.PrimaryKey, Countable: definition.Countable}
	for number, indexDefinition := range append([]IndexDefinition{primary}, definition.Indexes...) {
		index, err := newIndex(collection, indexDefinition)
		if err != nil && number == 0 {
			return c.Errorf(path+".primary_key", "%w", err)
		} else if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "indexes", number-1), "%w", err)
		}
		collection.Indexes = append(collection.Indexes, index)
	}
	for _, embedded := range collection.EmbeddedIn {
		for _, index := range collection.Indexes {
			isCountIndex := embedded.IsCount && index.Kind != trie.Plain && !index.isAdded && index.Columns[0] == Column{Field: embedded.By} &&
				!slices.ContainsFunc(index.Columns[1:], func(column Column) bool { return column.Count != nil || column.OmitsDocuments() })
			if isCountIndex && embedded.CountIndex == nil {
				embedded.CountIndex = index
			}
		}
	}
	return nil
}

// OmitsDocuments reports whether a document may have no component, or several, in this column.
func (c Column) OmitsDocuments() bool {
	return c.Field.Type == StringArray || c.Field.Optional && !c.Nullable
}

func newIndex(collection *Collection, definition IndexDefinition) (*Index, error) {
	index := &Index{
		Name: definition.Name, Collection: collection, Number: len(collection.Indexes), Tree: collection.Name,
		DeclaredCount: len(definition.Fields), Unique: definition.Unique, Sparse: definition.Sparse, HasActivitySets: definition.ActivitySets,
		Backfilling: definition.Backfill == BackfillRunning, isAdded: definition.Backfill != "", PartCount: 1 + len(collection.Embedded),
	}
	if index.Number > 0 {
		index.Tree += "/" + index.Name
	}
	if index.isAdded && !index.Backfilling && definition.Backfill != backfillDone {
		return nil, fmt.Errorf("backfill is %.64q, expected %q or %q", definition.Backfill, BackfillRunning, backfillDone)
	}
	if len(definition.Fields) == 0 {
		return nil, errors.New(`expected at least one name in "fields"`)
	}
	for _, name := range definition.Fields {
		if err := index.addColumn(name); err != nil {
			return nil, err
		}
	}
	index.Columns = appendKeyColumns(index.Columns, collection)
	if definition.Countable {
		index.Kind = trie.Counted
	}
	if definition.Sum != "" {
		field, err := collection.FindField(definition.Sum)
		if err != nil {
			return nil, err
		}
		if field.Type != Int || field.Optional || field.Min < -maxSummand || field.Max > maxSummand {
			return nil, fmt.Errorf("expected summed field %q to be a required int with min >= %d and max <= %d", field.Name, -maxSummand, maxSummand)
		}
		index.Kind, index.Sum, index.Columns = trie.Summed, field, append(index.Columns, Column{Field: field})
	}
	return index, cmp.Or(checkNewName(index.Name, collection.FindIndex), checkKeyLength(index.Columns), index.setExpiry(definition.ExpireAfterSeconds))
}

func (i *Index) addColumn(name string) error {
	column, err := i.Collection.FindColumn(name)
	if err != nil {
		return err
	}
	isArray := column.Field.Type == StringArray
	column.Nullable = column.Field.Optional && !i.Sparse && !isArray
	switch {
	case column.Field.Type == JSON:
		return fmt.Errorf("field %q has type json, which cannot be indexed", name)
	case slices.Contains(i.Columns, column):
		return fmt.Errorf("field %q is repeated", name)
	case isArray && slices.ContainsFunc(i.Columns, func(other Column) bool { return other.Field.Type == StringArray }):
		return fmt.Errorf("field %q is the second array of the index", name)
	case i.Unique && column.Nullable:
		return fmt.Errorf("field %q is optional, so a unique index on it must be sparse", name)
	case i.Unique && column.Count != nil:
		return fmt.Errorf("embedded count %q cannot be part of a unique index", name)
	}
	i.Columns = append(i.Columns, column)
	return nil
}

// appendKeyColumns appends the primary key fields that columns lacks.
func appendKeyColumns(columns []Column, collection *Collection) []Column {
	for _, field := range collection.PrimaryKey {
		if !slices.Contains(columns, Column{Field: field}) {
			columns = append(columns, Column{Field: field})
		}
	}
	return columns
}

func checkKeyLength(columns []Column) error {
	length := 0
	for _, column := range columns {
		// Each byte of a string may be escaped.
		length += cmp.Or(column.Field.Type.getWidth(), 2*column.Field.MaxBytes+1)
		if column.Nullable {
			length++
		}
		if length > trie.MaxKeyBytes {
			return fmt.Errorf("a key can have %d bytes up to field %q, expected at most %d; set a lower max_bytes on its strings, which count twice",
				length, column.Field.Name, trie.MaxKeyBytes)
		}
	}
	return nil
}

func (c compiler) compilePins(collection *Collection, definition *CollectionDefinition, path string) error {
	if definition.Pins == nil {
		return nil
	}
	path += ".pins"
	order, err := collection.FindField(definition.Pins.OrderBy)
	if err == nil && !order.isRequiredScalar() {
		err = fmt.Errorf("field %q is optional, JSON or an array", order.Name)
	}
	if err != nil {
		return c.Errorf(path+".order_by", "%w", err)
	}
	if len(definition.Pins.Paths) == 0 || len(definition.Pins.Indexes) == 0 {
		return c.Errorf(path, "expected at least one path and one index")
	}
	collection.PinOrder = order
	partCount := 1 + len(collection.Embedded)
	for number, pinDefinition := range definition.Pins.Paths {
		pin, err := newPin(collection, pinDefinition)
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "paths", number), "%w", err)
		}
		pin.Part = partCount
		if partCount += 1 + len(pin.Target.Embedded); partCount > trie.MaxPartCount {
			return c.Errorf(strictjson.JoinIndex(path, "paths", number), "an entry has %d parts with this path, expected at most %d", partCount, trie.MaxPartCount)
		}
		collection.Pins, pin.Target.PinnedBy = append(collection.Pins, pin), append(pin.Target.PinnedBy, pin)
	}
	for number, name := range definition.Pins.Indexes {
		index, err := collection.FindIndex(name)
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "indexes", number), "%w", err)
		}
		index.CarriesPins, index.PartCount = true, partCount
		if collection.PinIndex == nil && !slices.ContainsFunc(index.Columns, Column.OmitsDocuments) || index.Number == 0 {
			collection.PinIndex = index
		}
	}
	if collection.PinIndex == nil {
		return c.Errorf(path+".indexes", "expected at least one index that is neither sparse nor on an array")
	}
	return nil
}

func newPin(collection *Collection, definition PinDefinition) (*Pin, error) {
	pin := &Pin{Path: definition.Path, Collection: collection, Limit: definition.PinLimit, number: len(collection.Pins)}
	source, fieldName := collection, definition.Path
	var err error
	if dot := strings.LastIndexByte(definition.Path, '.'); dot >= 0 {
		if pin.Parent, err = findByName("earlier path", definition.Path[:dot], collection.Pins, func(p *Pin) string { return p.Path }); err != nil {
			return nil, err
		}
		source, fieldName = pin.Parent.Target, definition.Path[dot+1:]
	}
	if pin.Field, err = source.FindField(fieldName); err != nil {
		return nil, err
	}
	switch pin.Target = pin.Field.References; {
	case pin.Target == nil:
		return nil, fmt.Errorf("field %q of %q is not a reference", fieldName, source.Name)
	case collection.FindPin(pin.Parent, pin.Field) != nil:
		return nil, fmt.Errorf("path %q is repeated", pin.Path)
	case pin.Limit < 1 || pin.Limit > MaxPinLimit:
		return nil, fmt.Errorf("pin_limit is %d, expected 1 to %d", pin.Limit, MaxPinLimit)
	}
	first := Column{Field: pin.Field}
	if pin.Parent != nil {
		// A copy, because the field belongs to another document even if the collection is the same.
		first.Field = new(*pin.Field)
	}
	pin.reverseColumns = []Column{first}
	if first.Field != collection.PinOrder {
		pin.reverseColumns = append(pin.reverseColumns, Column{Field: collection.PinOrder})
	}
	pin.reverseColumns = appendKeyColumns(pin.reverseColumns, collection)
	pin.ReverseTree = pin.GetOwnReverseTree()
	for _, index := range collection.Indexes {
		if pin.ReverseIndex == nil && !index.isAdded && slices.Equal(index.Columns, pin.reverseColumns) {
			pin.ReverseIndex, pin.ReverseTree = index, index.Tree
		}
	}
	return pin, checkKeyLength(pin.reverseColumns)
}
