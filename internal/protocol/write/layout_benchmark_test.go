package write_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// BenchmarkLayoutMatches measures the check that execution makes for each document operation.
func BenchmarkLayoutMatches(b *testing.B) {
	for _, name := range []string{"likes", "posts"} {
		b.Run(name, func(b *testing.B) {
			collection := findCollection(b, socialschema.JSON, name)
			var fields write.FieldSet
			for _, field := range collection.Fields {
				if field != collection.BlockTimeField {
					fields.Add(field.Number)
				}
			}
			layout := write.NewFieldLayout(collection, fields)
			for b.Loop() {
				if !layout.Matches(collection) {
					b.Fatal("the layout does not match its own collection")
				}
			}
		})
	}
}
