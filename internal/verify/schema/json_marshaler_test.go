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
