package writes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
)

// writeFeedData writes postCount posts of 20 users in the topic "t", of which most quote another and have likes.
func (f *fixture) writeFeedData(postCount int) {
	var operations []proofjoin.Operation
	for number := range postCount {
		id, owner := fmt.Sprintf("p%05d", number), fmt.Sprint("u", number%20)
		post := proofjoin.Fields{"id": id, "owner": owner, "topic": "t", "text": id}
		if number%3 > 0 {
			post["quote"] = fmt.Sprintf("p%05d", number*7%postCount)
		}
		if operations = append(operations, proofjoin.Put("posts", post), social.Like(owner, fmt.Sprintf("p%05d", postCount-1-number%70))); number < 20 {
			operations = append(operations, proofjoin.Put("profiles", proofjoin.Fields{"id": owner, "owner": owner, "name": "name", "bio": "secret biography"}))
		}
	}
	for batch := range slices.Chunk(operations, 1000) {
		f.mustWrite(f.admin, batch...)
	}
}

func readFeedPosts(ctx context.Context, session *proofjoin.Session) (posts []social.Post, proofBytes int, err error) {
	feed, err := social.ReadFeed(ctx, session, social.FeedQuery{Topic: "t", Viewer: "u1", Limit: 50})
	if err != nil {
		return nil, 0, err
	}
	return feed.Posts(), feed.ProofBytes, nil
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := exec.Command(clustertest.GetExecutable(f.t), append(arguments, "--cluster", f.ManifestPath())...).Output()
	requireNoError(f.t, err)
	return string(output)
}

func TestFeedsStayRightWhileTheJoinIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.writeFeedData(6000)
	reader, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{ProofCacheBytes: -1})
	readerSession := reader.NewSession()
	clustertest.WaitUntil(t, "the reader has all posts", func() error {
		if posts, _, err := readFeedPosts(t.Context(), readerSession); err != nil || len(posts) == 0 || posts[0].ID != "p05999" {
			return fmt.Errorf("the feed lacks the last post, with the error %w", err)
		}
		return nil
	})
	expected, pinnedBytes, err := readFeedPosts(t.Context(), readerSession)
	requireNoError(t, err)

	ctx, stopReader := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	largestBytes := 0
	readers.Go(func() {
		for ctx.Err() == nil {
			posts, proofBytes, err := readFeedPosts(t.Context(), readerSession)
			if difference := cmp.Diff(expected, posts); err != nil || difference != "" {
				t.Errorf("a feed has the error %v or differs (-expected +actual):\n%s", err, difference)
				return
			}
			largestBytes = max(largestBytes, proofBytes)
		}
	})
	defer readers.Wait()
	defer stopReader()

	// Dropping the first embedded value moves every later part of an entry.
	f.changeCollection("posts", func(posts *schema.CollectionDefinition) {
		posts.Embedded = []schema.EmbeddedDefinition{{Name: "likes", Count: "likes", By: "post"}, posts.Embedded[1], {Name: "quotes", Count: "posts", By: "quote"}}
		posts.Indexes = append(posts.Indexes, schema.IndexDefinition{Name: "by_quotes", Fields: []string{"quotes"}, Countable: true})
	})
	unquoted := proofjoin.From("posts").Where("quotes", proofjoin.Equal, 0).Count().Build()
	if _, err := f.session.Query(t.Context(), unquoted); !errors.Is(err, proofjoin.ErrIndexNotReady) || !errors.Is(err, proofjoin.ErrUnavailable) || errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("a query on the unfinished index has the error %v, expected only ErrIndexNotReady and ErrUnavailable", err)
	}
	if status := f.runCommand("status"); !strings.Contains(status, "Schema change: ") || !strings.Contains(status, "build_pins posts") {
		t.Errorf("status lacks the progress of the change:\n%s", status)
	}
	f.Replicas[1].Kill()
	clustertest.StartAll(t, f.Cluster)
	f.checkReplica(2)
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	stopReader()
	readers.Wait()

	result, err := f.session.Query(t.Context(), unquoted)
	requireNoError(t, err)
	if count := result.Page().Count(); count != 2000 {
		t.Errorf("%d posts have no quote, expected 2000", count)
	}
	if _, finalBytes, err := readFeedPosts(t.Context(), readerSession); err != nil || largestBytes <= pinnedBytes || finalBytes >= largestBytes {
		t.Errorf("proofs had %d, then up to %d and at last %d bytes (%v), expected them to be largest without the pins", pinnedBytes, largestBytes, finalBytes, err)
	}
	f.checkReplica(1)
}

