package query_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestDocumentedExamplesAreValid(t *testing.T) {
	findObjects := func(path string) [][][]byte {
		return regexp.MustCompile("(?s)```json\n(\\{.*?)```").FindAllSubmatch(must(os.ReadFile(path)), -1)
	}
	schemas, templates := findObjects("../../../docs/schema.md"), findObjects("../../../docs/queries.md")
	checkEqual(t, "number of examples", []int{len(schemas), len(templates)}, []int{1, 2})
	if _, err := schema.Parse(schemas[0][1]); err != nil {
		t.Error(err)
	}
	for _, template := range templates {
		if _, err := query.NewPlan(loadCommunitySchema(), template[1]); err != nil {
			t.Error(err)
		}
	}
}
