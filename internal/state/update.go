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
	if e.rules < RulesVersion4 && slices.ContainsFunc(signed.Operations, func(operation write.Operation) bool { return operation.Kind == write.SetPosition }) {
		return true
	}
	return e.rules < RulesVersion2 && slices.ContainsFunc(signed.Operations, func(operation write.Operation) bool { return operation.Kind >= write.Update })
}

// mergeStoredValues completes the values of an Update with the fields of d that it neither sets nor removes.
func (e *execution) mergeStoredValues(d *document, removed write.FieldSet, values []schema.Value) *rejection {
	c := d.collection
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