func TestUniqueIndexOnExistingDocuments(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	newProfile := func(owner, name string) proofjoin.Operation {
		return proofjoin.Put("profiles", proofjoin.Fields{"id": owner, "owner": owner, "name": "", "bio": "", "handle": name})
	}
	f.changeCollection("profiles", func(profiles *schema.CollectionDefinition) {
		profiles.Fields = append(profiles.Fields, schema.FieldDefinition{Name: "handle", Type: "string", Optional: true, MaxBytes: 32})
	})
	f.mustWrite(f.admin, newProfile("ann", "same"), newProfile("bob", "other"), newProfile("cat", "same"))
	addIndex := func(profiles *schema.CollectionDefinition) {
		profiles.Indexes = []schema.IndexDefinition{{Name: "by_handle", Fields: []string{"handle"}, Unique: true, Sparse: true}}
	}
	f.changeCollection("profiles", addIndex)
	if err := f.session.WaitForSchemaChange(t.Context()); !errors.Is(err, proofjoin.ErrNotUnique) || !strings.Contains(err.Error(), `["ann"] and ["cat"]`) {
		t.Fatalf("error is %v, expected ErrNotUnique with the two primary keys", err)
	}
	result, err := f.session.Query(t.Context(), proofjoin.From("profiles").Where("handle", proofjoin.Equal, "same").Build())
	if requireNoError(t, err); result.Page().Len() != 2 {
		t.Errorf("the index has %d of the duplicates, expected 2", result.Page().Len())
	}
	f.mustWrite(f.admin, newProfile("cat", "third"))
	f.changeCollection("profiles", addIndex)
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	f.requireRejection("unique_violation", f.admin, newProfile("dan", "same"))
}

func TestDroppedDataIsRefusedHiddenAndErased(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), PurgeInterval: config.Duration(time.Second),
	}})
	stateDirectory := checkpoint.GetPaths(f.Replicas[0].Directory).State
	f.writeFeedData(100)
	staleClient, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	staleSession := staleClient.NewSession()
	_, err := staleSession.Write(t.Context(), f.admin, proofjoin.Put("moderation", proofjoin.Fields{"post": "p00001", "label": 1, "reason": "secret reason"}),
		proofjoin.Takedown("moderation", proofjoin.Fields{"post": "p00002"}))
	requireNoError(t, err)
	f.waitForFiles(stateDirectory, "secret reason", true)

	text, err := f.session.FetchSchema(t.Context())
	requireNoError(t, err)
	var definition schema.Definition
	requireNoError(t, json.Unmarshal(text, &definition))
	profiles, posts := &definition.Collections[0], &definition.Collections[1]
	definition.Collections, profiles.Fields, posts.Embedded = definition.Collections[:3], profiles.Fields[:3], posts.Embedded[:1]
	profiles.Fields = append(profiles.Fields, schema.FieldDefinition{Name: "about", Type: "string", Optional: true, MaxBytes: 99})
	definition.Drop = []string{"moderation", "profiles.bio"}
	text, err = json.Marshal(definition)
	requireNoError(t, err)
	// A client that has been idle for 10 s reads the schema before a write, so nothing slow may come between its writes.
	_, err = staleSession.Write(t.Context(), f.admin, proofjoin.Delete("moderation", proofjoin.Fields{"post": "absent"}))
	requireNoError(t, err)
	receipt, err := f.session.Write(t.Context(), f.admin, proofjoin.SetSchema(text))
	requireNoError(t, err)
	// The value must not become that of the new field.
	put := proofjoin.Put("profiles", proofjoin.Fields{"id": "u1", "owner": "u1", "name": "", "bio": "late"})
	if _, err := staleSession.Write(t.Context(), f.admin, put); getReason(err) != "invalid_document" {
		t.Errorf("a write by the old schema has the error %v, expected the rejection invalid_document", err)
	}

	if exported := f.runCommand("export"); strings.Contains(exported, "secret") || strings.Contains(exported, "moderation") || !strings.Contains(exported, `"name":"name"`) {
		t.Errorf("the export has dropped data, or lacks the rest:\n%.2000s", exported)
	}
	if _, _, err := readFeedPosts(t.Context(), f.session); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("a feed with the dropped collection has the error %v, expected ErrInvalidRequest", err)
	}
	result, err := f.client.AtHeight(receipt.Height).Query(t.Context(), proofjoin.From("profiles").Limit(1).Build())
	if requireNoError(t, err); result.Page().At(0).GetString("bio") != "" || len(result.Page().At(0).Fields()) != 3 {
		t.Errorf("a profile is %v before the erasure, expected bio to be absent", result.Page().At(0).Fields())
	}
	if profile, err := proofjoin.DecodeRow[struct{ Bio *string }](result.Page().At(0)); err != nil || profile.Bio != nil {
		t.Errorf("a decoded profile has the bio %v and the error %v, expected neither", profile.Bio, err)
	}
	if _, err := staleSession.Write(t.Context(), f.admin, put); !errors.Is(err, proofjoin.ErrInvalidRequest) || !strings.Contains(err.Error(), `"bio"`) {
		t.Errorf("its retry has the error %v, expected one that names the field", err)
	}
	if _, err := staleSession.Query(t.Context(), proofjoin.From("moderation").Build()); !errors.Is(err, proofjoin.ErrInvalidRequest) {
		t.Errorf("a query on the dropped collection has the error %v, expected ErrInvalidRequest", err)
	}
	requireNoError(t, f.session.WaitForSchemaChange(t.Context()))
	f.waitForFiles(stateDirectory, "secret", false)
	f.checkReplica(0)
}
