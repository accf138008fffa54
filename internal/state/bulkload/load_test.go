package bulkload_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// testSchema has each kind of index, embedded value and pin path.
const testSchema = `{"version": 1, "collections": [
  {"name": "users", "primary_key": ["id"],
   "fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "handle", "type": "string", "max_bytes": 64}],
   "indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}],
   "embedded": [{"name": "post_count", "count": "posts", "by": "owner"}]},
  {"name": "posts", "primary_key": ["id"],
   "fields": [{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8, "references": "users"},
     {"name": "created_at", "type": "timestamp"}, {"name": "tags", "type": "string_array", "max_bytes": 8, "max_items": 4},
     {"name": "quote", "type": "string", "max_bytes": 8, "optional": true, "references": "posts"}],
   "indexes": [{"name": "by_owner", "fields": ["owner", "created_at"]}, {"name": "by_tag", "fields": ["tags"], "countable": true},
     {"name": "by_quote", "fields": ["quote"], "sparse": true}, {"name": "by_likes", "fields": ["like_count"]}],
   "embedded": [{"name": "like_count", "count": "likes", "by": "post"}, {"name": "label", "record": "labels"}],
   "pins": {"order_by": "created_at", "indexes": ["by_owner", "by_tag"],
     "paths": [{"path": "owner", "pin_limit": 2}, {"path": "quote", "pin_limit": 1}, {"path": "quote.owner", "pin_limit": 3}]}},
  {"name": "likes", "primary_key": ["owner", "post"],
   "fields": [{"name": "owner", "type": "string", "max_bytes": 8}, {"name": "post", "type": "string", "max_bytes": 8, "references": "posts"},
     {"name": "weight", "type": "int", "min": -9, "max": 9}],
   "indexes": [{"name": "by_post", "fields": ["post"], "sum": "weight"}],
   "pins": {"order_by": "weight", "indexes": ["primary"], "paths": [{"path": "post", "pin_limit": 2}, {"path": "post.owner", "pin_limit": 2}]}},
  {"name": "labels", "primary_key": ["post"],
   "fields": [{"name": "post", "type": "string", "max_bytes": 8, "references": "posts"}, {"name": "text", "type": "string", "max_bytes": 64}]}]}`

type fields = map[string]any

func encodeDocument(t *testing.T, s *schema.Schema, collection string, values fields) schema.Document {
	t.Helper()
	document, err := s.Encode(schema.Record{Collection: collection, Fields: values})
	if err != nil {
		t.Fatal(err)
	}
	return document
}

// generateDocuments draws few ids, so that documents replace each other and references dangle or form cycles.
func generateDocuments(t *testing.T, s *schema.Schema, random *rand.Rand, count int) (documents []schema.Document) {
	drawID := func(idCount int) string { return fmt.Sprint(random.IntN(idCount)) }
	for range count {
		user, post, padding := drawID(12), drawID(40), strings.Repeat("x", random.IntN(50))
		switch random.IntN(8) {
		case 0:
			documents = append(documents, encodeDocument(t, s, "users", fields{"id": user, "handle": user + padding}))
		case 1:
			documents = append(documents, encodeDocument(t, s, "labels", fields{"post": post, "text": padding}))
		case 2, 3, 4:
			values := fields{"id": post, "owner": user, "created_at": time.Unix(random.Int64N(9), 0), "tags": []string{drawID(3), drawID(3)}[:random.IntN(3)]}
			if random.IntN(2) == 0 {
				values["quote"] = drawID(15)
			}
			documents = append(documents, encodeDocument(t, s, "posts", values))
		default:
			documents = append(documents, encodeDocument(t, s, "likes", fields{"owner": user, "post": post, "weight": random.IntN(9) - 4}))
		}
	}
	return documents
}

func splitIntoShards(documents []schema.Document) (shards []bulkload.Shard) {
	for chunk := range slices.Chunk(documents, 37) {
		shards = append(shards, func(yield func(schema.Document, error) bool) {
			for _, document := range chunk {
				if !yield(document, nil) {
					return
				}
			}
		})
	}
	return shards
}

