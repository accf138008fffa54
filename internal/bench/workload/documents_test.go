package workload

import (
	"crypto/ed25519"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func newAdminKey(firstByte byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append([]byte{firstByte}, make([]byte, ed25519.SeedSize-1)...))
}

type documentKey struct{ collection, key string }

func collectDocuments(t *testing.T, d *Dataset, target *schema.Schema, shardCount int) map[documentKey][]byte {
	t.Helper()
	shards, err := d.Shards(target, newAdminKey(1), shardCount)
	if err != nil {
		t.Fatal(err)
	}
	bodies := map[documentKey][]byte{}
	for _, shard := range shards {
		for document, err := range shard {
			key := documentKey{document.Collection, string(document.Key)}
			if err != nil || bodies[key] != nil {
				t.Fatalf("document %q is repeated or failed: %v", key, err)
			}
			bodies[key] = document.Body
		}
	}
	return bodies
}

func TestShardsEncodeTheDatasetForAnyShardCount(t *testing.T) {
	d, target := newTestDataset(t, Default(), 0.01), schematest.Parse(t, socialschema.JSON)
	bodies, index := collectDocuments(t, d, target, 1), d.NewIndex()
	if !maps.EqualFunc(bodies, collectDocuments(t, d, target, 7), func(a, b []byte) bool { return string(a) == string(b) }) {
		t.Fatal("1 shard and 7 shards hold different documents")
	}
	counts := map[string]int{}
	for key, body := range bodies {
		record, err := target.Decode(schema.Document{Collection: key.collection, Key: []byte(key.key), Body: body})
		if err != nil {
			t.Fatal(err)
		}
		counts[key.collection]++
		if difference := cmp.Diff(computeExpectedFields(index, record), record.Fields); difference != "" {
			t.Fatalf("document %q: %s", key, difference)
		}
	}
	if counts["profiles"] != d.UserCount || counts[schema.AccountsName] != d.UserCount || counts["posts"] != d.PostCount ||
		counts["likes"] != index.CountAllLikes() {
		t.Errorf("counts are %v, expected %d users, %d posts and %d likes", counts, d.UserCount, d.PostCount, index.CountAllLikes())
	}
	requireNear(t, "moderation records", float64(counts["moderation"]), 150, 50)
}

// computeExpectedFields returns the fields of the dataset's document with the same key as record.
func computeExpectedFields(index *Index, record schema.Record) map[string]any {
	owner, _ := record.Fields["owner"].(string)
	postID, _ := record.Fields["post"].(string)
	switch record.Collection {
	case "profiles":
		profile, _ := index.FindProfile(owner)
		return map[string]any{"id": owner, "owner": owner, "name": profile.Name, "bio": profile.Bio}
	case "posts":
		post, _ := index.FindPost(record.Fields["id"].(string))
		fields := map[string]any{"id": post.ID, "owner": post.Owner, "topic": post.Topic, "text": post.Text, "created_at": time.UnixMicro(post.CreatedAt)}
		if post.Quote != "" {
			fields["quote"] = post.Quote
		}
		return fields
	case "likes":
		createdAt, _ := index.FindLike(reference.Like{Owner: owner, Post: postID})
		return map[string]any{"owner": owner, "post": postID, "created_at": time.UnixMicro(createdAt)}
	case "moderation":
		label, _ := index.FindModeration(postID)
		return map[string]any{"post": postID, "label": label}
	default:
		user, _ := index.dataset.FindUser(owner)
		return map[string]any{"owner": owner, "keys": []string{write.GetPublicKey(DeriveUserKey(newAdminKey(1), user)).String()}}
	}
}

func TestUserKeysDependOnAdminKeyAndUser(t *testing.T) {
	key := DeriveUserKey(newAdminKey(1), 5)
	if key.Equal(DeriveUserKey(newAdminKey(2), 5)) || key.Equal(DeriveUserKey(newAdminKey(1), 6)) {
		t.Error("another admin key or user gives the same key")
	}
}

func TestShardsRejectSchemaWithoutAField(t *testing.T) {
	target := schematest.Parse(t, strings.Replace(socialschema.JSON, `"bio"`, `"about"`, 1))
	if _, err := newTestDataset(t, Default(), 0.01).Genesis(target, newAdminKey(1)); err == nil || !strings.Contains(err.Error(), "bio") {
		t.Errorf("error is %v, expected it to name the field bio", err)
	}
}

func BenchmarkShard(b *testing.B) {
	shards, err := newTestDataset(b, Default(), 0.1).Shards(schematest.Parse(b, socialschema.JSON), newAdminKey(1), 1)
	if err != nil {
		b.Fatal(err)
	}
	documentCount := 0
	for b.Loop() {
		for _, err := range shards[0] {
			if err != nil {
				b.Fatal(err)
			}
			documentCount++
		}
	}
	b.ReportMetric(float64(documentCount)/b.Elapsed().Seconds(), "documents/s")
}
