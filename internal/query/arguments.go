package query

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/codec"
)

// Arguments is what varies between the requests of one template.
type Arguments struct {
	// Parameters holds a value for each parameter, in a form that schema.Type.Encode accepts, or a
	// slice of them for In. A nil value matches no document.
	Parameters map[string]any
	// Limit and Offset replace those of the page unless they are 0.
	Limit  int
	Offset uint64
}

// AppendArguments appends the encoding of arguments: the version, the limit, the offset, and for each
// parameter in name order the number of its values and their key components.
func (p *Plan) AppendArguments(destination []byte, arguments Arguments) ([]byte, error) {
	if arguments.Limit < 0 || arguments.Limit > MaxLimit {
		return nil, fmt.Errorf("%w: limit is %d, expected 1 to %d", ErrInvalidQuery, arguments.Limit, MaxLimit)
	}
	destination = binary.AppendUvarint(append(destination, Version), uint64(arguments.Limit))
	destination = binary.AppendUvarint(destination, arguments.Offset)
	for _, parameter := range p.parameters {
		input, found := arguments.Parameters[parameter.name]
		if !found {
			return nil, fmt.Errorf("%w: parameter %q is missing", ErrInvalidQuery, parameter.name)
		}
		components, err := encodeOperand(parameter.elementType, parameter.isList, input)
		if err != nil {
			return nil, fmt.Errorf("%w: parameter %q: %w", ErrInvalidQuery, parameter.name, err)
		}
		destination = binary.AppendUvarint(destination, uint64(len(components)))
		for _, component := range components {
			destination = codec.AppendPrefixed(destination, component)
		}
	}
	if len(arguments.Parameters) > len(p.parameters) {
		for _, name := range slices.Sorted(maps.Keys(arguments.Parameters)) {
			if !slices.ContainsFunc(p.parameters, func(known *parameter) bool { return known.name == name }) {
				return nil, fmt.Errorf("%w: the template has no parameter %.64q", ErrInvalidQuery, name)
			}
		}
	}
	return destination, nil
}

// Bind checks the arguments, the cursor and the cost of a query without reading anything, and
// invalidates the previous Result. Execute and Prove call it.
func (e *Executor) Bind(plan *Plan, arguments, cursor []byte) error {
	e.reset(plan)
	page := plan.getPage()
	err := e.decodeArguments(arguments)
	if err == nil {
		err = page.checkOffset(e.pageOffset, len(page.excludes) > 0)
	}
	if err == nil {
		e.cursor, err = page.decodeCursor(e.store(cursor))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	if e.cost = e.estimateCost(plan.roots); e.cost > MaxCost {
		return fmt.Errorf("%w: %w: the query may need %d seeks and entries, expected at most %d; lower a limit or shorten a list",
			ErrInvalidQuery, ErrCostLimit, e.cost, MaxCost)
	}
	return nil
}

func (e *Executor) decodeArguments(arguments []byte) error {
	reader, page := codec.NewReader(e.store(arguments)), e.plan.getPage()
	if version := reader.ReadUint8(); version != Version {
		reader.Failf("version is %d, expected %d", version, Version)
	}
	e.pageLimit = cmp.Or(reader.ReadCount("limit", MaxLimit), page.limit)
	e.pageOffset = cmp.Or(reader.ReadUvarint(), page.offset)
	for _, parameter := range e.plan.parameters {
		maxCount, components := 1, e.parameters[parameter.number][:0]
		if parameter.isList {
			maxCount = MaxLimit
		}
		for range reader.ReadCount("value count", maxCount) {
			component, rest := parameter.elementType.CutComponent(reader.ReadPrefixed("value", 2*maxOperandBytes+1))
			if len(rest) > 0 || parameter.elementType.DecodeComponent(component) == nil {
				reader.Failf("a value of parameter %q is not a key component of type %v", parameter.name, parameter.elementType)
			}
			components = append(components, component)
		}
		e.parameters[parameter.number] = components
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("arguments: %w", err)
	}
	return nil
}
