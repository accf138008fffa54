package sdk

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestFollowerAdvancesIfOnlyPagesWithoutAWindowArrive(t *testing.T) {
	for name, failPage := range map[string]func(exchange) error{
		"timeout": func(request exchange) error { <-request.ctx.Done(); return request.ctx.Err() },
		"refusal": func(exchange) error { return api.Refusef(api.TooLarge, "the page is too large") },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.apply(putProfile("ada", "Ada"))
				cluster.interceptPath(api.ChangesPath, func(request exchange) ([]byte, error) {
					decoded, block := decode[api.ChangesRequest](t, request.body), cluster.getBlock(0)
					if decoded.Window > 0 {
						return nil, failPage(request)
					}
					return prove(block, decoded.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) error {
						if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, trie.AllParts); err != nil {
							return err
						}
						_, err := changes.Read(prover, block.schema, block.header.Height, &decoded.Request)
						return err
					})
				})
				for page, err := range cluster.openSession(proofjoin.Options{}).FollowChanges(t.Context(), proofjoin.ChangeQuery{Limit: 1}) {
					requireSuccess(t, err)
					if slices.ContainsFunc(page.Changes, func(change proofjoin.Change) bool { return change.Document["name"] == "Ada" }) {
						break
					}
					if !page.HasMore {
						t.Fatal("the stream has ended without the profile")
					}
				}
			})
		})
	}
}
