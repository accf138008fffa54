package writes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// A follower requests one page at a time. 10,000 puts a second need 1,500 in each round trip of 150 ms.
func TestFollowerGetsTheChangesOfARoundTripInOnePage(t *testing.T) {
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
		if err != nil || len(page.Changes) < putCount {
			t.Errorf("the first page lacks some of the %d puts or has the error %v, expected all of them", putCount, err)
		}
		break
	}
}

func TestFollowerThatIsBehindDoublesItsPages(t *testing.T) {
	t.Parallel()
	const putCount, batchLength = 8000, 500
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}]}]}`)})
	for start := 0; start < putCount; start += batchLength {
		var batch []proofjoin.Operation
		for number := start; number < start+batchLength; number++ {
			batch = append(batch, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(number)}))
		}
		f.mustWrite(f.admin, batch...)
	}
	// With this timeout, no page counts as slow.
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: time.Hour})
	var lengths []int
	seen := map[any]bool{}
	for page, err := range client.NewSession().FollowChanges(t.Context(), proofjoin.ChangeQuery{Collections: []string{"notes"}}) {
		if err != nil {
			t.Fatal(err)
		}
		for _, change := range page.Changes {
			seen[change.Document["id"]] = true
		}
		if lengths = append(lengths, len(page.Changes)); !page.HasMore {
			break
		}
	}
	if expected := []int{2048, 4096, 1856}; !slices.Equal(lengths, expected) || len(seen) != putCount {
		t.Errorf("the pages have the lengths %v and %d documents, expected %v and %d", lengths, len(seen), expected, putCount)
	}
}
