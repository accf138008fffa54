package state

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// applyOperation applies one operation. After a rejection, the caller rolls the write back.
func (e *execution) applyOperation(author *author, operation *write.Operation) *rejection {
	switch kind := operation.Kind; {
	case kind.IsAccountOperation():
		return e.applyAccountOperation(author, operation)
	case author.isRecovering:
		return rejectf(write.PermissionDenied, "a recovery key cannot sign %v", kind)
	case kind.IsDocumentOperation():
		return e.applyDocumentOperation(author, operation)
	case kind == write.SetPosition:
		return e.setPosition(author, operation)
	case !author.hasRole():
		return rejectf(write.PermissionDenied, "%v needs the role %q", kind, write.RoleAdmin)
	case kind == write.SetSchema:
		return e.changeSchema(operation)
	}
	return e.changeMembership(operation)
}

func (e *execution) applyDocumentOperation(author *author, operation *write.Operation) *rejection {
	c := e.collectionsByName[operation.Collection]
	if c == nil {
		_, err := e.schema.FindCollection(operation.Collection)
		return &rejection{write.UnknownCollection, err}
	}
	if e.rules >= RulesVersion4 && operation.LacksLayout() {
		return &rejection{write.InvalidDocument, write.ErrMissingLayout}
	}
	if !c.matchesLayout(operation.Layout) {
		return rejectf(write.InvalidDocument, "the operation was encoded by a schema with other field numbers in %q", c.Name)
	}
	values, err := e.splitOperation(c, operation)
	if err != nil {
		return &rejection{write.InvalidDocument, err}
	}
	if e.rules < RulesVersion2 && c.Collection == e.schema.Accounts && values[schema.AccountDeletion] != nil {
		return rejectf(write.InvalidDocument, "rules version %d has no deleted accounts", e.rules)
	}
	d := e.loadDocument(c, operation.Key)
	e.chargeNamedDocument(d)
	if rejected := e.authorizeDocumentOperation(author, operation.Kind, d, values); rejected != nil {
		return rejected
	}
	// A client that predates placeholders sees their values.
	if !operation.Condition.Holds(d.current.body) && !operation.Condition.Holds(e.getVisibleBody(d)) {
		return rejectf(write.ConditionFailed, "the condition on a document of %q does not hold", c.Name)
	}
	switch operation.Kind {
	case write.Put, write.Import, write.Update, write.Increment:
		return e.putDocument(author, d, operation, values)
	case write.Delete:
		e.deleteDocument(d)
	case write.Takedown:
		e.takeDownDocument(d)
	}
	return nil
}

// matchesLayout is Layout.Matches, without its hash for a repeated layout.
func (c *collection) matchesLayout(layout write.Layout) bool {
	if bytes.Equal(layout, c.matchedLayout) {
		return true
	}
	if !layout.Matches(c.Collection) {
		return false
	}
	c.matchedLayout = append(c.matchedLayout[:0], layout...)
	return true
}

func (e *execution) deleteDocument(d *document) {
	if d.collection.Tombstones && d.current.body != nil {
		e.addTombstone(d, false)
	}
	e.setBody(d, nil, nil)
}

// splitOperation returns the fields of the operation's key and, if it has one, of its body.
func (e *execution) splitOperation(c *collection, operation *write.Operation) ([]schema.Value, error) {
	buffer := e.valueSlab.allocate(len(c.Fields))
	if operation.Kind.HasBody() {
		return c.Split(buffer, operation.Key, operation.Body)
	}
	return c.SplitKey(buffer, operation.Key)
}

// authorizeDocumentOperation checks that author may apply an operation with these values to d.
func (e *execution) authorizeDocumentOperation(author *author, kind write.Kind, d *document, values []schema.Value) *rejection {
	c := d.collection
	var isAllowed bool
	switch {
	case kind == write.Check:
		isAllowed = true
	case kind == write.Import:
		isAllowed = author.hasRole()
	case c.Collection == e.schema.Accounts || c.Collection == e.schema.Tombstones:
	case kind == write.Takedown:
		isAllowed = author.hasRole(c.TakedownRoles...)
	default:
		isAllowed = author.ownsDocument(d, values) || author.hasRole(c.WriteRoles...) || kind == write.Delete && e.isDeleter(author.owner, d)
	}
	if !isAllowed {
		return rejectf(write.PermissionDenied, "account %q may not %v this document of %q", author.owner, kind, c.Name)
	}
	return nil
}

// ownsDocument reports whether the owner field names the author, both in d and in values, where present.
func (a *author) ownsDocument(d *document, values []schema.Value) bool {
	field := d.collection.OwnerField
	if field == nil || values[field.Number] != nil && string(values[field.Number]) != a.owner {
		return false
	}
	return d.current.body == nil || string(d.collection.ReadValue(field, d.key, d.current.body)) == a.owner
}

