package schema

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

const maxPeriodSeconds = 366 * 24 * 60 * 60

// compilePeriods needs the fields of collection.
func (c compiler) compilePeriods(collection *Collection, definition *CollectionDefinition, path string) error {
	for _, field := range collection.VisibleFields {
		seconds := definition.Fields[field.Number].PeriodSeconds
		var err error
		switch {
		case seconds == 0:
			continue
		case seconds < 0 || seconds > maxPeriodSeconds:
			err = fmt.Errorf("period_seconds is %d, expected 1 to %d", seconds, maxPeriodSeconds)
		case field.Type != Timestamp || !field.Optional || collection.BlockTimeField == nil:
			// A client knows only the public schema, by which it must be able to omit the field.
			err = errors.New("period_seconds is for an optional timestamp in a collection that has a block_time field")
		}
		if err != nil {
			return c.Errorf(strictjson.JoinIndex(path, "fields", field.Number), "%w", err)
		}
		field.Period, collection.PeriodFields = time.Duration(seconds)*time.Second, append(collection.PeriodFields, field)
	}
	return nil
}

// SetPeriodValues sets each of PeriodFields to the start of the period that holds the value of BlockTimeField, if that is present.
func (c *Collection) SetPeriodValues(values []Value) {
	for _, field := range c.PeriodFields {
		if blockTime := values[c.BlockTimeField.Number]; blockTime != nil {
			period := field.Period.Microseconds()
			offset := (blockTime.Int()%period + period) % period
			values[field.Number] = AppendInt(nil, max(blockTime.Int()-offset, field.Min))
		}
	}
}

// SetImportedPeriodValues is SetPeriodValues for a document that may predate some of PeriodFields, so that each export can be imported. If the body has
// no room for the fields that values lacks, they stay absent, except those of a unique index.
func (c *Collection) SetImportedPeriodValues(values []Value) {
	var omissible []*Field
	for _, field := range c.PeriodFields {
		if values[field.Number] == nil && !c.hasUniqueIndexOn(field) {
			omissible = append(omissible, field)
		}
	}
	if c.SetPeriodValues(values); len(omissible) > 0 && len(c.AppendBody(nil, values)) > MaxBodyBytes {
		for _, field := range omissible {
			values[field.Number] = nil
		}
	}
}

func (c *Collection) hasUniqueIndexOn(field *Field) bool {
	return slices.ContainsFunc(c.Indexes, func(index *Index) bool {
		return index.Unique && slices.ContainsFunc(index.Columns, func(column Column) bool { return column.Field == field })
	})
}
