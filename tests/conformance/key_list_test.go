package conformance_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// generateKeyListVectors reads posts by id, of which p21 is moderated, p19 quotes it, and "bob" likes p01.
func generateKeyListVectors(t *testing.T) *vectorFile {
	const (
		moderated = `{"name":"moderation","collection":"moderation","where":[{"field":"post","parent":"id"}]}`
		liked     = `{"collection":"likes","where":[{"field":"owner","value":"bob"},{"field":"post","parent":"id"}]}`
		quoted    = `{"collection":"posts","where":[{"field":"id","parent":"quote"}],"join":[` + moderated + `]}`
		author    = `,"join":[{"name":"author","collection":"profiles","where":[{"field":"owner","parent":"owner"}]}]`
	)
	newListCall := func(exclusions, keys string) call {
		return call{
			Template:   fmt.Sprintf(`{"collection":"posts","where":[{"field":"id","op":"in","parameter":"ids"}],"exclude":[%s]%s}`, exclusions, keys),
			Parameters: map[string][]string{"ids": {"p20", "p21", "gone", "p01", "p19", "p21", "p04"}},
		}
	}
	s := newSocialState(t)
	s.addHonestQuery("embedded exclusion", newListCall(moderated, author))
	s.addHonestQuery("exclusion through a pin", newListCall(quoted, ""))
	s.addHonestQuery("several exclusions", newListCall(moderated+","+liked+","+quoted, author))
	s.add(s.newRecordedStep("omitted exclusion", newListCall(liked, ""), pruneLeaves("likes", "p01")), invalidProof)
	s.add(s.newRecordedStep("omitted row", newListCall(liked, ""), pruneLeaves("posts", "p04")), invalidProof)
	s.add(s.newRecordedStep("withheld pin of an exclusion", newListCall(quoted, ""), editLeaves("posts", func(leaves []*tamper.Node) {
		for _, leaf := range leaves {
			for index := 1; index < len(leaf.Parts); index++ {
				if len(leaf.Parts[index].Data) > trie.MaxInlinePartBytes {
					withholdPart(&leaf.Parts[index])
				}
			}
		}
	})), invalidProof)
	s.addQuery("scan_limit on a list of keys", newListCall(liked, `,"scan_limit":5`), encodeResponse(s.certify(), must(s.prove(call{}, 0))), "invalid_request")
	return s.file
}
