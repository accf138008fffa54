package query_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
)

// naiveEvaluator answers a query by filtering and sorting all decoded documents. It uses no index,
// no key encoding and no join index.
type naiveEvaluator struct {
	*fixture
	parameters fields
	siblings   map[string][]fields
}

// compareValues orders two decoded values of one type, with the absent value first.
func compareValues(a, b any) int {
	switch {
	case a == nil && b == nil:
		return 0
	case a == nil:
		return -1
	case b == nil:
		return 1
	}
	switch a := a.(type) {
	case int64:
		return cmp.Compare(a, b.(int64))
	case time.Time:
		return a.Compare(b.(time.Time))
	case bool:
		return cmp.Compare(encodeJSON(a), encodeJSON(b))
	default:
		return cmp.Compare(a.(string), b.(string))
	}
}

func flattenValue(value any) (values []any) {
	switch value := value.(type) {
	case nil:
	case []any:
		values = value
	case []string:
		for _, element := range value {
			values = append(values, element)
		}
	default:
		values = []any{value}
	}
	return values
}

// getValue returns a field or an embedded count.
func (e naiveEvaluator) getValue(collectionName string, document fields, name string) any {
	collection := must(e.schema.FindCollection(collectionName))
	embedded := must(collection.FindColumn(name)).Count
	if embedded == nil {
		return document[name]
	}
	var count int64
	for _, source := range e.documents[embedded.Source.Name] {
		if source.fields[embedded.By.Name] == document[collection.PrimaryKey[0].Name] {
			count++
		}
	}
	return count
}

func (e naiveEvaluator) getOperands(condition query.Condition, parent fields) (operands []any) {
	for _, row := range e.siblings[condition.Sibling] {
		operands = append(operands, flattenValue(row[condition.Select])...)
	}
	return slices.Concat(operands, flattenValue(condition.Value), flattenValue(e.parameters[condition.Parameter]), flattenValue(parent[condition.Parent]))
}

func satisfiesCondition(op query.Op, value any, operands []any) bool {
	if op == query.Absent || op == query.Present {
		return (value == nil) == (op == query.Absent)
	}
	for _, element := range flattenValue(value) {
		for _, operand := range operands {
			if op == query.Prefix {
				return strings.HasPrefix(element.(string), operand.(string))
			}
			accepted := map[int][]query.Op{
				-1: {query.Less, query.LessOrEqual}, 1: {query.Greater, query.GreaterOrEqual},
				0: {query.Equal, query.In, query.LessOrEqual, query.GreaterOrEqual},
			}
			if slices.Contains(accepted[compareValues(element, operand)], op) {
				return true
			}
		}
	}
	return false
}

// findMatches returns all documents that satisfy where, in the order of n.
func (e naiveEvaluator) findMatches(n *querytest.Node, where []query.Condition, parent fields) (matches []fields) {
	for _, d := range e.documents[n.Collection] {
		if !slices.ContainsFunc(where, func(c query.Condition) bool {
			return !satisfiesCondition(c.Op, e.getValue(n.Collection, d.fields, c.Field), e.getOperands(c, parent))
		}) {
			matches = append(matches, d.fields)
		}
	}
	slices.SortFunc(matches, func(a, b fields) (order int) {
		for index := 0; order == 0 && index < len(n.Order); index++ {
			order = compareValues(e.getValue(n.Collection, a, n.Order[index]), e.getValue(n.Collection, b, n.Order[index]))
		}
		return order
	})
	if n.Descending {
		slices.Reverse(matches)
	}
	return matches
}

func (e naiveEvaluator) findsDocument(exclusions []*querytest.Node, parent fields) bool {
	return slices.ContainsFunc(exclusions, func(n *querytest.Node) bool {
		return slices.ContainsFunc(e.findMatches(n, n.Where, parent), func(row fields) bool { return n.Joins == nil || e.findsDocument(n.Joins, row) })
	})
}

// listRows returns the rows of n, with nil for an absent or excluded document of a key list.
func (e naiveEvaluator) listRows(n *querytest.Node, parent fields) (rows []fields, isTruncated bool) {
	if n.IsKeyList {
		where := slices.Clone(n.Where)
		listIndex := slices.IndexFunc(where, func(c query.Condition) bool { return c.Op == query.In })
		if slices.ContainsFunc(where, func(c query.Condition) bool { return len(e.getOperands(c, parent)) == 0 }) {
			return nil, false
		}
		for _, operand := range e.getOperands(n.Where[listIndex], parent) {
			where[listIndex] = query.Condition{Field: where[listIndex].Field, Op: query.Equal, Value: operand}
			matches := slices.DeleteFunc(e.findMatches(n, where, parent), func(row fields) bool { return e.findsDocument(n.Excludes, row) })
			rows = append(rows, append(matches, nil)[0])
		}
		return rows, false
	}
	matches := e.findMatches(n, n.Where, parent)
	matches = matches[min(int(n.Offset), len(matches)):]
	limit := cmp.Or(n.Limit, query.DefaultLimit)
	if scanLimit := cmp.Or(n.ScanLimit, 10*limit+20); len(n.Excludes) > 0 && len(matches) >= scanLimit {
		matches, isTruncated = matches[:scanLimit], !n.IsSingle
	}
	matches = slices.DeleteFunc(matches, func(row fields) bool { return e.findsDocument(n.Excludes, row) })
	return matches[:min(limit, len(matches))], isTruncated && len(matches) < limit
}

// evaluateInto sets object[name] to what Rows.Decode should return.
func (e naiveEvaluator) evaluateInto(object fields, name string, n *querytest.Node, parent fields) {
	if n.Count || n.Sum != "" {
		matches, sum := e.findMatches(n, n.Where, parent), int64(0)
		if object[name] = uint64(len(matches)); n.Sum != "" {
			for _, match := range matches {
				sum += match[n.Sum].(int64)
			}
			object[name] = fields{"count": object[name], "sum": sum}
		}
		return
	}
	rows, isTruncated := e.listRows(n, parent)
	list := []any{}
	for _, row := range rows {
		list = append(list, e.joinRow(n, row))
	}
	if object[name] = list; n.IsSingle {
		object[name] = append(list, nil)[0]
	}
	if isTruncated {
		object[name+"_truncated"] = true
	}
}

func (e naiveEvaluator) joinRow(n *querytest.Node, row fields) any {
	if row == nil {
		return nil
	}
	joined := maps.Clone(row)
	for _, join := range n.Joins {
		if len(join.Excludes) > 0 {
			delete(joined, join.Name+"_truncated")
		}
	}
	for _, join := range n.Joins {
		e.evaluateInto(joined, join.Name, join, row)
	}
	return joined
}

// evaluate returns what Result.Decode should return.
func (e naiveEvaluator) evaluate(siblings []*querytest.Node, page *querytest.Node) fields {
	answer, siblingAnswers := fields{}, fields{}
	for _, sibling := range siblings {
		e.siblings[sibling.Name], _ = e.listRows(sibling, nil)
		e.evaluateInto(siblingAnswers, sibling.Name, sibling, nil)
		answer["siblings"] = siblingAnswers
	}
	e.evaluateInto(answer, "page", page, nil)
	return answer
}
