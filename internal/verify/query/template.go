// Package query plans and executes queries. The server runs the Executor on a snapshot, which
// records what is read and proves it. The client runs the same Executor on that proof, so it derives
// every key from proven data, and any omission makes a read fail. The package does no I/O.
//
// A query is a JSON template, binary arguments and a cursor. docs/spec/query.md specifies them.
package query

import "errors"

var (
	// ErrInvalidQuery is wrapped by each error about a template, its arguments or a cursor.
	ErrInvalidQuery = errors.New("invalid query")
	// ErrCostLimit is wrapped, with ErrInvalidQuery, if a query may read too many entries.
	ErrCostLimit = errors.New("cost limit exceeded")
	// ErrAmbiguous is wrapped, with ErrInvalidQuery, if the choice of an index would decide the order, the result type or
	// the meaning of the cursor. A client of query version 1 considers such a query valid.
	ErrAmbiguous = errors.New("ambiguous")
)

const (
	// Version is the version of templates and cursors.
	Version = 1
	// MaxTemplateBytes is the size of the largest template.
	MaxTemplateBytes = 64 << 10
	// DefaultLimit is the limit of a node that states none.
	DefaultLimit = 100
	// MaxLimit is the largest limit of the page and of a join.
	MaxLimit = 1000
	// MaxListLength is the length of the longest list of an "in", and the largest limit of a sibling.
	MaxListLength = 10_000
	// MaxCost is the largest number of seeks and entries that a query may need in the worst case.
	MaxCost = 50_000
)

// Template is the JSON form of a query. Its Node is the page, to which a cursor applies.
type Template struct {
	// Version may be omitted.
	Version int `json:"version,omitempty"`
	Node
	// Siblings are further top-level nodes. They run in order, before the page.
	Siblings []Node `json:"siblings,omitempty"`
	// BypassJoinIndex proves each join from the target's own tree. The answer is the same.
	BypassJoinIndex bool `json:"bypass_join_index,omitempty"`
}

// Node reads one collection through one index. A nested node runs for each row of its parent.
type Node struct {
	// Name identifies a join or a sibling in the result.
	Name       string `json:"name,omitempty"`
	Collection string `json:"collection"`
	// Index restricts the planner to one index, whose remaining columns then break the ties of OrderBy.
	Index string      `json:"index,omitempty"`
	Where []Condition `json:"where,omitempty"`
	// One states whether the result is a row or null, which needs a unique index, or a list. If it is nil, the result is a
	// row by primary key, an error by a unique index, and otherwise a list.
	One *bool `json:"one,omitempty"`
	// OrderBy names fields and embedded counts. The primary key breaks ties.
	OrderBy    []string `json:"order_by,omitempty"`
	Descending bool     `json:"descending,omitempty"`
	// Limit is the largest number of rows for each parent row. 0 means DefaultLimit.
	Limit int `json:"limit,omitempty"`
	// Offset skips rows, in a countable index. It does not apply after a cursor.
	Offset uint64 `json:"offset,omitempty"`
	// Count makes the result the number of matching documents. Sum adds the sum of that field.
	Count bool   `json:"count,omitempty"`
	Sum   string `json:"sum,omitempty"`
	// Exclude drops each row for which one of these nodes finds a document. One that has joins
	// only leads to them, and finds a document if one of them does.
	Exclude []Node `json:"exclude,omitempty"`
	// ScanLimit is the largest number of rows that Exclude examines. 0 means 10*Limit+20.
	ScanLimit int    `json:"scan_limit,omitempty"`
	Join      []Node `json:"join,omitempty"`
}

// Op is the operator of a Condition.
type Op string

// The operators. On a string array, Equal and In test its elements.
const (
	Equal          Op = "eq"
	In             Op = "in"
	Greater        Op = "gt"
	GreaterOrEqual Op = "ge"
	Less           Op = "lt"
	LessOrEqual    Op = "le"
	Prefix         Op = "prefix"
	Absent         Op = "absent"
	Present        Op = "present"
)

// Condition compares a field with one operand: Value, Parameter, Parent or Sibling. Absent and
// Present take none. An operand that has no value matches no document.
type Condition struct {
	Field string `json:"field"`
	// Op is Equal if omitted.
	Op Op `json:"op,omitempty"`
	// Value is a literal, or a list of literals for In.
	Value any `json:"value,omitempty"`
	// Parameter names an element of Arguments.Parameters.
	Parameter string `json:"parameter,omitempty"`
	// Parent names a field of the parent row, which is a string array for In.
	Parent string `json:"parent,omitempty"`
	// Sibling names an earlier sibling, whose rows' values of the field Select are the list of In.
	Sibling string `json:"sibling,omitempty"`
	Select  string `json:"select,omitempty"`
}
