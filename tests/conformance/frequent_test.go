package conformance_test

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func (s *certifiedState) newExecutor(acceptsCopies bool) *query.Executor {
	if !acceptsCopies {
		return new(query.Executor)
	}
	var tierReader store.Prover
	tierReader.Reset(s.snapshot)
	return &query.Executor{TierReader: &tierReader}
}

// generateCopyVectors reads the oldest posts of "ann", which do not pin her profile.
func generateCopyVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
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
	return s.file
}
