package state_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TestEveryEntryWithACopyHasTheFingerprintOfItsDocument gives each version of a document a mark, and looks for those in all trees.
func TestEveryEntryWithACopyHasTheFingerprintOfItsDocument(t *testing.T) {
	t.Parallel()
	markPattern, pinnedCount := regexp.MustCompile(`m[0-9]+;`), 0
	for seed := range 20 {
		f, g, _ := newHistory(t, seed, state.Options{})
		fingerprinter, keys := state.NewFingerprinter(f.loadCatalog()), map[string][]byte{}
		for range 30 {
			var writes []*write.Signed
			for range 10 {
				s, mark := g.drawStep(), fmt.Sprintf("m%d;", len(keys))
				if field := map[string]string{"posts": "text", "profiles": "handle", "moderation": "reason"}[s.collection]; field != "" {
					s.content[field] = mark
					keys[mark] = f.encodeDocument(s.collection, s.content).Key
				}
				writes = append(writes, f.signSteps([]step{s}))
			}
			f.executeBlock(writes...)
			for name, appendFingerprints := range fingerprinter {
				if err := f.store.Latest().Tree(name).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
					fingerprints := appendFingerprints(nil, key, value)
					for _, mark := range markPattern.FindAll(slices.Concat(key, []byte{0}, bytes.Join(value.AppendData(nil), []byte{0})), -1) {
						index := slices.Index(fingerprints, store.ComputeFingerprint(keys[string(mark)]))
						if index < 0 {
							t.Fatalf("seed %d: entry %q of tree %q has the fingerprints %x, expected that of document %q", seed, key, name, fingerprints, keys[string(mark)])
						}
						pinnedCount += min(index, 1)
					}
					return true
				}); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	if pinnedCount < 1000 {
		t.Errorf("%d marks were in pins, expected at least 1000", pinnedCount)
	}
}

func TestTakedownPurgesWholeTreesOnlyBeforeVersion4(t *testing.T) {
	for _, rules := range []state.RulesVersion{state.RulesVersion3, state.RulesVersion4} {
		f := newDefaultFixture(t)
		f.rules = rules
		takedown := newKeyOperation(write.Takedown, "posts", "p")
		f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "posts", "earlier"))
		f.expectStatus(write.Applied, "moderator", takedown)
		var expected []store.Fingerprint
		if rules == state.RulesVersion4 {
			expected = append(expected, store.ComputeFingerprint(takedown.Key))
		}
		scope, err := state.GetPurgeScope(f.store.Latest(), f.height-1)
		if err != nil || !slices.Contains(scope.Trees, "posts") || slices.Contains(scope.WholeTrees, "posts") != (expected == nil) || !slices.Equal(scope.Fingerprints, expected) {
			t.Errorf("rules version %d: scope is %+v with error %v, expected the fingerprints %x, or else the whole of posts", rules, scope, err, expected)
		}
	}
}

// A restore needs that hash once the tombstone has been dropped with its collection.
func TestKnownIssueTakedownOfVersion4OrOfAnImportLeavesNoKeyHash(t *testing.T) {
	for rules, expectedCount := range map[state.RulesVersion]int{state.RulesVersion4: 0, state.RulesVersion5: 1} {
		f, takedowns := newDefaultFixture(t), state.TakedownSet{}
		f.rules = rules
		f.expectStatus(write.Applied, "moderator", newKeyOperation(write.Takedown, "posts", "p"))
		f.expectStatus(write.Applied, "admin", f.newTombstoneImport("imported", true))
		if err := takedowns.AddOperations(f.store.Latest(), 0); err != nil || len(takedowns) != expectedCount {
			t.Errorf("rules version %d: %d takedowns have a hash, with the error %v, expected %d", rules, len(takedowns), err, expectedCount)
		}
	}
}
