package writes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/social"
)

// followUntil returns the first count changes of query, each as its kind, key and text, and the position after them.
func followUntil(ctx context.Context, session *proofjoin.Session, query proofjoin.ChangeQuery, count int) (descriptions []string, position proofjoin.Position, err error) {
	ctx, cancel := context.WithTimeout(ctx, clustertest.ReadyTimeout)
	defer cancel()
	for page, err := range session.FollowChanges(ctx, query) {
		if err != nil {
			return descriptions, position, err
		}
		for _, change := range page.Changes {
			if descriptions = append(descriptions, fmt.Sprint(change.Kind, " ", change.Key["id"], " ", change.Document["text"])); len(descriptions) == count {
				return descriptions, change.Position, nil
			}
		}
	}
	return descriptions, position, errors.New("the stream ended without an error")
}

func putPost(id, text string) proofjoin.Operation {
	return social.PutPost(social.Draft{ID: id, Owner: "ann", Topic: "t", Text: text})
}

func TestChangeStreamIsCompleteAndResumesOnAnotherReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	author := f.createAccount(f.admin, "ann")
	f.mustWrite(author, putPost("old", "before the start"))
	query := proofjoin.ChangeQuery{After: proofjoin.AfterHeight(f.session.Height()), Collections: []string{"posts"}}
	f.mustWrite(author, putPost("a", "first"), putPost("b", "deleted"), social.Like("ann", "a"), putPost("c", "taken down"))
	f.requireRejection("condition_failed", author, putPost("d", "reverted"), putPost("a", "reverted").IfAbsent())
	f.mustWrite(author, proofjoin.Update("posts", proofjoin.Fields{"id": "a", "text": "second"}), proofjoin.Delete("posts", proofjoin.Fields{"id": "b"}))
	f.mustWrite(f.admin, proofjoin.Takedown("posts", proofjoin.Fields{"id": "c"}))

	actual, position, err := followUntil(t.Context(), f.session, query, 2)
	requireNoError(t, err)
	// The only replica of the next client loses its disk, and gets the stream by a state sync or a replay.
	f.Replicas[1].Kill()
	requireNoError(t, os.RemoveAll(checkpoint.GetPaths(f.Replicas[1].Directory).Data))
	clustertest.StartAll(t, f.Cluster)
	members, err := manifest.Load(f.ManifestPath())
	requireNoError(t, err)
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: members.Endpoints[1:2]})
	query.After = position
	time.AfterFunc(time.Second, func() { _, _ = f.session.Write(t.Context(), author, putPost("e", "awaited")) }) // The stream shows a failure.
	rest, _, err := followUntil(t.Context(), client.NewSession(), query, 5)
	requireNoError(t, err)
	expected := []string{"put a second", "put b <nil>", "put c <nil>", "put a second", "delete b <nil>", "takedown c <nil>", "put e awaited"}
	if actual = append(actual, rest...); !slices.Equal(actual, expected) {
		t.Fatalf("changes are %q, expected %q", actual, expected)
	}

	proxy, err := tamper.NewProxy(members.Endpoints[0])
	requireNoError(t, err)
	server := httptest.NewServer(proxy)
	defer server.Close()
	proxy.SetChangeAttack(func(request api.ChangesRequest, upstream tamper.ChangeUpstream) (api.ProofResponse, error) {
		if request.Limit != 1 {
			return api.ProofResponse{}, api.Refusef(api.TooLarge, "limit is %d, expected 1", request.Limit)
		}
		return upstream(request)
	})
	client, _ = clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{server.URL}})
	if actual, _, err = followUntil(t.Context(), client.NewSession(), query, len(rest)); err != nil || !slices.Equal(actual, rest) {
		t.Fatalf("changes are %q with error %v if larger pages are refused, expected %q", actual, err, rest)
	}
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	defer unavailable.Close()
	client, _ = clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{server.URL, unavailable.URL}})
	if actual, _, err = followUntil(t.Context(), client.NewSession(), query, 1); err != nil || !slices.Equal(actual, rest[:1]) {
		t.Fatalf("changes are %q with error %v if only half of the endpoints can refuse larger pages, expected %q", actual, err, rest[:1])
	}
	for name, attack := range tamper.ListChangeAttacks() {
		proxy.SetChangeAttack(attack)
		client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{server.URL}, MaxAttempts: 1, TrustWallClock: true})
		if _, err := client.NewSession().ReadChanges(t.Context(), proofjoin.ChangeQuery{After: proofjoin.AfterHeight(0)}); !errors.Is(err, proofjoin.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, proofjoin.ErrInvalidProof)
		}
	}
}

