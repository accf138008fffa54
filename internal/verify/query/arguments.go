package query

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const maxParameterCount = 256

// The first byte of the arguments is the query version, which tells a replica by which rules the client plans.
const (
	// queryVersion1 takes the order and the result type from the first index that covers a node.
	queryVersion1 = 1
	queryVersion2 = 2
)

// RequiresUpgrade reports whether err, of NewPlan or Bind, refuses a query that the sender of arguments may consider valid.
func RequiresUpgrade(err error, arguments []byte) bool {
	if err == nil || len(arguments) == 0 {
		return false
	}
	return arguments[0] > queryVersion2 || arguments[0] == queryVersion1 && errors.Is(err, ErrAmbiguous)
}

// Arguments is what varies between the requests of one template.
type Arguments struct {
	// Parameters holds a value for each parameter of the template. Of equal names, the last counts.
	Parameters []Parameter
	// Limit and Offset replace those of the page unless they are 0.
	Limit  int
	Offset uint64
}

// Parameter is a named value: a string, a number, a bool or a time.Time, or a slice of them for In.
// A string may spell a value of any type. A nil value matches no document.
type Parameter struct {
	Name  string
	Value any
}

// Append appends the encoding of a. Values are sent as text, so a client needs no schema yet.
func (a Arguments) Append(destination []byte) ([]byte, error) {
	if a.Limit < 0 || a.Limit > MaxLimit {
		return nil, fmt.Errorf("%w: limit is %d, expected 1 to %d", ErrInvalidQuery, a.Limit, MaxLimit)
	}
	destination = binary.AppendUvarint(append(destination, queryVersion2), uint64(a.Limit))
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, a.Offset), uint64(len(a.Parameters)))
	for _, parameter := range a.Parameters {
		if isByteSlice(parameter.Value) {
			return nil, fmt.Errorf("%w: parameter %q has the type %T, expected a string for text or an []int for integers",
				ErrInvalidQuery, parameter.Name, parameter.Value)
		}
		values := ListValues(parameter.Value)
		destination = binary.AppendUvarint(codec.AppendPrefixed(destination, parameter.Name), uint64(len(values)))
		for _, value := range values {
			text, err := formatValue(value)
			if err != nil {
				return nil, fmt.Errorf("%w: parameter %q: %w", ErrInvalidQuery, parameter.Name, err)
			}
			destination = codec.AppendPrefixed(destination, text)
		}
	}
	return destination, nil
}

// isByteSlice reports whether input is a non-nil slice of bytes, which can mean either text or a list of integers.
func isByteSlice(input any) bool {
	value := reflect.Indirect(reflect.ValueOf(input))
	return value.Kind() == reflect.Slice && !value.IsNil() && value.Type().Elem() == reflect.TypeFor[byte]()
}

// ListValues returns the elements of a slice, nothing for nil or a nil pointer, and otherwise input alone.
func ListValues(input any) []any {
	list := reflect.Indirect(reflect.ValueOf(input))
	if !list.IsValid() {
		return nil
	} else if list.Kind() != reflect.Slice {
		return []any{input}
	}
	values := make([]any, list.Len())
	for index := range values {
		values[index] = list.Index(index).Interface()
	}
	return values
}

func formatValue(input any) (string, error) {
	if pointer := reflect.ValueOf(input); pointer.Kind() == reflect.Pointer && !pointer.IsNil() {
		return formatValue(pointer.Elem().Interface())
	}
	if instant, isTime := input.(time.Time); isTime {
		return instant.UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano), nil
	}
	switch value := reflect.ValueOf(input); {
	case value.Kind() == reflect.String:
		return value.String(), nil
	case value.Kind() == reflect.Bool:
		return fmt.Sprint(value.Bool()), nil
	}
	number, err := schema.Int.Encode(input)
	if number == nil || err != nil {
		return "", fmt.Errorf("value is %s, expected a string, an integer, a bool or a time", schema.DescribeInput(input))
	}
	return fmt.Sprint(number.Int()), nil
}

