package state

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// documentSource returns the document of a collection with a primary key, which it does not retain.
type documentSource func(c *collection, key []byte) *document

// readRuleDocument is the documentSource of execution. It reads nothing once the work is over its limit.
func (e *execution) readRuleDocument(c *collection, key []byte) *document {
	if e.addWorkBytes(readOverheadBytes + len(key)); e.err != nil {
		return &document{}
	}
	d := e.loadDocument(c, key)
	if !d.isRequired {
		d.isRequired = true
		e.addWorkBytes(len(d.primaryValue))
		e.addTicks(readTicks)
	}
	return d
}

// findDocument returns the document of target whose key has one component for each of values, or nil if it is absent.
func (e *execution) findDocument(source documentSource, target *schema.Collection, values ...schema.Value) *document {
	e.scratch = e.scratch[:0]
	for index, value := range values {
		if len(value) > trie.MaxKeyBytes {
			return nil
		}
		e.scratch = target.PrimaryKey[index].Type.AppendComponent(e.scratch, value)
	}
	if d := source(e.getCollection(target), e.scratch); d.current.body != nil {
		return d
	}
	return nil
}

// followPath returns the value at the end of path for a document with values, or nil if a field or a target is absent.
func (e *execution) followPath(source documentSource, path schema.Path, values []schema.Value) schema.Value {
	value := values[path[0].Number]
	for index := 1; index < len(path) && value != nil; index++ {
		target := e.findDocument(source, path[index-1].References, value)
		if target == nil {
			return nil
		}
		value = target.collection.ReadValue(path[index], target.key, target.current.body)
	}
	return value
}

// hasRuleTarget reports whether the document that rule names for values exists.
func (e *execution) hasRuleTarget(source documentSource, rule *schema.LookupRule, values []schema.Value) bool {
	keyValues := make([]schema.Value, 0, 4)
	for _, path := range rule.Key {
		value := e.followPath(source, path, values)
		if value == nil {
			return false
		}
		keyValues = append(keyValues, value)
	}
	return e.findDocument(source, rule.Target, keyValues...) != nil
}

// checkWriteRules checks the valid values that an operation is about to store in d. Patterns and targets that must
// exist apply only to changed fields, so that a document stays editable after a new pattern or the deletion of its
// target. An import has no order and may be of such documents, so only the patterns apply to it.
func (e *execution) checkWriteRules(d *document, kind write.Kind, values []schema.Value) *rejection {
	c := d.collection
	hasChanged := func(field *schema.Field) bool {
		if d.current.body == nil {
			return true
		}
		stored, value := c.ReadValue(field, d.key, d.current.body), values[field.Number]
		return !bytes.Equal(stored, value) || (stored == nil) != (value == nil)
	}
	for _, field := range c.ImmutableFields {
		if kind != write.Import && d.current.body != nil && hasChanged(field) {
			return rejectf(write.ImmutableRuleFailed, "field %q of %q is immutable", field.Name, c.Name)
		}
	}
	for _, pattern := range c.Patterns {
		if value := values[pattern.Field.Number]; hasChanged(pattern.Field) {
			if err := e.checkPattern(pattern, value); e.err != nil {
				return nil
			} else if err != nil {
				return &rejection{write.PatternRuleFailed, err}
			}
		}
	}
	for _, rule := range c.LookupRules {
		switch {
		case kind == write.Import, rule.HasKeyField(func(field *schema.Field) bool { return values[field.Number] == nil }):
		case !rule.MustExist && e.hasRuleTarget(e.readRuleDocument, rule, values):
			return rejectf(write.AbsentRuleFailed, "a rule of %q forbids a document of %q that exists", c.Name, rule.Target.Name)
		case rule.MustExist && rule.HasKeyField(hasChanged) && !e.hasRuleTarget(e.readRuleDocument, rule, values):
			return rejectf(write.ExistsRuleFailed, "a rule of %q requires a document of %q that is absent", c.Name, rule.Target.Name)
		}
	}
	return nil
}

// isDeleter reports whether one of the deleter fields of d names owner. The deletion of an absent document has no
// effect, so it is allowed, and a deleter can repeat its own.
func (e *execution) isDeleter(owner string, d *document) bool {
	return slices.ContainsFunc(d.collection.Deleters, func(path schema.Path) bool {
		return d.current.body == nil || string(e.followPath(e.readRuleDocument, path, e.getValues(d, &d.current))) == owner
	})
}

// prefetchRuleDocuments loads what the rules of the named documents will read, one step of the paths at a time.
func (e *execution) prefetchRuleDocuments() {
	remainingBytes, hasRequested := e.maxWorkBytes, false
	request := func(c *collection, key []byte) *document {
		if remainingBytes -= readOverheadBytes + len(key); remainingBytes < 0 {
			return &document{}
		}
		d := e.requestDocument(c, key)
		hasRequested = hasRequested || !d.isLoaded
		return d
	}
	for range schema.MaxPathLength {
		for _, named := range e.named {
			if named.isLoaded && len(named.collection.LookupRules)+len(named.collection.Deleters) > 0 {
				e.visitRuleDocuments(request, named)
			}
		}
		if !hasRequested {
			return
		}
		hasRequested = false
		e.loadRequested()
	}
}

// visitRuleDocuments passes to source the keys that the rules of an operation read, as far as the loaded documents tell.
func (e *execution) visitRuleDocuments(source documentSource, named namedDocument) {
	c, kind := named.collection, named.operation.Kind
	if kind == write.Delete && named.current.body != nil {
		for _, path := range c.Deleters {
			e.followPath(source, path, e.getValues(named.document, &named.current))
		}
	}
	if kind != write.Put && !kind.IsPartial() {
		return
	}
	values := e.getProposedValues(named)
	if values == nil {
		return
	}
	for _, rule := range c.LookupRules {
		e.hasRuleTarget(source, rule, values)
	}
}
