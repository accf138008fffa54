package delta_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var treeKinds = map[string]trie.Kind{"plain": trie.Plain, "counted": trie.Counted, "summed": trie.Summed}

// changingState has a tree of each kind, with the same leaves. They share some of their long parts.
type changingState struct {
	*rand.Rand
	testing.TB
	values     map[uint64]trie.Value
	selections map[string][]trie.Selection
	current    *trie.MemoryState
}

const keyCount = 400

func encodeKey(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number*number) }

func newChangingState(t testing.TB, seed uint64) *changingState {
	s := &changingState{Rand: rand.New(rand.NewPCG(seed, 0)), TB: t, values: map[uint64]trie.Value{}, selections: map[string][]trie.Selection{}}
	s.changeLeaves(keyCount)
	for _, name := range slices.Sorted(maps.Keys(treeKinds)) {
		s.changeSelections(name)
	}
	return s
}

func (s *changingState) changeLeaves(count int) {
	for range count {
		parts := make([][]byte, 1+s.IntN(4))
		for index := range parts {
			parts[index] = bytes.Repeat([]byte{byte(s.IntN(40))}, []int{1, 32, 33, 200}[s.IntN(4)])
		}
		if key := s.Uint64N(keyCount); s.IntN(5) == 0 {
			delete(s.values, key)
		} else {
			s.values[key] = trie.NewValue(parts...)
		}
	}
	var leaves []trie.Leaf
	for key, value := range s.values {
		leaves = append(leaves, trie.Leaf{Key: encodeKey(key), Value: value})
	}
	var trees []trie.TreeContent
	for name, kind := range treeKinds {
		trees = append(trees, trie.TreeContent{Name: name, Kind: kind, Leaves: leaves})
	}
	var err error
	if s.current, err = trie.NewMemoryState(trees...); err != nil {
		s.Fatal(err)
	}
}

func (s *changingState) changeSelections(name string) {
	s.selections[name] = nil
	for range 3 {
		start := s.Uint64N(keyCount)
		selected := trie.Range{Start: encodeKey(start), End: encodeKey(start + 1 + s.Uint64N(40))}
		s.selections[name] = append(s.selections[name], trie.Selection{Range: selected, Parts: trie.PartMask(s.IntN(16))})
	}
}

// respond returns what a replica sends after the certificate.
func (s *changingState) respond(held *api.Fingerprints) []byte {
	var encoder delta.Encoder
	const prefix = "certificate"
	response, err := s.current.WriteProof([]byte(prefix), &trie.Writer{HeldParts: encoder.Reset(held)}, s.selections)
	if err != nil {
		s.Fatal(err)
	}
	return encoder.Encode(response, len(prefix))[len(prefix):]
}

// read verifies a proof, and returns the keys and the selected parts of all selections.
func (s *changingState) read(data []byte, heldParts []trie.LongPart) (texts []string, err error) {
	var proof trie.Proof
	if err := proof.Verify(data, s.current.Root(), heldParts...); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(s.selections)) {
		for _, selection := range s.selections[name] {
			entries, err := proof.Scan(nil, name, selection.Range, false, keyCount, selection.Parts)
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				for index, part := range entry.Parts {
					if selection.Parts>>index&1 != 0 {
						texts = append(texts, fmt.Sprintf("%x %d %x", entry.Key, index, part))
					}
				}
			}
		}
	}
	return texts, nil
}

// readDelta fails the test if data is accepted and gives other entries than the whole proof.
func (s *changingState) readDelta(base *delta.Base, data []byte) (proof []byte, err error) {
	if proof, err = base.Expand(data); err != nil {
		return nil, err
	}
	actual, err := s.read(proof, base.Parts)
	if err != nil {
		return nil, err
	}
	if expected, err := s.read(s.respond(&api.Fingerprints{}), nil); err != nil || !reflect.DeepEqual(actual, expected) {
		s.Fatalf("the delta gives %v, and the whole proof %v with the error %v", actual, expected, err)
	}
	return proof, nil
}

func newBase(proof []byte, heldParts []trie.LongPart) *delta.Base {
	return delta.NewHeldProof(proof, heldParts).NewRefreshBase()
}

func TestChainOfDeltasGivesTheEntriesOfWholeProofs(t *testing.T) {
	for seed := range uint64(20) {
		s := newChangingState(t, seed)
		base, wholeBytes, deltaBytes := newBase(s.respond(&api.Fingerprints{}), nil), 0, 0
		for range 12 {
			if s.changeLeaves(s.IntN(6)); s.IntN(4) == 0 {
				s.changeSelections("counted")
			}
			response := s.respond(&base.Fingerprints)
			proof, err := s.readDelta(base, response)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			wholeBytes, deltaBytes = wholeBytes+len(s.respond(&api.Fingerprints{})), deltaBytes+len(response)
			base = newBase(proof, base.Parts)
		}
		if 3*deltaBytes > wholeBytes {
			t.Errorf("seed %d: the deltas have %d bytes, expected at most a third of %d", seed, deltaBytes, wholeBytes)
		}
	}
}

