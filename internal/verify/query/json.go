package query

import (
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// truncatedSuffix follows the name of a truncated result, in the key of its flag.
const truncatedSuffix = "_truncated"

// HiddenFieldsKey is the key of a decoded row under which it has each field whose name is that of a join or of a
// join's flag. An absent field is nil there; no stored value decodes to nil. The key is not a valid name, and only
// a row whose node hides a field has it.
const HiddenFieldsKey = "$fields"

// Decode returns a copy of the whole result that encoding/json can print. The key "page" holds
// Rows.Decode of the page, and "siblings", if there are any, that of each sibling by name.
func (r Result) Decode() map[string]any { return r.decode(Row.Decode) }

// DecodeLazily is Decode with each Row left in place of its copy. A document is copied once for
// each row that it is joined to, so Decode can need far more memory than the response.
func (r Result) DecodeLazily() map[string]any { return r.decode(keepRow) }

func keepRow(row Row) any { return row }

func (r Result) decode(decodeRow func(Row) any) map[string]any {
	decoded, siblings := map[string]any{}, map[string]any{}
	r.Page().decodeInto(decoded, "page", decodeRow)
	for _, n := range r.executor.plan.roots[:len(r.executor.plan.roots)-1] {
		Rows{r.executor, n, 0}.decodeInto(siblings, n.name, decodeRow)
		decoded["siblings"] = siblings
	}
	return decoded
}

// MarshalJSON implements json.Marshaler with Decode.
func (r Result) MarshalJSON() ([]byte, error) { return json.Marshal(r.Decode()) }

// Decode returns a copy of the rows: a number for count, an object with "count" and "sum" for sum,
// Row.Decode for a node that matches at most one document, and otherwise a list of Row.Decode.
func (r Rows) Decode() any { return r.decode(Row.Decode) }

func (r Rows) decode(decodeRow func(Row) any) any {
	switch {
	case r.node.hasSum:
		return map[string]any{"count": r.Count(), "sum": r.Sum()}
	case r.node.operator == aggregateOperator:
		return r.Count()
	case r.node.isSingle:
		return decodeRow(r.At(0))
	}
	list := make([]any, 0, r.Len())
	for row := range r.All() {
		list = append(list, decodeRow(row))
	}
	return list
}

func (r Rows) decodeInto(object map[string]any, name string, decodeRow func(Row) any) {
	object[name] = r.decode(decodeRow)
	if r.IsTruncated() {
		object[name+truncatedSuffix] = true
	}
}

// Decode returns nil if the document does not exist. Otherwise it returns a map[string]any of Fields
// and of Rows.Decode of each join. A field that has the name of a join or of its flag is under
// the key "$fields", from which a write takes it.
func (r Row) Decode() any { return r.decode(Row.Decode) }

// DecodeLazily is Decode with each joined Row left in place of its copy.
func (r Row) DecodeLazily() any { return r.decode(keepRow) }

func (r Row) decode(decodeRow func(Row) any) any {
	if !r.Exists() {
		return nil
	}
	object := r.Fields()
	r.node.moveHiddenFields(object)
	for _, n := range r.node.joins {
		Rows{r.executor, n, r.index}.decodeInto(object, n.name, decodeRow)
	}
	return object
}

// moveHiddenFields moves the fields that the joins of n hide to object[HiddenFieldsKey].
func (n *node) moveHiddenFields(object map[string]any) {
	var hidden map[string]any
	for _, field := range n.collection.VisibleFields {
		if !n.hidesField(field) {
			continue
		}
		if hidden == nil {
			hidden = map[string]any{}
			object[HiddenFieldsKey] = hidden
		}
		hidden[field.Name] = object[field.Name]
		delete(object, field.Name)
	}
}

func (n *node) hidesField(field *schema.Field) bool {
	return slices.ContainsFunc(n.joins, func(join *node) bool { return join.hasResultKey(field.Name) })
}

// FindHiddenField returns a field that a join hides anywhere in the query that rows belong to, with its collection, or nil.
func FindHiddenField(rows Rows) (*schema.Collection, *schema.Field) {
	for nodes := slices.Clone(rows.executor.plan.roots); len(nodes) > 0; nodes = append(nodes[1:], nodes[0].joins...) {
		if index := slices.IndexFunc(nodes[0].collection.VisibleFields, nodes[0].hidesField); index >= 0 {
			return nodes[0].collection, nodes[0].collection.VisibleFields[index]
		}
	}
	return nil, nil
}

// hasResultKey reports whether decodeInto can set key for n. Only a node with an exclusion can be truncated.
func (n *node) hasResultKey(key string) bool {
	suffix, hasPrefix := strings.CutPrefix(key, n.name)
	return hasPrefix && (suffix == "" || suffix == truncatedSuffix && len(n.excludes) > 0)
}

// IsAggregate reports whether the node has Count in place of rows.
func (r Rows) IsAggregate() bool { return r.node.operator == aggregateOperator }

// HasSum reports whether the node has Sum.
func (r Rows) HasSum() bool { return r.node.hasSum }

// Collection returns the collection of the row's node.
func (r Row) Collection() *schema.Collection { return r.node.collection }

// JoinNames iterates over the names that GetJoin accepts.
func (r Row) JoinNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, n := range r.node.joins {
			if !yield(n.name) {
				return
			}
		}
	}
}
