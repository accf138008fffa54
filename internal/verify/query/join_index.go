package query

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// findEmbedded returns the embedded value of the parent row that is the result of n, or nil.
// A row that is itself an embedded record has no embedded values.
func (n *node) findEmbedded(conditions []*condition) *schema.Embedded {
	if n.parent == nil || n.parent.embedded != nil || len(conditions) != 1 || n.hasSum {
		return nil
	}
	for _, embedded := range n.parent.collection.Embedded {
		c := conditions[0]
		if embedded.IsCount == (n.operator == aggregateOperator) && c.op == Equal && c.target == embedded.By && c.field == embedded.Collection.PrimaryKey[0] {
			return embedded
		}
	}
	return nil
}

// needsEmbeddedCount reports whether join, below record, is a count that only an embedded value of record's own entry answers.
func (p planner) needsEmbeddedCount(record *node, join *Node) bool {
	collection, err := p.schema.FindCollection(join.Collection)
	// Planning a condition with a parent operand changes nothing in p.
	if err != nil || !join.Count || len(join.Where) != 1 || join.Where[0].Parent == "" {
		return false
	}
	count := &node{parent: &node{collection: record.collection}, collection: collection, isExclusion: record.isExclusion}
	c, err := p.planCondition(count, join.Where[0])
	p.bypass = true // A count is then embedded only if no index serves it.
	return err == nil && p.planAccess(count, join, []*condition{c}) == nil && count.embedded != nil
}

// planJoinIndex decides which pins each lookup tries, which parts each node requests, and whose
// rows a lookup reuses. A part is requested only if it replaces a read of another tree, so a proof
// never grows by the join index.
func (p planner) planJoinIndex() {
	for _, n := range p.nodes {
		if !p.bypass {
			n.planPins()
			n.planCopies()
			n.planBoundingCount()
		}
	}
	for _, n := range p.nodes {
		n.parts, n.filterParts = collectParts(n.joins, ownOrigin, 0), collectParts(n.excludes, ownOrigin, 0)
		if n.operator == lookupOperator {
			n.parts |= n.filterParts
		}
	}
	for _, n := range p.nodes {
		if n.operator != lookupOperator || n.embedded != nil || n.isExclusion {
			continue
		}
		// The primary tree proves a key once however often it is read, so only rows that came from
		// a pin or from a secondary index can save proof bytes.
		embeddedParts := n.parts & (1<<(1+len(n.collection.Embedded)) - 1)
		for _, rowSource := range p.nodes[:n.number+1] {
			isIndirect := rowSource.hasPins() || rowSource.operator == scanOperator && rowSource.index.Number > 0
			if rowSource.collection == n.collection && isIndirect && !rowSource.isExclusion && rowSource.parts&embeddedParts == embeddedParts {
				n.rowSources = append(n.rowSources, rowSource)
			}
		}
		n.isIndependent = len(n.rowSources) == 0 && !n.hasPins()
	}
}

func (n *node) planPins() {
	if n.parent == nil || n.operator != lookupOperator || n.embedded != nil || n.list != nil {
		return
	}
	field := n.equalities[0].field
	if field == nil || field.References != n.collection {
		return
	}
	n.pins = make([]*schema.Pin, 1+len(n.parent.pins))
	if n.parent.embedded == nil && n.parent.index.CarriesPins {
		n.pins[ownOrigin] = n.parent.collection.FindPin(nil, field)
	}
	for origin, parentPin := range n.parent.pins {
		if parentPin != nil {
			n.pins[origin+1] = parentPin.Collection.FindPin(parentPin, field)
		}
	}
}

func (n *node) planBoundingCount() {
	if n.parent == nil || n.embedded != nil || n.list != nil || n.isExclusion {
		return
	}
	for _, join := range n.parent.joins {
		count := join.embedded
		if count != nil && count.IsCount && slices.ContainsFunc(n.equalities, func(c *condition) bool {
			return c.target == count.By && c.field == count.Collection.PrimaryKey[0]
		}) {
			n.boundingCount = count
			return
		}
	}
}

// usesCompactProof reports whether the reads may be those of a compact proof. Any proof covers them.
func (e *Executor) usesCompactProof() bool {
	_, isProof := e.reader.(*trie.Proof)
	return isProof || e.TierReader != nil
}

// findsNothing reports whether n needs no read for parent, because that is absent or its bounding count is 0.
func (e *Executor) findsNothing(n *node, parent *row) bool {
	return parent.parts == nil || n.hasZeroBoundingCount(parent) && e.usesCompactProof()
}

func (n *node) hasZeroBoundingCount(parent *row) bool {
	return n.boundingCount != nil && parent.origin != noOrigin && len(parent.getPart(int(parent.bodyPart)+n.boundingCount.Part)) == 0
}

func (n *node) getPin(parentOrigin int) *schema.Pin {
	if parentOrigin < len(n.pins) {
		return n.pins[parentOrigin]
	}
	return nil
}

func (n *node) hasPins() bool {
	for _, pin := range n.pins {
		if pin != nil {
			return true
		}
	}
	return false
}

// collectParts returns the parts that children need from a row with this origin whose body is bodyPart.
func collectParts(children []*node, origin, bodyPart int) trie.PartMask {
	parts := trie.PartMask(1) << bodyPart
	for _, child := range children {
		if child.embedded != nil {
			parts |= 1 << (bodyPart + child.embedded.Part)
		} else if pin := child.getPin(origin); pin != nil {
			parts |= collectParts(child.joins, origin+1, pin.Part)
		}
	}
	return parts
}