func TestDeltaOfAnUnchangedProofIsAFewCopies(t *testing.T) {
	s := newChangingState(t, 1)
	for name := range treeKinds {
		s.selections[name] = []trie.Selection{{Parts: trie.AllParts}}
	}
	base := newBase(s.respond(&api.Fingerprints{}), nil)
	response := s.respond(&base.Fingerprints)
	if _, err := s.readDelta(base, response); err != nil || len(response) > 100 {
		t.Errorf("the delta has %d bytes and the error %v, expected at most 100", len(response), err)
	}
}

func TestOtherPageReusesJoinedPartsAndUpperLevels(t *testing.T) {
	s := newChangingState(t, 1)
	joined := bytes.Repeat([]byte("joined"), 100)
	for key := range uint64(keyCount) {
		s.values[key] = trie.NewValue(fmt.Appendf(nil, "%040d", key), joined)
	}
	s.changeLeaves(0)
	selectPage := func(start uint64) {
		s.selections = map[string][]trie.Selection{"plain": {{Range: trie.Range{Start: encodeKey(start), End: encodeKey(start + 10)}, Parts: trie.AllParts}}}
	}
	selectPage(300)
	base := delta.NewHeldProof(s.respond(&api.Fingerprints{}), nil).NewOtherPageBase()
	selectPage(310)
	response := s.respond(&base.Fingerprints)
	savedBytes, expected := len(s.respond(&api.Fingerprints{}))-len(response), len(joined)+4*trie.HashBytes
	if _, err := s.readDelta(base, response); err != nil || len(base.Parts) != 1 || savedBytes < expected {
		t.Errorf("%d parts are named and %d bytes saved, with the error %v; expected 1 and at least %d", len(base.Parts), savedBytes, err, expected)
	}
}

func TestRequestWithoutFingerprintsGetsTheWholeProof(t *testing.T) {
	s := newChangingState(t, 1)
	if expected, err := s.current.AppendProof(nil, s.selections); err != nil || !bytes.Equal(s.respond(&api.Fingerprints{}), expected) {
		t.Errorf("the response differs from the proof, whose error is %v", err)
	}
}

func TestLargeProofIsNamedInPart(t *testing.T) {
	s := newChangingState(t, 1)
	for key := range uint64(3000) {
		s.values[keyCount+key] = trie.NewValue(fmt.Appendf(nil, "%040d", key))
	}
	s.changeLeaves(0)
	s.selections["plain"] = []trie.Selection{{Parts: trie.AllParts}}
	base := newBase(s.respond(&api.Fingerprints{}), nil)
	s.changeLeaves(10)
	if _, err := s.readDelta(base, s.respond(&base.Fingerprints)); err != nil || len(base.Fingerprints.Parts)+len(base.Fingerprints.Nodes) > 7000 {
		t.Errorf("the fingerprints have %d and %d bytes, and the error is %v", len(base.Fingerprints.Parts), len(base.Fingerprints.Nodes), err)
	}
}

func TestClaimThatNothingChangedFails(t *testing.T) {
	s := newChangingState(t, 1)
	base := newBase(s.respond(&api.Fingerprints{}), nil)
	unchanged := s.respond(&base.Fingerprints)
	s.values[0] = trie.NewValue([]byte("changed"))
	s.changeLeaves(0)
	if _, err := s.readDelta(base, unchanged); !errors.Is(err, trie.ErrInvalidProof) {
		t.Errorf("the error is %v, expected an invalid proof", err)
	}
}

// A changed delta may still be right, if it refers to an equal part, which readDelta checks.
func FuzzDeltaFailsOrGivesTheRightEntries(f *testing.F) {
	s := newChangingState(f, 1)
	base := newBase(s.respond(&api.Fingerprints{}), nil)
	s.changeLeaves(2)
	honest := s.respond(&base.Fingerprints)
	for index := 1; index < len(honest); index += 3 {
		changed := bytes.Clone(honest)
		changed[index] ^= 1 << (index % 8)
		f.Add(changed[1:])
		f.Add(honest[1:index])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		local := *s
		local.TB = t
		if proof, err := local.readDelta(base, append([]byte{delta.Version}, data...)); err == nil {
			newBase(proof, base.Parts)
		} else if !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("the error is %v, expected an invalid proof", err)
		}
	})
}

// The server's own input is the fingerprints, which may be any bytes.
func TestAnyFingerprintsGiveADeltaOfBoundedSize(t *testing.T) {
	s := newChangingState(t, 1)
	whole := s.respond(&api.Fingerprints{})
	named := newBase(whole, nil).Fingerprints
	for _, list := range [][]byte{make([]byte, api.FingerprintBytes), named.Parts[:api.FingerprintBytes], named.Nodes[:api.FingerprintBytes]} {
		repeated := bytes.Repeat(list, api.MaxFingerprintCount)
		if response := s.respond(&api.Fingerprints{Parts: repeated, Nodes: repeated}); len(response) > len(whole)+len(whole)/10 {
			t.Errorf("the delta has %d bytes, and the whole proof %d", len(response), len(whole))
		}
	}
}
