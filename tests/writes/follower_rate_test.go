package writes

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A follower requests one page at a time. 10,000 puts a second need 1,500 in each round trip of 150 ms.
func TestKnownIssueFollowerGetsOnePageInARoundTrip(t *testing.T) {
	t.Parallel()
	const putCount, batchLength = 1500, 500
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}]}]}`)})
	var batch []proofjoin.Operation
	for number := range putCount {
		if batch = append(batch, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(number)})); len(batch) == batchLength {
			f.mustWrite(f.admin, batch...)
			batch = nil
		}
	}
	for page, err := range f.session.FollowChanges(t.Context(), proofjoin.ChangeQuery{}) {
		if err != nil || len(page.Changes) >= putCount {
			t.Errorf("the first page has all %d puts or the error %v, expected the known issue", putCount, err)
		}
		break
	}
}