func (e *execution) putDocument(author *author, d *document, operation *write.Operation, values []schema.Value) *rejection {
	c, body := d.collection, operation.Body
	if e.rules >= RulesVersion2 && c.HasDroppedValue(values) {
		return rejectf(write.InvalidDocument, "the document has a value for a dropped field of %q", c.Name)
	}
	var storedValues []schema.Value
	if operation.Kind.IsPartial() {
		storedValues = e.getValues(d, &d.current)
		if rejected := e.mergeStoredValues(d, operation, values); rejected != nil {
			return rejected
		}
	}
	if field := c.BlockTimeField; field != nil && (operation.Kind != write.Import || values[field.Number] == nil) {
		if body = nil; d.current.body != nil {
			values[field.Number] = field.ReadBodyValue(d.current.body)
		} else {
			values[field.Number] = e.keepScratch(schema.AppendInt(e.scratch[:0], e.timestamp))
		}
	}
	if len(c.PeriodFields) > 0 {
		if body = nil; operation.Kind == write.Import && e.rules >= RulesVersion5 {
			c.SetImportedPeriodValues(values)
		} else {
			c.SetPeriodValues(values)
		}
	}
	err := c.CheckChangedValues(values, storedValues)
	if err != nil && e.canOmitPeriodValues(d, operation.Kind) && len(c.AppendBody(nil, values)) > schema.MaxBodyBytes {
		for _, field := range c.PeriodFields {
			values[field.Number] = field.ReadBodyValue(d.current.body)
		}
		err = c.CheckChangedValues(values, storedValues)
	}
	if err != nil {
		return &rejection{write.InvalidDocument, err}
	}
	if operation.Kind.IsPartial() {
		// The arena would keep these bytes, which the write's size does not bound, after a rejection too.
		body = c.AppendBody(nil, values)
	} else if body == nil {
		body = e.keepScratch(c.AppendBody(e.scratch[:0], values))
	}
	if operation.Kind == write.Import && e.rules >= RulesVersion2 {
		if c.Collection == e.schema.Tombstones {
			return e.importTombstone(d, values[schema.TombstoneTakedown].Bool())
		}
		if rejected := e.checkImportedTime(c, values); rejected != nil {
			return rejected
		}
	}
	if c.Collection == e.schema.Accounts {
		return e.importAccount(author, d, body)
	}
	if rejected := e.checkOwnerIsNotDeleted(author, c, values); rejected != nil {
		return rejected
	}
	if d.current.body == nil && e.mayHaveTombstones(c) && e.loadTombstone(d).current.body != nil {
		return rejectf(write.KeyDeleted, "the key was permanently deleted from %q", c.Name)
	}
	if rejected := e.checkWriteRules(d, operation.Kind, values); rejected != nil {
		return rejected
	}
	if rejected := e.chargeQuota(author, d, body); rejected != nil {
		return rejected
	}
	if c.Collection == e.schema.Tombstones {
		for _, source := range e.collections {
			source.mayHaveTombstones = new(true)
		}
	}
	previousBody := d.current.body
	e.setBody(d, body, values)
	return e.claimUniqueValues(d, previousBody)
}

// canOmitPeriodValues reports whether a write may leave the period fields of d as they are if the body has no room for them.
// Only a document that predates such a field lacks it, and no index on that field can become unique meanwhile.
func (e *execution) canOmitPeriodValues(d *document, kind write.Kind) bool {
	return e.rules >= RulesVersion5 && len(d.collection.PeriodFields) > 0 && d.current.body != nil && kind != write.Import
}

// loadTombstone returns the tombstone of the primary key of d, which may be absent.
func (e *execution) loadTombstone(d *document) *document {
	if e.requestTombstone(d); !d.tombstone.isLoaded {
		e.loadDocument(d.tombstone.collection, d.tombstone.key)
	}
	return d.tombstone
}

func (e *execution) requestTombstone(d *document) {
	if d.tombstone != nil {
		return
	}
	e.scratch = write.AppendTombstoneKey(e.scratch[:0], d.collection.Collection, d.key)
	d.tombstone = e.requestDocument(e.getCollection(e.schema.Tombstones), e.scratch)
}

// mayHaveTombstones returns false if c has no tombstone, which spares each new document a lookup.
func (e *execution) mayHaveTombstones(c *collection) bool {
	if c.mayHaveTombstones == nil {
		keys := trie.NewPrefixRange(schema.String.AppendComponent(nil, schema.Value(c.Name)))
		c.mayHaveTombstones = new(e.hasKeyIn(schema.TombstonesName, keys))
	}
	return *c.mayHaveTombstones
}

func (e *execution) addTombstone(d *document, isTakedown bool) {
	e.setTombstone(d.collection, e.loadTombstone(d), isTakedown)
}

// setTombstone stores tombstone, which is that of a key of source.
func (e *execution) setTombstone(source *collection, tombstone *document, isTakedown bool) {
	var values [schema.TombstoneTakedown + 1]schema.Value
	if isTakedown {
		values[schema.TombstoneTakedown] = schema.Value{1}
	}
	e.setBody(tombstone, e.schema.Tombstones.AppendBody(nil, values[:]), nil)
	source.mayHaveTombstones = new(true)
}
