package query

import "github.com/proofjoin/proofjoin/internal/verify/schema"

// getLimit returns the largest number of rows that a scan reads for one parent row. A list source
// reads one more than its limit, to prove that its list is complete.
func (e *Executor) getLimit(n *node) int {
	switch {
	case n.isSingle:
		return 1
	case n.isListSource:
		return n.limit + 1
	case n == e.plan.getPage():
		return e.pageLimit
	}
	return n.limit
}

// getScanLimit returns the largest number of rows that a scan with excludes examines.
func (e *Executor) getScanLimit(n *node) int {
	if n.scanLimit != 0 {
		return n.scanLimit
	}
	return 10*e.getLimit(n) + 20
}

// getMaxRanges returns the largest number of keys or ranges that n reads for one parent row.
func (e *Executor) getMaxRanges(n *node) int {
	switch c := n.list; {
	case c == nil:
		return 1
	case c.parameter != nil:
		return len(e.parameters[c.parameter.number])
	case c.sibling != nil:
		return e.getMaxRows(c.sibling)
	case c.field != nil && c.field.Type == schema.StringArray:
		return c.field.MaxItems
	default:
		return len(c.literals)
	}
}

func (e *Executor) getMaxRows(n *node) int {
	if n.operator == lookupOperator {
		return e.getMaxRanges(n)
	}
	return e.getLimit(n)
}

// estimateCost returns an upper bound on the seeks and entries that nodes need for one parent row.
// It depends only on the plan and the arguments, and saturates above MaxCost at each level.
func (e *Executor) estimateCost(nodes []*node) int64 {
	var cost int64
	for _, n := range nodes {
		ranges, rows := int64(e.getMaxRanges(n)), int64(e.getMaxRows(n))
		if n.operator != scanOperator {
			cost += ranges + rows*(e.estimateCost(n.excludes)+e.estimateCost(n.joins))
			continue
		}
		rounds, examined := int64(1), rows
		if len(n.excludes) > 0 {
			examined = int64(e.getScanLimit(n))
			for covered := int64(1); covered < examined; covered = covered*batchGrowth + 1 {
				rounds++
			}
		}
		entriesPerRow := int64(1)
		if n.list != nil && n.list.target.Type == schema.StringArray {
			// A merge meets a document once for each of its elements that is in the list.
			entriesPerRow = min(ranges, int64(n.list.target.MaxItems))
		}
		cost += rounds*ranges + examined*(entriesPerRow+e.estimateCost(n.excludes)) + rows*e.estimateCost(n.joins)
	}
	return min(cost, MaxCost*MaxCost)
}

// GetCost returns the worst-case number of seeks and entries of the query that Bind has accepted.
func (e *Executor) GetCost() int { return int(e.cost) }
