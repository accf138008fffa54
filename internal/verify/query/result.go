package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Result is a view of an executed query. It copies nothing until a field is read.
//
// A method of Result, Rows or Row that takes a name panics if the template or the schema does not
// declare it, or if the field has another type than the method returns. Like an index out of range,
// that is a mistake in the program, never in a response.
type Result struct{ executor *Executor }

// Rows is the result of one node for one parent row: a list of rows, or a count and a sum.
type Rows struct {
	executor *Executor
	node     *node
	// parentIndex is -1 if the parent row does not exist.
	parentIndex int
}

// Row is a document, or the proven absence of one.
type Row struct {
	executor *Executor
	node     *node
	// index is -1 if there is not even a primary key.
	index int
}

// Page returns the result of the template's own node.
func (r Result) Page() Rows { return Rows{r.executor, r.executor.plan.getPage(), 0} }

// Sibling returns the result of the sibling with this name.
func (r Result) Sibling(name string) Rows {
	roots := r.executor.plan.roots
	return Rows{r.executor, requireNode(roots[:len(roots)-1], name), 0}
}

func requireNode(nodes []*node, name string) *node {
	n := findNode(nodes, name)
	if n == nil {
		panic(fmt.Sprintf("the template has no join or sibling %q at this level", name))
	}
	return n
}

// CountDocumentBytes returns the total length of the primary keys and bodies of the distinct
// documents in the result.
func (r Result) CountDocumentBytes() int {
	total := 0
	for _, byteCount := range r.countNewDocumentBytes() {
		total += byteCount
	}
	return total
}

// countNewDocumentBytes returns, for each node, the bytes of the documents that it is the first to return.
func (r Result) countNewDocumentBytes() (byteCounts [maxNodeCount]int) {
	e := r.executor
	var isCounted [maxNodeCount]bool
	for _, first := range e.plan.nodes {
		if isCounted[first.number] || first.isExclusion {
			continue
		}
		rowCount := 0
		for _, n := range e.plan.nodes[first.number:] {
			if n.collection == first.collection {
				rowCount += len(e.states[n.number].rows)
			}
		}
		e.table.reset(rowCount)
		for _, n := range e.plan.nodes[first.number:] {
			if n.collection != first.collection || n.isExclusion {
				continue
			}
			isCounted[n.number] = true
			for index := range e.states[n.number].rows {
				if document := &e.states[n.number].rows[index]; document.parts != nil && e.table.insert(document) {
					byteCounts[n.number] += len(document.key) + len(document.getBody())
				}
			}
		}
	}
	return byteCounts
}

func (r Rows) getSpan() span {
	if r.parentIndex < 0 || r.node.operator == aggregateOperator {
		return span{}
	}
	state := &r.executor.states[r.node.number]
	result := state.spans[r.parentIndex]
	if r.node.isSingle && result.start < result.end && state.rows[result.start].parts == nil {
		return span{}
	}
	return result
}

// Len returns the number of rows. A list of primary keys has a row for each key, even an absent one.
func (r Rows) Len() int {
	rows := r.getSpan()
	return int(rows.end - rows.start)
}

// At returns the row at index, or a row that does not exist if there is no such index.
func (r Rows) At(index int) Row {
	if rows := r.getSpan(); index >= 0 && index < int(rows.end-rows.start) {
		return Row{r.executor, r.node, int(rows.start) + index}
	}
	return Row{r.executor, r.node, -1}
}

// All iterates over the rows.
func (r Rows) All() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		rows := r.getSpan()
		for index := rows.start; index < rows.end; index++ {
			if !yield(Row{r.executor, r.node, int(index)}) {
				return
			}
		}
	}
}

// IsTruncated reports whether a node with exclude reached its scan limit before its limit, so that
// further rows may match.
func (r Rows) IsTruncated() bool { return r.getSpan().isTruncated }

