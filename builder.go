package proofjoin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Operator compares a field with an operand in Builder.Where.
type Operator = query.Op

// The operators. On a string array, Equal and In test its elements. Absent and Present take nil.
const (
	Equal          = query.Equal
	In             = query.In
	Greater        = query.Greater
	GreaterOrEqual = query.GreaterOrEqual
	Less           = query.Less
	LessOrEqual    = query.LessOrEqual
	Prefix         = query.Prefix
	Absent         = query.Absent
	Present        = query.Present
)

// Parameter is an operand whose value Query.Bind supplies under this name.
type Parameter string

// Parent is an operand whose value is this field of the row to which the builder is joined.
type Parent string

// SiblingField is an operand of In: the values of Field in the rows of the sibling called Name.
type SiblingField struct{ Name, Field string }

// Builder describes the rows of one collection, and what is joined to each. It is immutable: each
// method returns a changed copy. Mistakes surface as ErrInvalidRequest when the query runs.
type Builder struct {
	template query.Template
	// err is the first literal that a template cannot hold.
	err error
}

// From selects the documents of collection.
func From(collection string) Builder {
	return Builder{template: query.Template{Node: query.Node{Collection: collection}}}
}

// Where adds a condition. operand is a Parameter, a Parent, a SiblingField or a literal value.
func (b Builder) Where(field string, operator Operator, operand any) Builder {
	condition := query.Condition{Field: field, Op: operator}
	switch operand := operand.(type) {
	case Parameter:
		condition.Parameter = string(operand)
	case Parent:
		condition.Parent = string(operand)
	case SiblingField:
		condition.Sibling, condition.Select = operand.Name, operand.Field
	default:
		condition.Value = simplifyLiteral(operand)
		b.err = cmp.Or(b.err, checkLiteral(field, condition.Value))
	}
	b.template.Where = append(slices.Clip(b.template.Where), condition)
	return b
}

// simplifyLiteral follows pointers and converts named types to their underlying ones, as a write does, so that no marshaler changes the value.
func simplifyLiteral(literal any) any {
	value := reflect.Indirect(reflect.ValueOf(literal))
	if !value.IsValid() || value.Type() == reflect.TypeFor[json.Number]() {
		return literal
	}
	switch instant, isTime := value.Interface().(time.Time); {
	case value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface:
		return simplifyLiteral(value.Interface())
	case isTime:
		return instant.UTC().Truncate(time.Microsecond)
	case value.Kind() == reflect.String:
		return value.String()
	case value.Kind() == reflect.Bool:
		return value.Bool()
	case value.CanInt():
		return value.Int()
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return value.Float()
	case isListLiteral(value.Type()) && value.Len() > 0:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = simplifyLiteral(value.Index(index).Interface())
		}
		return elements
	case value.Kind() == reflect.Slice && !isListLiteral(value.Type()):
		// encoding/json calls a marshaler with a pointer receiver only on an addressable value.
		pointer := reflect.New(value.Type())
		pointer.Elem().Set(value)
		return pointer.Interface()
	default:
		return literal
	}
}

// isListLiteral holds for slices and arrays, except an array or a byte slice with a marshaler, such as a UUID.
func isListLiteral(literalType reflect.Type) bool {
	isSlice := literalType.Kind() == reflect.Slice
	if literalType.Kind() == reflect.Array || isSlice && literalType.Elem() == reflect.TypeFor[byte]() {
		return !schema.HasMarshaler(reflect.PointerTo(literalType))
	}
	return isSlice
}

// checkLiteral refuses invalid UTF-8, which encoding/json would turn into another string.
func checkLiteral(field string, literal any) error {
	for _, value := range query.ListValues(literal) {
		if text := reflect.Indirect(reflect.ValueOf(value)); text.Kind() == reflect.String && !utf8.ValidString(text.String()) {
			return fmt.Errorf("the operand of field %q is %.64q, expected valid UTF-8", field, value)
		}
	}
	return nil
}

// OrderBy sorts in ascending order by fields or embedded counts. The primary key breaks ties. An index must have that order.
func (b Builder) OrderBy(fields ...string) Builder {
	b.template.OrderBy = slices.Clone(fields)
	return b
}

// Descending reverses the order.
func (b Builder) Descending() Builder {
	b.template.Descending = true
	return b
}

// Limit sets the largest number of rows, for each parent row in a join. The default is 100.
func (b Builder) Limit(limit int) Builder {
	b.template.Limit = limit
	return b
}

// One makes the result a row or null. It needs Equal on each field of the primary key, where it is the default, or of a unique index.
func (b Builder) One() Builder {
	b.template.One = new(true)
	return b
}

// List makes the result a list, whether or not its index is unique. A lookup by a unique index needs One or List.
func (b Builder) List() Builder {
	b.template.One = new(false)
	return b
}

// UseIndex restricts the planner to one index, whose remaining columns then break the ties of OrderBy.
func (b Builder) UseIndex(name string) Builder {
	b.template.Index = name
	return b
}

// Count returns the number of matching documents instead of rows. It needs a countable index.
func (b Builder) Count() Builder {
	b.template.Count = true
	return b
}

// Sum returns the number of matching documents and the sum of field, which an index must sum.
func (b Builder) Sum(field string) Builder {
	b.template.Sum = field
	return b
}

// Join runs joined for each row. Row.GetJoin returns its result by name.
func (b Builder) Join(name string, joined Builder) Builder {
	node := b.adoptNode(name, joined)
	b.template.Join = append(slices.Clip(b.template.Join), node)
	return b
}

// Exclude drops each row for which excluded finds a document, and proves each exclusion. If excluded has
// joins, it only leads to them, and the row is dropped if one of those finds a document.
// In a list of primary keys, an excluded row keeps its index and does not exist.
func (b Builder) Exclude(excluded Builder) Builder {
	node := b.adoptNode("", excluded)
	b.template.Exclude = append(slices.Clip(b.template.Exclude), node)
	return b
}

// ScanLimit sets the largest number of rows that Exclude examines.
func (b Builder) ScanLimit(limit int) Builder {
	b.template.ScanLimit = limit
	return b
}

// Sibling runs sibling once, before the page, in the same proof. Result.Sibling returns its result.
func (b Builder) Sibling(name string, sibling Builder) Builder {
	node := b.adoptNode(name, sibling)
	b.template.Siblings = append(slices.Clip(b.template.Siblings), node)
	return b
}

// adoptNode returns the node of child, and moves its siblings to b: they exist only at the top level.
func (b *Builder) adoptNode(name string, child Builder) query.Node {
	b.template.Siblings = slices.Concat(b.template.Siblings, child.template.Siblings)
	child.template.Name, b.err = name, cmp.Or(b.err, child.err)
	return child.template.Node
}

// Build returns the query whose page is b.
func (b Builder) Build() Query {
	built := newQuery(&b.template)
	built.err = cmp.Or(b.err, built.err)
	return built
}
