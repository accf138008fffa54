package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// No index bounds the field by which the posts count their comments.
const commentsSchemaJSON = `{"version": 1, "collections": [
	{"name": "posts", "fields": [{"name": "id", "type": "string", "max_bytes": 64}], "primary_key": ["id"],
		"embedded": [{"name": "comment_count", "count": "comments", "by": "post"}]},
	{"name": "comments", "fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "post", "type": "string", "max_bytes": 131072, "references": "posts"}],
		"primary_key": ["id"]}]}`

func TestReferenceAboveTheKeyLimitIsNotCounted(t *testing.T) {
	references := []string{
		"p", strings.Repeat("x", trie.MaxKeyBytes-1), strings.Repeat("x", trie.MaxKeyBytes), strings.Repeat("\x00", trie.MaxKeyBytes/2), strings.Repeat("\x01", 130_000),
	}
	for rules := state.RulesVersion1; rules <= state.CurrentRulesVersion; rules++ {
		f := newFixture(t, schematest.Parse(t, commentsSchemaJSON), state.Options{})
		f.rules = rules
		checkCounts := func(expectedLeafCount uint64) {
			t.Helper()
			if count := f.countLeaves("$counts/posts/comment_count"); count != expectedLeafCount {
				t.Errorf("rules version %d: %d absent posts have a count, expected %d", rules, count, expectedLeafCount)
			}
			f.checkRoot()
			f.checkIndexes()
		}
		for shift := range 2 {
			for index := range references {
				f.expectStatus(write.Applied, "admin", f.newPut("comments", fields{"id": fmt.Sprint(index), "post": references[(index+shift)%len(references)]}))
			}
			checkCounts(2)
		}
		if rules != state.RulesVersion1 {
			definition := f.machine.GetSchema().CopyDefinition()
			for _, embedded := range [][]schema.EmbeddedDefinition{nil, definition.Collections[0].Embedded} {
				definition.Collections[0].Embedded = embedded
				f.expectStatus(write.Applied, "admin", f.newSetSchema(definition))
				f.finishJobs()
			}
			checkCounts(2)
		}
		for index := range references {
			f.expectStatus(write.Applied, "admin", newKeyOperation(write.Delete, "comments", fmt.Sprint(index)))
		}
		checkCounts(0)
	}
}