// Bind checks the arguments, the cursor and the cost of a query without reading anything, and
// invalidates the previous Result. Execute and Prove call it.
func (e *Executor) Bind(plan *Plan, arguments, cursor []byte) error {
	e.reset(plan)
	page := plan.getPage()
	err := e.decodeArguments(arguments)
	if err == nil && e.pageOffset > 0 && plan.offsetPlan != nil {
		return e.Bind(plan.offsetPlan, arguments, cursor)
	}
	if err == nil {
		err = page.checkOffset(e.pageOffset, len(page.excludes) > 0)
	}
	if err == nil {
		// A page with an offset returns a position in the countable index, which may have other columns.
		if e.cursor, err = page.decodeCursor(e.store(cursor)); err != nil && plan.offsetPlan != nil {
			if _, err := plan.offsetPlan.getPage().decodeCursor(cursor); err == nil {
				return e.Bind(plan.offsetPlan, arguments, cursor)
			}
		}
	}
	if err == nil && arguments[0] == queryVersion1 && page.hasNullableReading(e.cursor) {
		err = fmt.Errorf("%w: cursor may predate the change that made index %q sparse", ErrAmbiguous, page.index.Tree)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	e.knowsActivitySets = arguments[0] != queryVersion1
	if e.cost = e.estimateCost(plan.roots); e.cost > MaxCost {
		return fmt.Errorf("%w: %w: the query may need %d seeks and entries, expected at most %d; lower a limit or shorten a list",
			ErrInvalidQuery, ErrCostLimit, e.cost, MaxCost)
	}
	return nil
}

// GetPlan returns the plan that the last Bind selected for its arguments.
func (e *Executor) GetPlan() *Plan { return e.plan }

func (e *Executor) decodeArguments(arguments []byte) error {
	reader, page := codec.NewReader(arguments), e.plan.getPage()
	switch version := reader.ReadUint8(); {
	case version == queryVersion1 && e.plan.version1Error != nil:
		return e.plan.version1Error
	case version != queryVersion1 && version != queryVersion2:
		reader.Failf("version is %d, expected %d or %d", version, queryVersion1, queryVersion2)
	}
	e.pageLimit = cmp.Or(reader.ReadCount("limit", MaxLimit), page.limit)
	e.pageOffset = cmp.Or(reader.ReadUvarint(), page.offset)
	var isBound [maxParameterCount]bool
	for range reader.ReadCount("parameter count", maxParameterCount) {
		name := reader.ReadPrefixed("parameter name", maxOperandBytes)
		number := slices.IndexFunc(e.plan.parameters, func(known *parameter) bool { return known.name == string(name) })
		if reader.Err() != nil {
			break
		} else if number < 0 {
			return fmt.Errorf("the template has no parameter %.64q", name)
		}
		if err := e.decodeParameter(e.plan.parameters[number], &reader); err != nil {
			return fmt.Errorf("parameter %q: %w", name, err)
		}
		isBound[number] = true
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("arguments: %w", err)
	}
	if number := slices.Index(isBound[:len(e.plan.parameters)], false); number >= 0 {
		return fmt.Errorf("parameter %q has no value", e.plan.parameters[number].name)
	}
	return nil
}

func (e *Executor) decodeParameter(p *parameter, reader *codec.Reader) error {
	maxCount := 1
	if p.isList {
		maxCount = MaxListLength
	}
	e.parameters[p.number] = e.parameters[p.number][:0]
	for range reader.ReadCount("the number of values", maxCount) {
		value, err := schema.Value(reader.ReadPrefixed("a value", maxOperandBytes)), reader.Err()
		if err == nil && p.elementType != schema.String {
			value, err = p.elementType.Encode(string(value))
		}
		if err != nil {
			return err
		}
		start := len(e.arena)
		e.arena = p.elementType.AppendComponent(e.arena, value)
		e.parameters[p.number] = append(e.parameters[p.number], e.getStored(start))
	}
	return reader.Err()
}
