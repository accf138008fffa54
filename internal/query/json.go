package query

import "encoding/json"

// Decode returns a copy of the whole result that encoding/json can print. The key "page" holds
// Rows.Decode of the page, and "siblings", if there are any, that of each sibling by name.
func (r Result) Decode() map[string]any {
	decoded, siblings := map[string]any{}, map[string]any{}
	r.Page().decodeInto(decoded, "page")
	for _, n := range r.executor.plan.roots[:len(r.executor.plan.roots)-1] {
		Rows{r.executor, n, 0}.decodeInto(siblings, n.name)
		decoded["siblings"] = siblings
	}
	return decoded
}

// MarshalJSON implements json.Marshaler with Decode.
func (r Result) MarshalJSON() ([]byte, error) { return json.Marshal(r.Decode()) }

// Decode returns a copy of the rows: a number for count, an object with "count" and "sum" for sum,
// Row.Decode for a node that matches at most one document, and otherwise a list of Row.Decode.
func (r Rows) Decode() any {
	switch {
	case r.node.hasSum:
		return map[string]any{"count": r.Count(), "sum": r.Sum()}
	case r.node.operator == aggregateOperator:
		return r.Count()
	case r.node.isSingle:
		return r.At(0).Decode()
	}
	list := make([]any, 0, r.Len())
	for row := range r.All() {
		list = append(list, row.Decode())
	}
	return list
}

func (r Rows) decodeInto(object map[string]any, name string) {
	object[name] = r.Decode()
	if r.IsTruncated() {
		object[name+"_truncated"] = true
	}
}

// Decode returns nil if the document does not exist. Otherwise it returns a map[string]any of Fields
// and of Rows.Decode of each join, which replaces a field of the same name.
func (r Row) Decode() any {
	if !r.Exists() {
		return nil
	}
	object := r.Fields()
	for _, n := range r.node.joins {
		Rows{r.executor, n, r.index}.decodeInto(object, n.name)
	}
	return object
}