func loadStore(t *testing.T, s *schema.Schema, documents []schema.Document) (*store.Store, bulkload.Result) {
	t.Helper()
	directory := t.TempDir()
	result, err := bulkload.Load(t.Context(), directory, s, splitIntoShards(documents), bulkload.Options{SortBufferBytes: 512})
	if err != nil {
		t.Fatal(err)
	}
	store, err := store.Open(directory, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store, result
}

func TestRootEqualsNaiveRebuild(t *testing.T) {
	s := schematest.Parse(t, testSchema)
	for seed := range 30 {
		documents := generateDocuments(t, s, rand.New(rand.NewPCG(uint64(seed), 1)), 10*seed)
		distinctKeys := map[string]bool{}
		for _, document := range documents {
			distinctKeys[document.Collection+"/"+string(document.Key)] = true
		}
		trees, err := statetest.BuildTrees(s, documents)
		if err != nil {
			t.Fatal(err)
		}
		store, result := loadStore(t, s, documents)
		if expected := (bulkload.Result{Root: trietest.ComputeRoot(trees...), DocumentCount: int64(len(distinctKeys))}); result != expected || store.Latest().Root() != expected.Root {
			t.Fatalf("seed %d: result is %x, expected %x", seed, result, expected)
		}
		if count, err := bulkload.Check(t.Context(), t.TempDir(), newCatalog(t, s), store.Latest(), bulkload.Options{}); err != nil || count != result.DocumentCount {
			t.Fatalf("seed %d: Check counts %d documents with error %v, expected %d", seed, count, err, result.DocumentCount)
		}
	}
}

func TestCheckFindsEachInconsistency(t *testing.T) {
	s := schematest.Parse(t, testSchema)
	documents := generateDocuments(t, s, rand.New(rand.NewPCG(1, 2)), 150)
	changes := map[string]func(tree *store.BatchTree, key []byte){
		"missing entry": func(tree *store.BatchTree, key []byte) { tree.Delete(key) },
		"wrong value":   func(tree *store.BatchTree, key []byte) { tree.Put(key, trie.NewValue([]byte("wrong"))) },
		"extra first":   func(tree *store.BatchTree, _ []byte) { tree.Put([]byte{0}, nil) },
		"extra last":    func(tree *store.BatchTree, _ []byte) { tree.Put([]byte{0xff}, nil) },
	}
	for _, name := range []string{"posts/by_owner", "posts/$frequent", "$tiers/posts", "$counts/posts/like_count", s.Collections[len(s.Collections)-3].Pins[2].ReverseTree} {
		for changeName, change := range changes {
			store, _ := loadStore(t, s, documents)
			var firstKey []byte
			if err := store.Latest().Tree(name).Scan(trie.Range{}, false, func(key []byte, _ trie.Value) bool { firstKey = key; return false }); err != nil || firstKey == nil {
				t.Fatalf("tree %q is empty, error %v", name, err)
			}
			batch := store.NewBatch()
			change(batch.Tree(name, trie.Plain), firstKey)
			snapshot, err := batch.Commit()
			if err != nil {
				t.Fatal(err)
			}
			if _, err := bulkload.Check(t.Context(), t.TempDir(), newCatalog(t, s), snapshot, bulkload.Options{}); !errors.Is(err, bulkload.ErrInconsistent) {
				t.Errorf("%s in tree %q: error is %v, expected ErrInconsistent", changeName, name, err)
			}
		}
	}
}

func TestLoadRejectsBadInput(t *testing.T) {
	s := schematest.Parse(t, testSchema)
	user := encodeDocument(t, s, "users", fields{"id": "a", "handle": "same"})
	errSource := errors.New("source failed")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, test := range map[string]struct {
		ctx      context.Context
		shards   []bulkload.Shard
		expected error
	}{
		"unique index":   {t.Context(), splitIntoShards([]schema.Document{user, encodeDocument(t, s, "users", fields{"id": "b", "handle": "same"})}), schema.ErrInvalidDocument},
		"truncated body": {t.Context(), splitIntoShards([]schema.Document{{Collection: "users", Key: user.Key, Body: user.Body[:1]}}), schema.ErrInvalidDocument},
		"source error":   {t.Context(), []bulkload.Shard{func(yield func(schema.Document, error) bool) { yield(schema.Document{}, errSource) }}, errSource},
		"canceled":       {canceled, splitIntoShards([]schema.Document{user}), context.Canceled},
	} {
		if _, err := bulkload.Load(test.ctx, t.TempDir(), s, test.shards, bulkload.Options{}); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestCheckFindsADeletedOrFutureDocument(t *testing.T) {
	s := schematest.Parse(t, socialschema.JSON)
	now := time.Unix(1000, 0)
	newPost := func(id int) schema.Document {
		return encodeDocument(t, s, "posts", fields{"id": fmt.Sprint(id), "owner": "u", "topic": "t", "created_at": now, "text": ""})
	}
	newTombstone := func(source string, id int) schema.Document {
		return encodeDocument(t, s, schema.TombstonesName, fields{"source": source, "key_hash": fmt.Sprintf("%x", sha256.Sum256(newPost(id).Key))})
	}
	var documents []schema.Document
	for id := range 20 {
		documents = append(documents, newPost(id), newTombstone("posts", 20+id), newTombstone("likes", id), newTombstone("profiles", id))
	}
	checkDocuments := func(now time.Time, added ...schema.Document) error {
		_, err := bulkload.Check(t.Context(), t.TempDir(), newCatalog(t, s), statetest.NewStore(t, s, append(added, documents...)).Latest(), bulkload.Options{Now: now})
		return err
	}
	if err := checkDocuments(now); err != nil {
		t.Errorf("a valid state gives %v", err)
	}
	if err := checkDocuments(now.Add(-time.Microsecond)); !errors.Is(err, bulkload.ErrFutureBlockTime) {
		t.Errorf("error is %v, expected ErrFutureBlockTime", err)
	}
	for id := range 20 {
		if err := checkDocuments(now, newTombstone("posts", id)); !errors.Is(err, bulkload.ErrDeletedDocument) {
			t.Errorf("post %d: error is %v, expected ErrDeletedDocument", id, err)
		}
	}
}

func newCatalog(t *testing.T, s *schema.Schema) *catalog.Catalog {
	t.Helper()
	created, err := catalog.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return created
}
