package schema_test

import (
	"math/big"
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

// encoding/json cannot take the address of a map's value. This test fails once the number is kept or refused.
func TestKnownIssueMapValueLosesItsPointerMarshaler(t *testing.T) {
	if value, err := schema.JSON.Encode(map[string]big.Int{"a": *big.NewInt(7)}); err != nil || string(value) != `{"a":{}}` {
		t.Errorf("value is %q with error %v, expected the known issue", value, err)
	}
}
