// Package schematest parses the schemas of tests.
package schematest

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Parse returns the schema of text, and fails t if that is invalid.
func Parse(t testing.TB, text string) *schema.Schema {
	t.Helper()
	parsed, err := schema.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}
