package query_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var smallCommunity = community{documentCount: 1500, followCount: 20}

func newCommunityFixture(t testing.TB) (*fixture, []schema.Record) {
	records := slices.Collect(smallCommunity.generateShard(0, 1))
	return newFixture(t, loadCommunitySchema(), records), records
}

// hideKey returns selections without one key, so that the proof prunes its leaf unless it is small.
func hideKey(selections []trie.Selection, key []byte) (remaining []trie.Selection) {
	for _, selection := range selections {
		if !selection.Contains(key) {
			remaining = append(remaining, selection)
			continue
		}
		before, after := selection, selection
		before.End, after.Start = key, trie.AppendPrefixEnd(nil, key)
		remaining = append(remaining, slices.DeleteFunc([]trie.Selection{before, after}, trie.Selection.IsEmpty)...)
	}
	return remaining
}

// A server that holds the true state can only prune more or withhold more than it should.
func TestEachOperatorRefusesIncompleteProofs(t *testing.T) {
	f, _ := newCommunityFixture(t)
	for _, operator := range smallCommunity.listOperators() {
		t.Run(operator.name, func(t *testing.T) {
			f.TB = t
			expected := f.read(operator.request).Decode()
			honest := maps.Clone(f.prover.Selections)
			verifyWith := func(tree string, selections []trie.Selection) (isRefused bool) {
				f.prover.Selections = maps.Clone(honest)
				if f.prover.Selections[tree] = selections; selections == nil {
					delete(f.prover.Selections, tree)
				}
				result, err := f.verify(operator.request, must(f.prover.AppendProof(nil)))
				if err == nil {
					checkEqual(t, "answer from an incomplete proof", result.Decode(), expected)
				} else if !errors.Is(err, trie.ErrInvalidProof) {
					t.Fatalf("error is %v, expected ErrInvalidProof", err)
				}
				return err != nil
			}
			for tree, selections := range honest {
				if !verifyWith(tree, nil) {
					t.Errorf("accepted a proof that omits tree %q", tree)
				}
				// The proof of one absent key opens both leaves of a tree that has only two short ones.
				if !verifyWith(tree, []trie.Selection{{Range: trie.NewKeyRange([]byte{0xff})}}) && len(must(f.prover.Scan(nil, tree, trie.Range{}, false, 3, 0))) > 2 {
					t.Errorf("accepted a proof of only an unrelated key of tree %q", tree)
				}
				for index := range min(len(selections), 25) {
					verifyWith(tree, slices.Delete(slices.Clone(selections), index, index+1))
				}
				for part := range 16 {
					withheld := slices.Clone(selections)
					for index := range withheld {
						withheld[index].Parts &^= 1 << part
					}
					verifyWith(tree, withheld)
				}
				for _, key := range listRevealedKeys(f, tree, selections) {
					if !verifyWith(tree, hideKey(selections, key)) {
						t.Errorf("accepted a proof that prunes key %q of tree %q", key, tree)
					}
				}
			}
		})
	}
}

// listRevealedKeys returns up to 25 keys with a long body that selections reveal.
func listRevealedKeys(f *fixture, tree string, selections []trie.Selection) (keys [][]byte) {
	f.prover.Selections = map[string][]trie.Selection{}
	for _, selection := range selections {
		if selection.Parts == 0 {
			continue
		}
		for _, entry := range must(f.prover.Scan(nil, tree, selection.Range, false, 25, 1)) {
			if len(entry.Parts[0]) > trie.MaxInlinePartBytes {
				keys = append(keys, entry.Key)
			}
		}
	}
	return keys[:min(len(keys), 25)]
}

// A server may also prove the query honestly on a state of its own making.
func TestEachOperatorRefusesProofsOfAlteredStates(t *testing.T) {
	f, records := newCommunityFixture(t)
	var omitted, injected, substituted []schema.Record
	for index, record := range records {
		changed := schema.Record{Collection: record.Collection, Fields: maps.Clone(record.Fields)}
		for _, name := range []string{"text", "bio", "reason"} {
			if _, found := changed.Fields[name]; found {
				changed.Fields[name] = "forged"
			}
		}
		added := schema.Record{Collection: record.Collection, Fields: maps.Clone(record.Fields)}
		if id, found := added.Fields["id"].(string); found {
			added.Fields["id"] = id + "x"
		}
		if injected, substituted = append(injected, record, added), append(substituted, changed); index%2 == 0 {
			omitted = append(omitted, record)
		}
	}
	var forgers []*fixture
	for _, forged := range [][]schema.Record{omitted, injected, substituted} {
		forgers = append(forgers, newFixture(t, f.schema, forged))
	}
	for _, operator := range smallCommunity.listOperators() {
		honestAnswer, wrongCount := encodeJSON(f.read(operator.request)), 0
		for _, forger := range forgers {
			if encodeJSON(forger.read(operator.request)) != honestAnswer {
				wrongCount++
			}
			if _, err := f.verify(operator.request, forger.prove(operator.request)); !errors.Is(err, trie.ErrInvalidProof) {
				t.Errorf("%s: error is %v, expected ErrInvalidProof", operator.name, err)
			}
		}
		if wrongCount == 0 {
			t.Errorf("%s: no altered state changes the answer, so the test shows nothing", operator.name)
		}
	}
}

func TestProofOfOneOperatorNeverMisanswersAnother(t *testing.T) {
	f, _ := newCommunityFixture(t)
	operators := smallCommunity.listOperators()
	proofs, refusedCount := make([][]byte, len(operators)), 0
	for index, operator := range operators {
		proofs[index] = f.prove(operator.request)
	}
	for _, operator := range operators {
		expected := f.read(operator.request).Decode()
		for _, proof := range proofs {
			if result, err := f.verify(operator.request, proof); err == nil {
				checkEqual(t, operator.name, result.Decode(), expected)
			} else {
				refusedCount++
			}
		}
	}
	if pairCount := len(operators) * len(operators); refusedCount < pairCount*3/4 {
		t.Fatalf("refused %d of %d pairs, expected at least three quarters", refusedCount, pairCount)
	}
}
