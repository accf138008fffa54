package schema_test

import (
	"math/big"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Decoding uses the methods of the pointer, so a value that is written back must too.
func TestJSONValueUsesTheMarshalerOfItsPointer(t *testing.T) {
	for expected, input := range map[string]any{"7": *big.NewInt(7), `{"Balance":7}`: struct{ Balance big.Int }{*big.NewInt(7)}, "": (*big.Int)(nil)} {
		if value, err := schema.JSON.Encode(input); err != nil || string(value) != expected {
			t.Errorf("value is %q with error %v, expected %q", value, err, expected)
		}
	}
}

type balance struct{ Amount big.Int }

// encoding/json cannot take the address of these values, and would write {} for each.
func TestJSONValueWhoseMarshalerWouldBeSkippedIsRefused(t *testing.T) {
	number := *big.NewInt(7)
	for name, input := range map[string]any{
		"map value":       map[string]big.Int{"a": number},
		"text marshaler":  map[string]big.Rat{"a": *big.NewRat(1, 3)},
		"interface":       []any{1, number},
		"interface field": &struct{ Amount any }{number},
		"array in a map":  map[string][1]big.Int{"a": {number}},
		"struct in a map": map[string]balance{"a": {number}},
		"embedded struct": []any{struct{ balance }{balance{number}}},
		"nested map":      struct{ Accounts []map[int]any }{[]map[int]any{{1: map[string]big.Int{"a": number}}}},
	} {
		if value, err := schema.JSON.Encode(input); err == nil || !strings.Contains(err.Error(), "expected a *big.") {
			t.Errorf("%s: value is %q with error %v, expected an error that names the pointer type", name, value, err)
		}
	}
}

func TestJSONValueWhoseMarshalersAreCalledOrOmittedIsAccepted(t *testing.T) {
	type omitted struct {
		Ignored    big.Int `json:"-"`
		Zero       big.Int `json:",omitzero"`
		unexported big.Int
	}
	type cyclic struct{ *cyclic }
	number, cycle := *big.NewInt(7), &cyclic{}
	cycle.cyclic = cycle
	for expected, input := range map[string]any{
		`{"a":7,"b":null}`:   map[string]*big.Int{"a": &number, "b": nil},
		`{"a":[7],"b":null}`: map[string]any{"a": []big.Int{number}, "b": nil},
		`[{"Amount":7}]`:     []any{struct{ *balance }{&balance{number}}},
		`[{}]`:               []any{omitted{Ignored: number, unexported: number}},
		`{}`:                 cycle,
	} {
		if value, err := schema.JSON.Encode(input); err != nil || string(value) != expected {
			t.Errorf("value is %q with error %v, expected %q", value, err, expected)
		}
	}
}
