package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const maxNodeCount = 64

var errAmbiguousExclusion = errors.New("an exclusion with a join needs an equality on each field of the primary key or of a unique index")

// Plan is a template that is resolved against one schema. It is immutable.
type Plan struct {
	// nodes lists all nodes in execution order, which is preorder.
	nodes []*node
	// roots lists the siblings, then the page.
	roots      []*node
	parameters []*parameter
	// joinSteps is nil unless a joinProver can prove the plan.
	joinSteps []*joinStep
	// version1Error is nil if a client of query version 1, which takes the first index that covers a node, makes the same plan.
	version1Error error
	// offsetPlan, unless nil, replaces this plan if the arguments have an offset, which the page's index cannot serve.
	offsetPlan *Plan
}

// operator is the way in which a node reads its index.
type operator uint8

const (
	// lookupOperator reads primary keys, and has a row for each, even if the document is absent or excluded.
	lookupOperator operator = iota
	// scanOperator reads a range, or merges one range for each element of a list.
	scanOperator
	aggregateOperator
)

// node is a planned Node.
type node struct {
	number     int // in Plan.nodes
	name, path string
	parent     *node
	collection *schema.Collection
	operator   operator
	// index is nil only for a count that is embedded and has no index.
	index *schema.Index
	// equalities holds the condition on each leading column of index. list is the one that is In.
	equalities []*condition
	list       *condition
	// implicitColumns are the sort columns of index that have no equality and that the query does not order by.
	implicitColumns []schema.Column
	// bounds holds the range conditions, which are all on the column after the equalities.
	bounds           []*condition
	descending       bool
	limit, scanLimit int
	offset           uint64
	hasSum           bool
	// skippedIndexError tells why the first finished index that covers the node does not serve it. It is nil if that index does.
	skippedIndexError error
	// isSingle means that the result is a row or null. The conditions then match at most one document.
	isSingle bool
	// isExclusion means that the node is one of its parent's excludes, or a join of an exclusion.
	isExclusion bool
	// isListSource means that a condition takes its list from this node's rows.
	isListSource    bool
	joins, excludes []*node

	// The following fields are set by planJoinIndex.

	// embedded, if not nil, holds the node's result in each parent row.
	embedded *schema.Embedded
	// pins holds, for each row.origin of a parent row, the pin that may hold the target, or nil.
	pins []*schema.Pin
	// parts is what the joins need from an entry of index, and filterParts what the excludes need.
	parts, filterParts trie.PartMask
	// rowSources lists the nodes, up to and including this one, whose rows can replace a lookup.
	rowSources []*node
	// isIndependent means that a lookup has no pins and no row sources, and so is no row source either.
	isIndependent bool
	// boundingCount, if not nil, is an embedded count that the parent's rows show, and that counts all rows of this node.
	boundingCount *schema.Embedded
	// frequentTree and tiersTree are those of collection, or empty if a lookup does not read them.
	frequentTree, tiersTree string

	// activityTree is empty unless a merge may read activity sets. allowsWitnesses means that a primary entry has the parts of one of index.
	activityTree    string
	allowsWitnesses bool
}

// planner builds a Plan.
type planner struct {
	*Plan
	file   *strictjson.File
	schema *schema.Schema
	bypass bool
}