func TestChangeStreamHasATypedErrorBeyondItsRetention(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "change_stream": {"max_changes": 2}, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}]}]}`)})
	for _, id := range []string{"a", "b", "c"} {
		f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": id}))
	}
	_, err := f.session.ReadChanges(t.Context(), proofjoin.ChangeQuery{After: proofjoin.AfterHeight(0)})
	pruned, isPruned := errors.AsType[*proofjoin.PrunedError](err)
	if !isPruned || !errors.Is(err, proofjoin.ErrNotRetained) {
		t.Fatalf("error is %v, expected a PrunedError", err)
	}
	actual, _, err := followUntil(t.Context(), f.session, proofjoin.ChangeQuery{After: pruned.Start}, 2)
	if expected := []string{"put b <nil>", "put c <nil>"}; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("changes are %q with error %v, expected %q", actual, err, expected)
	}
	f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "d"})) // It prunes another change.
	actual, _, err = followUntil(t.Context(), f.session, proofjoin.ChangeQuery{After: pruned.Oldest, Collections: []string{"notes"}}, 2)
	if expected := []string{"put c <nil>", "put d <nil>"}; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("changes are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestResumedReaderMayNameADroppedCollectionButNoMisspelledOne(t *testing.T) {
	t.Parallel()
	const collectionFormat = `{"name": %q, "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}]}`
	notes := fmt.Sprintf(collectionFormat, "notes")
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, `{"version": 1, "collections": [%s, `+collectionFormat+`]}`, notes, "old")})
	page, err := f.session.ReadChanges(t.Context(), proofjoin.ChangeQuery{})
	requireNoError(t, err)
	// The task that clears these takes several blocks.
	var puts []proofjoin.Operation
	for index := range 1000 {
		puts = append(puts, proofjoin.Put("old", proofjoin.Fields{"id": fmt.Sprint(index)}))
	}
	query := proofjoin.ChangeQuery{After: page.Position, Collections: []string{"notes", "old"}}
	f.mustWrite(f.admin, puts...)
	change, err := f.session.FetchSchemaChange(t.Context())
	requireNoError(t, err)
	f.mustWrite(f.admin, proofjoin.SetSchema(fmt.Appendf(nil, `{"revision": %q, "version": 1, "drop": ["old"], "collections": [%s]}`, change.Revision, notes)))
	for range 2 {
		actual, _, err := followUntil(t.Context(), f.session, query, len(puts)+1)
		if err != nil || actual[len(puts)] != "drop <nil> <nil>" {
			t.Fatalf("found %d changes with error %v, expected the puts and the drop", len(actual), err)
		}
		requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	}
	for _, limit := range []int{1, 0} {
		_, err := f.session.ReadChanges(t.Context(), proofjoin.ChangeQuery{After: proofjoin.AfterHeight(page.Height), Collections: query.Collections, Limit: limit})
		requireNoError(t, err)
	}
	afterDrop := proofjoin.ChangeQuery{After: proofjoin.AfterHeight(f.session.Height()), Collections: query.Collections}
	if _, err := f.session.ReadChanges(t.Context(), afterDrop); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("error for a reader that starts after the drop is %v, expected %v", err, proofjoin.ErrInvalidRequest)
	}
	query.Collections = []string{"notes", "note"}
	if _, err := f.session.ReadChanges(t.Context(), query); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("error for a misspelled collection is %v, expected %v", err, proofjoin.ErrInvalidRequest)
	}
}

func TestTakenDownKeyLeavesTheDiskOnceItIsPruned(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{
		Replicas: 1, SchemaJSON: []byte(`{"version": 1, "change_stream": {"max_changes": 2}, "collections": [
			{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 32}]}]}`),
		Settings: config.Settings{
			CheckpointInterval: config.Duration(300 * time.Millisecond), LogRetention: config.Duration(time.Second), PurgeInterval: config.Duration(time.Second),
		},
	})
	id, paths := rand.Text(), checkpoint.GetPaths(f.Replicas[0].Directory)
	f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": id}))
	f.mustWrite(f.admin, proofjoin.Takedown("notes", proofjoin.Fields{"id": id}))
	// The takedown's own purge finds the key still in the stream.
	clustertest.WaitUntil(t, "the first purge has ended", func() error {
		_, err := os.Stat(paths.Purged)
		return err
	})
	f.waitForFiles(paths.State, id, true)
	f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "a"}), proofjoin.Put("notes", proofjoin.Fields{"id": "b"}))
	f.waitForFiles(f.Replicas[0].Directory, id, false)
}
