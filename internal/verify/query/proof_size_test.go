package query_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// requireNoLargerThanBypassed proves each feed of m again with the join index bypassed.
func requireNoLargerThanBypassed(t *testing.T, s *schema.Schema, m *feedBenchmark) {
	var cache query.Cache
	joinedBytes, bypassedBytes := 0, 0
	for _, f := range m.feeds {
		f.plan = must(cache.GetPlan(s, socialschema.GetFeedTemplate(socialschema.Timeline(f.kind), true)))
		bypassed := m.prove(nil, &f)
		if len(f.response) > len(bypassed) {
			t.Errorf("%v with arguments %q and cursor %x has %d bytes, and %d with the join index bypassed", f.kind, f.arguments, f.cursor, len(f.response), len(bypassed))
		}
		joinedBytes, bypassedBytes = joinedBytes+len(f.response), bypassedBytes+len(bypassed)
	}
	if joinedBytes >= bypassedBytes {
		t.Errorf("%d feeds have %d bytes, and %d with the join index bypassed; expected fewer", len(m.feeds), joinedBytes, bypassedBytes)
	}
}

func TestJoinIndexNeverEnlargesAProofOfAWorkload(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	paths := must(filepath.Glob("../../../workloads/*.json"))
	if len(paths) == 0 {
		t.Fatal("found no workload file")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			spec := must(workload.Load(path))
			dataset := must(workload.NewDataset(spec, 2000/float64(spec.Dataset.PostCount)))
			s := must(catalog.ParsePublic(dataset.GetSchemaJSON()))
			m := &feedBenchmark{snapshot: loadSnapshot(t, s, must(dataset.Genesis(s, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))))}
			m.drawFeeds(s, dataset.NewReads(workload.Process{Count: 1}), 500)
			requireNoLargerThanBypassed(t, s, m)
		})
	}
}

func TestJoinIndexNeverEnlargesAProofOfRealData(t *testing.T) {
	path := os.Getenv("PROOFJOIN_TEST_RECORDS")
	if path == "" {
		t.Skip("PROOFJOIN_TEST_RECORDS is not set")
	}
	file := must(os.Open(path))
	defer file.Close()
	s, timelines := must(catalog.ParsePublic([]byte(socialschema.JSON))), map[reference.Timeline]bool{}
	documents := must(jsonl.NewReader(file, s, nil)).All()
	m := &feedBenchmark{snapshot: loadSnapshot(t, s, []bulkload.Shard{func(yield func(schema.Document, error) bool) {
		for document, err := range documents {
			switch record := must(s.Decode(must(document, err))); record.Collection {
			case "posts":
				timelines[reference.Timeline{Kind: reference.TopicTimeline, Subject: record.Fields["topic"].(string)}] = true
				timelines[reference.Timeline{Kind: reference.AuthorTimeline, Subject: record.Fields["owner"].(string)}] = true
			case "likes":
				timelines[reference.Timeline{Kind: reference.LikedPosts, Subject: record.Fields["owner"].(string)}] = true
			}
			if !yield(document, nil) {
				return
			}
		}
	}})}
	var cache query.Cache
	for timeline := range timelines {
		for _, limit := range []int{1, 10, 100} {
			f := drawnFeed{kind: timeline.Kind, plan: must(cache.GetPlan(s, socialschema.GetFeedTemplate(socialschema.Timeline(timeline.Kind), false)))}
			f.arguments = must(request{parameters: fields{"subject": timeline.Subject, "viewer": timeline.Subject}, limit: limit}.encodeArguments())
			for hasMore := true; hasMore; {
				f.response = m.prove(nil, &f)
				m.feeds = append(m.feeds, f)
				result := m.verify(&f)
				f.cursor, hasMore = slices.Clone(result.NextCursor()), result.HasMore()
			}
		}
	}
	requireNoLargerThanBypassed(t, s, m)
}

func TestLargestFeedFitsEveryLimit(t *testing.T) {
	const pageSize = 100
	pad := func(number, length int) string { return fmt.Sprintf("%03d", number) + strings.Repeat("\x00", length-3) }
	var records []schema.Record
	for number := range 2 * pageSize {
		// The posts of topic 0 quote those of topic 1. A NUL takes two bytes in a key.
		id := pad(number, 128)
		records = append(records,
			schema.Record{Collection: "profiles", Fields: fields{"id": id, "owner": id, "name": pad(number, 4096), "bio": pad(number, 8192)}},
			schema.Record{Collection: "posts", Fields: fields{
				"id": id, "owner": id, "topic": pad(number/pageSize, 128), "created_at": getPostTime(number), "text": pad(number, 16384), "quote": pad(number+pageSize, 128),
			}},
			schema.Record{Collection: "likes", Fields: fields{"owner": pad(0, 128), "post": id, "created_at": getPostTime(number)}},
			schema.Record{Collection: "moderation", Fields: fields{"post": id, "label": 65535, "reason": pad(number, 1024)}})
	}
	f, r := newFixture(t, must(catalog.ParsePublic([]byte(socialschema.JSON))), records), newFeedRequest(socialschema.TopicTimeline, pad(0, 128), pageSize)
	r.parameters["viewer"] = pad(0, 128)
	for _, r := range []request{r, r.withBypass()} {
		if size, rowCount := len(f.prove(r)), f.read(r).Page().Len(); size > api.MaxResponseBytes/2 || rowCount != pageSize {
			t.Errorf("the proof has %d bytes and %d rows, expected at most %d and %d", size, rowCount, api.MaxResponseBytes/2, pageSize)
		}
	}
}