// NewPlan parses template and plans it. An error names the line and the field.
func NewPlan(s *schema.Schema, template []byte) (*Plan, error) {
	var definition Template
	file, err := strictjson.Decode(template, MaxTemplateBytes, &definition)
	var plan *Plan
	if err == nil {
		plan, err = buildPlan(s, file, &definition)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	if page := plan.getPage(); page.isSingleRangeScan() && page.index.Kind == trie.Plain {
		definition.Offset = 1                                // The arguments replace it.
		plan.offsetPlan, _ = buildPlan(s, file, &definition) // Without this plan, Bind refuses an offset.
	}
	return plan, nil
}

func buildPlan(s *schema.Schema, file *strictjson.File, definition *Template) (*Plan, error) {
	p := planner{&Plan{}, file, s, definition.BypassJoinIndex}
	if err := p.planTemplate(definition); err != nil {
		return nil, err
	}
	p.planJoinIndex()
	for _, n := range p.roots {
		n.planActivity()
	}
	p.joinSteps = p.planJoinSteps()
	return p.Plan, nil
}

func (p *Plan) getPage() *node { return p.roots[len(p.roots)-1] }

// returnsRows reports whether the order and the type of the rows of n are part of the result.
func (n *node) returnsRows() bool { return n.operator != aggregateOperator && !n.isExclusion }

func findNode(nodes []*node, name string) *node {
	for _, n := range nodes {
		if n.name == name {
			return n
		}
	}
	return nil
}

func (p planner) planTemplate(template *Template) error {
	if template.Version != 0 && template.Version != Version {
		return p.file.Errorf("version", "version is %d, expected %d", template.Version, Version)
	}
	if err := p.planNamedNodes(&p.roots, nil, template.Siblings, "", "siblings"); err != nil {
		return err
	}
	page := &node{}
	err := p.planNode(page, &template.Node, "")
	p.roots = append(p.roots, page)
	return err
}

func (p planner) planNamedNodes(nodes *[]*node, parent *node, definitions []Node, parentPath, key string) error {
	for index := range definitions {
		n, path := &node{name: definitions[index].Name, parent: parent}, strictjson.JoinIndex(parentPath, key, index)
		n.isExclusion = parent != nil && parent.isExclusion
		err := schema.CheckName(n.name)
		if findNode(*nodes, n.name) != nil {
			err = fmt.Errorf("name %q is already in use", n.name)
		}
		if err != nil {
			return p.file.Errorf(path+".name", "%w", err)
		}
		if err := p.planNode(n, &definitions[index], path); err != nil {
			return err
		}
		*nodes = append(*nodes, n)
	}
	return nil
}

// planNode completes n, whose name, parent and isExclusion are set, and plans its descendants.
func (p planner) planNode(n *node, definition *Node, path string) error {
	if len(p.nodes) == maxNodeCount {
		return p.file.Errorf(path, "the query has more than %d nodes", maxNodeCount)
	}
	n.number, n.path = len(p.nodes), cmp.Or(n.name, "page")
	if n.parent != nil {
		n.path = n.parent.path + "." + n.name
	}
	p.nodes = append(p.nodes, n)
	var err error
	if n.collection, err = p.schema.FindCollection(definition.Collection); err != nil {
		return p.file.Errorf(strictjson.JoinPath(path, "collection"), "%w", err)
	}
	conditions := make([]*condition, len(definition.Where))
	for index, where := range definition.Where {
		if conditions[index], err = p.planCondition(n, where); err != nil {
			return p.file.Errorf(strictjson.JoinIndex(path, "where", index), "%w", err)
		}
	}
	if err := p.planAccess(n, definition, conditions); err != nil {
		return p.file.Errorf(path, "%w", err)
	}
	if n.embedded != nil && slices.ContainsFunc(definition.Join, func(join Node) bool { return p.needsEmbeddedCount(n, &join) }) {
		n.embedded = nil
	}
	if n.skippedIndexError != nil && p.version1Error == nil {
		p.version1Error = p.file.Errorf(path, "%w", n.skippedIndexError)
	}
	for index := range definition.Exclude {
		exclusion := &node{name: strictjson.JoinIndex("", "exclude", index), parent: n, isExclusion: true}
		if err := p.planNode(exclusion, &definition.Exclude[index], strictjson.JoinPath(path, exclusion.name)); err != nil {
			return err
		}
		n.excludes = append(n.excludes, exclusion)
	}
	return p.planNamedNodes(&n.joins, n, definition.Join, path, "join")
}

// planAccess chooses the operator, the index and the limits of n.
func (p planner) planAccess(n *node, definition *Node, conditions []*condition) error {
	n.descending, n.offset, n.hasSum = definition.Descending, definition.Offset, definition.Sum != ""
	n.limit, n.scanLimit = cmp.Or(definition.Limit, DefaultLimit), definition.ScanLimit
	if n.isExclusion {
		n.limit = 1
	}
	hasExcludes := len(definition.Exclude) > 0
	hasPaging := len(definition.OrderBy) > 0 || n.descending || definition.Limit != 0 || n.offset != 0
	isAggregate, hasChildren := definition.Count || n.hasSum, hasExcludes || len(definition.Join) > 0
	maxLimit := MaxLimit
	if isSibling := n.parent == nil && n.name != ""; isSibling {
		maxLimit = MaxListLength
	}
	switch {
	case n.limit < 0 || n.limit > maxLimit:
		return fmt.Errorf("limit is %d, expected 1 to %d", n.limit, maxLimit)
	case n.scanLimit < 0 || n.scanLimit > MaxCost || n.scanLimit != 0 && !hasExcludes:
		return fmt.Errorf("scan_limit is %d, expected 1 to %d in a node with exclude", n.scanLimit, MaxCost)
	case isAggregate && (hasPaging || hasChildren || definition.One != nil):
		return errors.New("count and sum take no one, order_by, descending, limit, offset, exclude or join")
	case n.isExclusion && (hasPaging || hasExcludes || isAggregate || definition.One != nil):
		return errors.New("an exclusion and its joins take only name, collection, index, where and join")
	}
	if n.operator = scanOperator; isAggregate {
		n.operator = aggregateOperator
	}
	d, err := newDemand(n, definition, conditions)
	if err != nil {
		return err
	}
	err = n.selectIndex(definition, d)
	// A count that has no index is read from the embedded value even if the join index is bypassed.
	if embedded := n.findEmbedded(conditions); embedded != nil && (!p.bypass || err != nil) && definition.Index == "" && !hasPaging && !hasExcludes {
		n.embedded, err = embedded, nil
	}
	if err != nil {
		return err
	}
	if n.operator == scanOperator && n.index.Number == 0 && len(n.equalities) == len(n.index.Columns) {
		if n.list != nil && (hasPaging || n.scanLimit != 0) {
			return errors.New("a list of primary keys is returned whole and in its own order, so it takes no descending, limit, offset or scan_limit")
		}
		if n.list != nil || !hasExcludes {
			n.operator = lookupOperator
		}
	}
	if n.isExclusion && hasChildren && n.operator == scanOperator && !n.isSingle {
		return errAmbiguousExclusion
	}
	return n.checkOffset(n.offset, hasExcludes)
}

func (n *node) isSingleRangeScan() bool { return n.operator == scanOperator && n.list == nil }

func (n *node) checkOffset(offset uint64, hasExcludes bool) error {
	switch {
	case offset == 0:
		return nil
	case !n.isSingleRangeScan() || hasExcludes:
		return fmt.Errorf("offset is %d, but it applies only to a scan of one range without exclude", offset)
	case n.index.Kind == trie.Plain:
		return fmt.Errorf("offset is %d, which needs a countable index, but %q is not", offset, n.index.Tree)
	}
	return nil
}
