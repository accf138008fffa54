package state_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// newLargePost returns a post of the bundled schema that shares no leaf with another.
func newLargePost(id, owner, quote string, second int) fields {
	post := fields{"id": id, "owner": owner, "topic": id, "text": strings.Repeat("x", 9000), "created_at": time.Unix(int64(second), 0)}
	if quote != "" {
		post["quote"] = quote
	}
	return post
}

// newQuotedPostsFixture has, for each of authors, a profile, 4 posts, and 8 posts of others that quote the first 2 of those.
func newQuotedPostsFixture(t *testing.T, authors ...string) *fixture {
	s := schematest.Parse(t, socialschema.JSON)
	seed := newFixture(t, s, state.Options{})
	var documents []schema.Document
	for _, author := range authors {
		documents = append(documents, seed.encodeDocument("profiles", fields{"id": author, "owner": author, "name": strings.Repeat("x", 4000), "bio": strings.Repeat("x", 8000)}))
		for index := range 4 {
			documents = append(documents, seed.encodeDocument("posts", newLargePost(fmt.Sprint(author, "-", index), author, "", index)))
		}
		for index := range 8 {
			id := fmt.Sprint(author, "-quote-", index)
			documents = append(documents, seed.encodeDocument("posts", newLargePost(id, id, fmt.Sprint(author, "-", index/4), index)))
		}
	}
	f := newFixture(t, s, state.Options{}, documents...)
	f.executeBlock()
	return f
}

func TestPinPathsShareTheirRoundsOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newQuotedPostsFixture(t, "author0", "author1", "author2", "author3")
		var readTime time.Duration
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(readTime)
			}
			return nil
		}))
		f.saveCopy(t, disk)
		readTime = time.Second
		f.store = openStore(t, disk)
		f.restartMachine(state.Options{})
		signQuote := func(id, owner, quote string) *write.Signed {
			post := newLargePost(id, owner, quote, 0)
			delete(post, "created_at")
			return f.signWrite("admin", f.newPut("posts", post))
		}
		f.executeBlock(signQuote("first", "author0", "author1-3")) // It loads the small trees.
		start := time.Now()
		// The quote displaces a post along owner and one along quote.owner.
		f.prepareBlock([]*write.Signed{signQuote("second", "author2", "author3-3")})
		const maxRoundCount = 4
		if roundCount := int(time.Since(start) / readTime); roundCount < 1 || roundCount > maxRoundCount {
			t.Errorf("the execution waited for %d reads in turn, expected 1 to %d", roundCount, maxRoundCount)
		}
	})
}
