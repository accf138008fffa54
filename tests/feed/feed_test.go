// Package feed checks every feed of an imported dataset on a multi-process cluster against the reference model.
package feed

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

const replicaCount = 4

func TestRealDataMatchesModelAcrossRestart(t *testing.T) {
	path := os.Getenv("PROOFJOIN_TEST_RECORDS")
	if path == "" {
		t.Skip("PROOFJOIN_TEST_RECORDS is not set")
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	records, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	model := reference.NewModel(nil)
	if err := model.ImportRecords(0, records); err != nil {
		t.Fatal(err)
	}
	checkImport(t, path, model, social.MaxFeedLimit)
}

func TestIrregularRecordsMatchModelAcrossRestart(t *testing.T) {
	clustertest.IncludeInShortMode(t)
	records, path := generateIrregularRecords(t), filepath.Join(t.TempDir(), "records.jsonl")
	model := reference.NewModel(nil)
	if err := errors.Join(os.WriteFile(path, records, 0o600), model.ImportRecords(0, bytes.NewReader(records))); err != nil {
		t.Fatal(err)
	}
	// Short pages put many page boundaries between entries with equal times.
	checkImport(t, path, model, 7)
}

// checkImport imports the file at path into a running cluster, and compares every feed with model before and after all
// replicas are killed.
func checkImport(t *testing.T, path string, model *reference.Model, pageSize int) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{Replicas: replicaCount})
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "import", "--cluster", running.ManifestPath(), "--key", running.AdminKeyPath(), path)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("import: %v\n%s", err, output)
	}
	client, adminKey := clustertest.OpenClient(t, running, proofjoin.Options{ActiveEndpoints: replicaCount})
	// The receipt of a write that changes nothing raises the session above the import's last block.
	session := client.NewSession()
	if _, err := session.Write(t.Context(), adminKey, social.Unlike("no such user", "no such post")); err != nil {
		t.Fatal(err)
	}
	saved, err := session.Save()
	if err != nil {
		t.Fatal(err)
	}
	checker := feedChecker{client: client, savedSession: saved, model: model, pageSize: pageSize}
	checker.checkAllFeeds(t)

	running.Kill()
	clustertest.StartAll(t, running)
	checker.checkAllFeeds(t)
}

type feedChecker struct {
	client       *proofjoin.Client
	savedSession []byte
	model        *reference.Model
	pageSize     int
}

// checkAllFeeds reads each timeline to its end, with and without the join index.
func (c *feedChecker) checkAllFeeds(t *testing.T) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(8)
	queries := listQueries(c.model)
	var entryCount atomic.Int64
	for _, query := range queries {
		query.Limit = c.pageSize
		for _, bypassesJoinIndex := range []bool{false, true} {
			group.Go(func() error {
				count, err := c.checkFeed(ctx, query, bypassesJoinIndex)
				if err != nil {
					return fmt.Errorf("%s of %q for viewer %q, bypass %v: %w", query.Kind, query.Subject, query.Viewer, bypassesJoinIndex, err)
				}
				entryCount.Add(int64(count))
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if entryCount.Load() == 0 {
		t.Fatal("no entry was compared")
	}
	t.Logf("%d timelines with %d entries match the model, with and without the join index", len(queries), entryCount.Load()/2)
}

// checkFeed follows the feed's own cursors, and compares the concatenated pages with the model's whole timeline.
func (c *feedChecker) checkFeed(ctx context.Context, query reference.Query, bypassesJoinIndex bool) (entryCount int, err error) {
	session, err := c.client.RestoreSession(c.savedSession)
	if err != nil {
		return 0, err
	}
	feedQuery := feedcheck.NewFeedQuery(query)
	feedQuery.BypassJoinIndex = bypassesJoinIndex
	remaining := readWholeTimeline(c.model, query)
	for {
		feed, err := social.ReadFeed(ctx, session, feedQuery)
		if err != nil {
			return 0, err
		}
		actual, expected := feedcheck.ConvertFeed(feed), append([]reference.Entry(nil), remaining[:min(len(remaining), query.Limit)]...)
		if !reflect.DeepEqual(actual, expected) {
			return 0, fmt.Errorf("the page after entry %d differs (-expected +actual):\n%s", entryCount, cmp.Diff(expected, actual))
		}
		entryCount, remaining, feedQuery.Cursor = entryCount+len(actual), remaining[len(actual):], feed.NextCursor()
		feed.Release()
		switch {
		case feedQuery.Cursor == "" && len(remaining) == 0:
			return entryCount, nil
		case feedQuery.Cursor == "" || len(remaining) == 0:
			return 0, fmt.Errorf("after %d entries the cursor is %q, with %d entries remaining", entryCount, feedQuery.Cursor, len(remaining))
		}
	}
}

func readWholeTimeline(model *reference.Model, query reference.Query) []reference.Entry {
	query.Limit = math.MaxInt
	return model.ReadFeed(0, query).Entries
}

// listQueries returns a query for every timeline of model, and for three that do not exist. Where a user likes a post
// of a timeline, such a user is the viewer.
func listQueries(model *reference.Model) []reference.Query {
	timelines := append(model.ListWrittenTimelines(),
		reference.Timeline{Kind: reference.TopicTimeline, Subject: "absent"},
		reference.Timeline{Kind: reference.AuthorTimeline, Subject: "absent"},
		reference.Timeline{Kind: reference.LikedPosts, Subject: "absent"})
	viewers := map[reference.Timeline]string{}
	for _, timeline := range timelines {
		if timeline.Kind != reference.LikedPosts {
			continue
		}
		viewers[timeline] = timeline.Subject
		for _, entry := range readWholeTimeline(model, reference.Query{Timeline: timeline}) {
			if entry.Post != nil {
				viewers[reference.Timeline{Kind: reference.TopicTimeline, Subject: entry.Post.Topic}] = timeline.Subject
				viewers[reference.Timeline{Kind: reference.AuthorTimeline, Subject: entry.Post.Owner}] = timeline.Subject
			}
		}
	}
	var queries []reference.Query
	for _, timeline := range timelines {
		queries = append(queries, reference.Query{Timeline: timeline, Viewer: viewers[timeline]})
	}
	return queries
}