func (r Rows) getAggregate() trie.Aggregate {
	if r.node.operator != aggregateOperator {
		panic(fmt.Sprintf("node %q has rows, expected it to have count or sum", r.node.path))
	}
	if r.parentIndex < 0 {
		return trie.Aggregate{}
	}
	return r.executor.states[r.node.number].aggregates[r.parentIndex]
}

// Count returns the number of matching documents of a node with count or sum.
func (r Rows) Count() uint64 { return r.getAggregate().Count }

// Sum returns the result of a node with sum.
func (r Rows) Sum() int64 {
	if !r.node.hasSum {
		panic(fmt.Sprintf("node %q has no sum", r.node.path))
	}
	return r.getAggregate().Sum
}

func (r Row) getRow() *row {
	if r.index < 0 {
		return &row{}
	}
	return &r.executor.states[r.node.number].rows[r.index]
}

// Exists reports whether the document exists.
func (r Row) Exists() bool { return r.getRow().parts != nil }

// Key returns the encoded primary key. It aliases the result.
func (r Row) Key() []byte { return r.getRow().key }

// Body returns the encoded body, or nil if the document does not exist. It aliases the result.
func (r Row) Body() []byte {
	if document := r.getRow(); document.parts != nil {
		return document.getBody()
	}
	return nil
}

// GetJoin returns the result of the join with this name, which is empty if the row does not exist.
func (r Row) GetJoin(name string) Rows {
	return Rows{r.executor, requireNode(r.node.joins, name), r.index}
}

func (r Row) requireField(name string) *schema.Field {
	field, err := r.node.collection.FindStoredField(name)
	if err != nil {
		panic(fmt.Sprintf("collection %q: %v", r.node.collection.Name, err))
	}
	return field
}

// GetValue returns the encoded value of a field, or nil if it is absent. It aliases the result.
func (r Row) GetValue(name string) schema.Value {
	return r.readValue(r.requireField(name))
}

func (r Row) readValue(field *schema.Field) schema.Value {
	if field.IsDropped {
		return nil
	}
	return r.node.collection.ReadValue(field, r.Key(), r.Body())
}

func (r Row) getTypedValue(name string, expected schema.Type) schema.Value {
	field := r.requireField(name)
	if field.Type != expected {
		panic(fmt.Sprintf("collection %q: field %q has type %v, expected %v", r.node.collection.Name, name, field.Type, expected))
	}
	return r.readValue(field)
}

// GetString returns a string field, or "" if it is absent.
func (r Row) GetString(name string) string { return string(r.getTypedValue(name, schema.String)) }

// GetInt returns an int field, or 0 if it is absent.
func (r Row) GetInt(name string) int64 { return r.getTypedValue(name, schema.Int).Int() }

// GetBool returns a bool field, or false if it is absent.
func (r Row) GetBool(name string) bool { return r.getTypedValue(name, schema.Bool).Bool() }

// GetTime returns a timestamp field in UTC, or the zero time if it is absent.
func (r Row) GetTime(name string) time.Time {
	if value := r.getTypedValue(name, schema.Timestamp); value != nil {
		return time.UnixMicro(value.Int()).UTC()
	}
	return time.Time{}
}

// GetStrings returns a copy of a string_array field, or nil if it is absent.
func (r Row) GetStrings(name string) []string {
	elements, _ := schema.StringArray.Decode(r.getTypedValue(name, schema.StringArray)).([]string)
	return elements
}

// GetJSON returns a copy of the stored text of a json field, or nil if it is absent.
func (r Row) GetJSON(name string) json.RawMessage {
	return json.RawMessage(bytes.Clone(r.getTypedValue(name, schema.JSON)))
}

// Fields returns a copy of the present fields, as schema.Type.Decode returns them. For an absent
// document of a list of primary keys, these are the primary key fields.
func (r Row) Fields() map[string]any {
	collection, fields := r.node.collection, map[string]any{}
	for _, field := range collection.VisibleFields {
		if value := collection.ReadValue(field, r.Key(), r.Body()); value != nil {
			fields[field.Name] = field.Type.Decode(value)
		}
	}
	return fields
}
