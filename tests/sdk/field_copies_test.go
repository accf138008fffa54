package sdk

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social"
)

func opensTree(feed *social.Feed, name string) bool {
	return slices.ContainsFunc(feed.Explain().Trees, func(tree trie.TreeStatistics) bool { return tree.Name == name && tree.LeafCount > 0 })
}

// A read of a snapshot accepts no copies, like a client of the first version.
func TestAuthorWithoutAPinComesFromItsCopy(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query, session := cluster.applyLongPosts(), cluster.openSession(proofjoin.Options{})
		first, _ := cluster.readAndCompare(session, query)
		query.Cursor = first.NextCursor()
		for _, name := range []string{"Ada", "Ada, edited"} {
			cluster.apply(putProfile("ada", name))
			feed, whole := cluster.readAndCompare(session, query)
			if !opensTree(feed, "profiles/$frequent") || opensTree(feed, "profiles") || opensTree(whole, "profiles/$frequent") {
				t.Errorf("the proofs open %v and %v, expected only the first to have the copy", feed.Explain().Trees, whole.Explain().Trees)
			}
		}
	})
}
