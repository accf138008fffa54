package conformance_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func (s *certifiedState) newExecutor(acceptsCompact bool) *query.Executor {
	if !acceptsCompact {
		return new(query.Executor)
	}
	var tierReader store.Prover
	tierReader.Reset(s.snapshot)
	return &query.Executor{TierReader: &tierReader}
}

// generateCompactVectors reads the oldest post of "ann" in a topic, which does not pin her profile.
func generateCompactVectors(t *testing.T) *vectorFile {
	s := newSocialState(t, schema.Record{Collection: "posts", Fields: map[string]any{
		"id": "old", "owner": "ann", "topic": "ts", "created_at": time.UnixMicro(1), "text": "A text that is long enough for a packed body.",
	}})
	feed := newFeedCall(socialschema.TopicTimeline, "ts", 1).withCursor("AQI")
	editCopy := func(edit func(*tamper.Tree, *tamper.Node)) tamper.Attack {
		return tamper.EditProof(func(proof *tamper.Proof) {
			tree := proof.Trees[slices.IndexFunc(proof.Trees, func(tree *tamper.Tree) bool { return tree.Name == "profiles/$frequent" })]
			edit(tree, tree.Root.ListTerminals()[0])
		})
	}
	s.add(s.newRecordedStep("author from a copy", feed, editCopy(func(*tamper.Tree, *tamper.Node) {})), "")
	s.addHonestQuery("author from the primary index", feed)
	s.add(s.newRecordedStep("pruned copy", feed, editCopy(func(tree *tamper.Tree, leaf *tamper.Node) { leaf.PruneLeaf(tree.Kind) })), invalidProof)
	s.add(s.newRecordedStep("changed copy", feed, editCopy(func(_ *tamper.Tree, leaf *tamper.Node) { leaf.Parts[0].Data = flipBits(leaf.Parts[0].Data, 20, 1) })), invalidProof)
	s.add(s.newRecordedStep("withheld copy", feed, editCopy(func(_ *tamper.Tree, leaf *tamper.Node) {
		leaf.Parts[0] = tamper.Part{Data: trie.NewPart(leaf.Parts[0].Data).Hash[:], IsWithheld: true}
	})), invalidProof)
	s.add(s.newRecordedStep("packed body", feed, nil), "")
	// The offsets are from the sources of the packed body, which follow its part count and its header.
	for _, lie := range []struct {
		name   string
		offset int
		mask   byte
	}{
		{"packed body without its flag", -2, trie.PackedBodyFlag},
		{"packed body that is a reference", -1, 1},
		{"packed body with the source 3", 0, 0b1000},
		{"packed body with a string in place of a number", 0, 0b110000},
		{"packed body with more numbers than its key", 0, 0b10000000},
		{"packed body with a field beyond its end", 1, 0x70},
	} {
		s.add(s.newRecordedStep(lie.name, feed, editDelta(func(data []byte) []byte {
			return flipBits(data, bytes.Index(data, []byte("\x24\x04ann"))+lie.offset, lie.mask)
		})), invalidProof)
	}
	return s.file
}
