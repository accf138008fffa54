package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxOperandBytes exceeds the length of each string that an index key can hold.
const maxOperandBytes = trie.MaxKeyBytes / 2

// condition is a planned Condition. Its operand is a list of key components, which has at most one
// element unless op is In. The list comes from parameter, from field of the parent row or of the
// rows of sibling, or else from literals.
type condition struct {
	target *schema.Field
	op     Op
	// nullable is Column.Nullable of target in the node's index.
	nullable  bool
	literals  [][]byte
	parameter *parameter
	field     *schema.Field
	sibling   *node
}

// parameter is a named operand. Each use has the same type.
type parameter struct {
	name        string
	number      int // in Plan.parameters
	elementType schema.Type
	isList      bool
}

func (c *condition) isEquality() bool { return c.op == Equal || c.op == In || c.op == Absent }

func getElementType(field *schema.Field) schema.Type {
	if field.Type == schema.StringArray {
		return schema.String
	}
	return field.Type
}

func (p planner) planCondition(n *node, where Condition) (*condition, error) {
	column, err := n.collection.FindColumn(where.Field)
	if err != nil {
		return nil, err
	}
	c := &condition{target: column.Field, op: cmp.Or(where.Op, Equal)}
	operandCount, testsPresence := 0, c.op == Absent || c.op == Present
	for _, isSet := range []bool{where.Value != nil, where.Parameter != "", where.Parent != "", where.Sibling != ""} {
		if isSet {
			operandCount++
		}
	}
	switch ops := []Op{Equal, In, Greater, GreaterOrEqual, Less, LessOrEqual, Prefix, Absent, Present}; {
	case !slices.Contains(ops, c.op):
		return nil, fmt.Errorf("op is %.64q, expected one of %v", c.op, ops)
	case c.target.Type == schema.JSON,
		c.target.Type == schema.StringArray && c.op != Equal && c.op != In,
		c.target.Type != schema.String && c.op == Prefix:
		return nil, fmt.Errorf("op %q does not apply to field %q of type %v", c.op, where.Field, c.target.Type)
	case (where.Sibling == "") != (where.Select == "") || where.Sibling != "" && c.op != In:
		return nil, errors.New(`"sibling" and "select" go together, with op "in"`)
	case testsPresence && (operandCount != 0 || !c.target.Optional):
		return nil, fmt.Errorf("op %q takes an optional field and no operand", c.op)
	case testsPresence:
	case operandCount != 1:
		return nil, errors.New(`expected exactly one of "value", "parameter", "parent" and "sibling"`)
	case where.Value != nil:
		c.literals, err = encodeLiteral(getElementType(c.target), c.op == In, where.Value)
	case where.Parameter != "":
		c.parameter, err = p.declareParameter(parameter{name: where.Parameter, elementType: getElementType(c.target), isList: c.op == In})
	default:
		err = p.planFieldOperand(n, c, where)
	}
	return c, err
}

func (p planner) declareParameter(declared parameter) (*parameter, error) {
	for _, existing := range p.parameters {
		if existing.name == declared.name && (existing.elementType != declared.elementType || existing.isList != declared.isList) {
			return nil, fmt.Errorf("parameter %q has another type in an earlier condition", declared.name)
		} else if existing.name == declared.name {
			return existing, nil
		}
	}
	if declared.number = len(p.parameters); declared.number == maxParameterCount {
		return nil, fmt.Errorf("the query has more than %d parameters", maxParameterCount)
	}
	p.parameters = append(p.parameters, &declared)
	return &declared, schema.CheckName(declared.name)
}

func (p planner) planFieldOperand(n *node, c *condition, where Condition) (err error) {
	source, expectedType := n.parent, getElementType(c.target)
	if where.Sibling != "" {
		if c.sibling = findNode(p.roots, where.Sibling); c.sibling == nil || c.sibling.operator == aggregateOperator {
			return fmt.Errorf("sibling is %.64q, expected the name of an earlier sibling that has rows", where.Sibling)
		}
		source, c.sibling.isListSource = c.sibling, true
	} else if source == nil {
		return errors.New(`"parent" applies only inside a join or an exclusion`)
	}
	if c.field, err = source.collection.FindField(where.Parent + where.Select); err != nil {
		return err
	}
	switch {
	case getElementType(c.field) != expectedType:
		return fmt.Errorf("field %q has type %v, expected %v", c.field.Name, c.field.Type, expectedType)
	case (c.field.Type == schema.StringArray) != (c.op == In && c.sibling == nil):
		return fmt.Errorf(`field %q has type %v, but a string array is the operand exactly if op is "in" with "parent"`, c.field.Name, c.field.Type)
	}
	return nil
}

// encodeLiteral returns the key components of a scalar or a list.
func encodeLiteral(elementType schema.Type, isList bool, input any) ([][]byte, error) {
	elements := []any{input}
	if isList {
		elements = ListValues(input)
	}
	if len(elements) > MaxListLength {
		return nil, fmt.Errorf("list has %d elements, expected at most %d", len(elements), MaxListLength)
	}
	components := make([][]byte, len(elements))
	for index, element := range elements {
		value, err := elementType.Encode(element)
		switch {
		case err != nil:
			return nil, err
		case value == nil:
			return nil, fmt.Errorf("element %d is null, expected %v", index, elementType)
		case len(value) > maxOperandBytes:
			return nil, fmt.Errorf("value has %d bytes, expected at most %d", len(value), maxOperandBytes)
		}
		components[index] = elementType.AppendComponent(nil, value)
	}
	return components, nil
}
