package state

import (
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// LoadCatalog parses the catalog that snapshot holds.
func LoadCatalog(snapshot *store.Snapshot) (*catalog.Catalog, error) {
	value, found, err := snapshot.Tree(schema.Tree).Get([]byte(schema.TreeKey))
	if err != nil {
		return nil, fmt.Errorf("read the schema: %w", err)
	}
	if !found {
		return nil, fmt.Errorf("the state has no tree %q", schema.Tree)
	}
	return decodeCatalog(value)
}

func decodeCatalog(value trie.Value) (*catalog.Catalog, error) {
	public, err := schema.Parse(value.GetPart(0).Data)
	if err != nil {
		return nil, err
	}
	return catalog.Decode(public, value.GetPart(catalog.StatePart).Data)
}

// prepareSchemaChange returns the catalog that a SetSchema turns nextCatalog into, or the reason to reject it.
func (e *execution) prepareSchemaChange(operation *write.Operation) (*catalog.Catalog, error) {
	if e.rules < RulesVersion4 {
		return prepareChangeWithoutRevision(e.rules, e.nextCatalog, operation)
	}
	parse := schema.ParseProposed
	if e.rules < RulesVersion5 {
		parse = schema.Parse
	}
	proposed, err := parse(operation.Body)
	if err != nil {
		return nil, err
	}
	next, err := e.nextCatalog.Revise(proposed, e.options.ClusterID, e.height)
	if err != nil {
		return nil, err
	}
	if e.rules >= RulesVersion5 {
		if err := e.nextCatalog.CheckNewEmbeddedRecords(next); err != nil {
			return nil, err
		}
	}
	return next, CheckDeletionWork(e.nextCatalog.Declared, next.Declared)
}

// changeSchema applies an admin's SetSchema, which takes effect after the block. It is its write's
// only operation, so nothing rolls it back.
func (e *execution) changeSchema(operation *write.Operation) *rejection {
	if !operation.Condition.Holds(e.nextCatalog.Declared.JSON) {
		return rejectf(write.ConditionFailed, "the condition on the schema does not hold")
	}
	next, err := e.prepareSchemaChange(operation)
	if errors.Is(err, catalog.ErrOutdatedRevision) {
		return &rejection{write.ConditionFailed, err}
	} else if err != nil {
		return &rejection{write.InvalidSchema, err}
	}
	if e.rules >= RulesVersion3 {
		e.recordRemovedOwnerFields(next.Active)
	}
	e.setCatalog(next)
	return nil
}

// recordRemovedOwnerFields has the replicas purge each collection that loses its owner field in next. A running
// deletion may have removed documents from it, and finishAccountDeletion will skip it.
func (e *execution) recordRemovedOwnerFields(next *schema.Schema) {
	for _, c := range e.collections {
		if successor, err := next.FindCollection(c.Name); err == nil && c.OwnerField != nil && successor.OwnerField == nil {
			e.recordTakedown(c)
		}
	}
}

// setCatalog makes next the catalog after the block, and gives the schema job its scan.
func (e *execution) setCatalog(next *catalog.Catalog) {
	if next.IsEqual(e.nextCatalog) {
		return
	}
	if e.nextCatalog = next; next.IsScanNew {
		e.setJob(schemaJob, []byte(schemaJobName), encodeFirstScanState(next))
	}
}

// writeCatalog stores the catalog after the block.
func (e *execution) writeCatalog() {
	e.changeLeaf(schema.Tree, []byte(schema.TreeKey), e.nextCatalog.Encode())
	e.leafChanges[schema.Tree].hasValues = true
}

// getVisibleBody returns the current body of d as a client sees it, which is without the dropped fields.
func (e *execution) getVisibleBody(d *document) []byte {
	c := d.collection
	if len(c.DroppedFields) == 0 || d.current.body == nil || !c.HasDroppedValue(e.getValues(d, &d.current)) {
		return d.current.body
	}
	values := e.valueSlab.clone(d.current.values)
	for _, field := range c.DroppedFields {
		values[field.Number] = nil
	}
	return c.AppendBody(nil, values)
}
