package state

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// hasUnknownOperation reports whether signed is malformed under the rules of this block.
func (e *execution) hasUnknownOperation(signed *write.Signed) bool {
	if e.rules < RulesVersion3 && signed.GetVersion() != write.Version {
		return true
	}
	if e.rules < RulesVersion4 && signed.P256Key != nil {
		return true
	}
	if e.rules < RulesVersion4 && slices.ContainsFunc(signed.Operations, func(operation write.Operation) bool { return operation.Kind >= write.SetPosition }) {
		return true
	}
	return e.rules < RulesVersion2 && slices.ContainsFunc(signed.Operations, func(operation write.Operation) bool { return operation.Kind >= write.Update })
}

// addStoredValues replaces each addend in the values of an Increment by its sum with the field of d.
func (e *execution) addStoredValues(d *document, values []schema.Value) *rejection {
	c, storedValues := d.collection, e.getValues(d, &d.current)
	for _, field := range c.Fields {
		if field.BodyIndex < 0 || values[field.Number] == nil {
			continue
		}
		if err := c.CheckAddend(field, values[field.Number]); err != nil {
			return &rejection{write.InvalidDocument, err}
		}
		var stored int64
		if storedValues != nil {
			stored = storedValues[field.Number].Int()
		}
		addend := values[field.Number].Int()
		sum := stored + addend
		if hasOverflowed := sum < stored != (addend < 0); hasOverflowed || sum < field.Min || sum > field.Max {
			return rejectf(write.OutOfRange, "field %q of %q is %d plus %d, expected %d to %d", field.Name, c.Name, stored, addend, field.Min, field.Max)
		}
		values[field.Number] = e.keepScratch(schema.AppendInt(e.scratch[:0], sum))
	}
	return nil
}

// mergeStoredValues completes the values of an Update or an Increment with the fields of d that it neither sets nor removes.
func (e *execution) mergeStoredValues(d *document, operation *write.Operation, values []schema.Value) *rejection {
	c, removed := d.collection, operation.Removed
	if operation.Kind == write.Increment {
		if rejected := e.addStoredValues(d, values); rejected != nil {
			return rejected
		}
	}
	for number := range removed.Numbers() {
		if number >= len(values) || values[number] != nil || !c.Fields[number].Optional {
			return rejectf(write.InvalidDocument, "the update removes field %d of %q, expected an optional field that it does not set", number, c.Name)
		}
		// The client means the field that has taken the name of this placeholder, and that field would keep its value.
		if field := c.Fields[number]; e.rules >= RulesVersion3 && field.IsDropped && field.Name == schema.GetDropMarker(number) {
			return rejectf(write.InvalidDocument, "the update removes dropped field %d of %q, whose name is in use again", number, c.Name)
		}
	}
	for number, stored := range e.getValues(d, &d.current) {
		if values[number] == nil && !removed.Contains(number) && !c.Fields[number].IsDropped {
			values[number] = stored
		}
	}
	return nil
}
