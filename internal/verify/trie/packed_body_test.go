package trie_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	packedTime = "\x80\x06\x00\x00\x01\x02\x03\x04"
	packedKey  = "go\x00" + packedTime + "p1\x00"
	packedText = "\x29a text of forty bytes, so that it is long"
	packedBody = "\x01\x04ann\x03go\x09" + packedTime + packedText
)

// provePacked returns the proof of a state with one leaf, and how many bytes its packing saves.
func provePacked(t *testing.T, key, body []byte) (data []byte, root trie.Hash, savedBytes int) {
	state, err := trie.NewMemoryState(trie.TreeContent{Name: "tree", Leaves: []trie.Leaf{{Key: key, Value: trie.NewValue(body, body)}}})
	if err != nil {
		t.Fatal(err)
	}
	selections := map[string][]trie.Selection{"tree": {{Parts: trie.AllParts}}}
	data, packErr := state.WriteProof(nil, &trie.Writer{PacksBodies: true}, selections)
	whole, err := state.AppendProof(nil, selections)
	if err := errors.Join(err, packErr); err != nil {
		t.Fatal(err)
	}
	return data, state.Root(), len(whole) - len(data)
}

func TestPackedBodyOmitsTheFieldsOfItsKey(t *testing.T) {
	for key, expected := range map[string]int{packedKey: 12, "ann\x00" + packedTime + "p1\x00": 13, packedTime: 9, "p1\x00": 0} {
		if _, _, savedBytes := provePacked(t, []byte(key), []byte(packedBody)); savedBytes != expected {
			t.Errorf("key %q saves %d bytes, expected %d", key, savedBytes, expected)
		}
	}
}

func TestEveryChangeOfAPackedProofFails(t *testing.T) {
	data, root, _ := provePacked(t, []byte(packedKey), []byte(packedBody))
	for index := range data {
		for mask := 1; mask < 256; mask++ {
			changed := bytes.Clone(data)
			changed[index] ^= byte(mask)
			if err := new(trie.Proof).Verify(changed, root); !errors.Is(err, trie.ErrInvalidProof) {
				t.Fatalf("byte %d xor %#x gives the error %v, expected an invalid proof", index, mask, err)
			}
		}
	}
}

func FuzzPackedBodyUnpacksToItself(f *testing.F) {
	long := strings.Repeat("x", 126)
	for _, seed := range [][2]string{
		{packedKey, packedBody}, {packedKey, packedBody[:40]}, {packedKey, "\x02" + packedBody[1:]}, {"go", packedBody},
		{packedKey, "\x01\x00\x01\x00\x03go" + packedText}, {packedKey, "\x01\x00\x00\x00\x00\x03go" + packedText},
		{"a\x00b\x00", "\x01\x04a\x00b" + packedText}, {"\x00", "\x01\x01" + packedText},
		{long + "\x00", "\x01\x7f" + long + packedText}, {"go\x00", "\x01\x7f" + long + "\x7f" + long + "\x7f" + long + "\x03go"},
		{long + "x\x00", "\x01\x80\x01" + long + "x"},
	} {
		f.Add([]byte(seed[0]), []byte(seed[1]))
	}
	f.Fuzz(func(t *testing.T, key, body []byte) {
		trie.AppendUnpackedBody(nil, key, body) // Any input is refused or unpacked without a panic.
		if len(key) == 0 || len(key) > trie.MaxKeyBytes || len(body) == 0 || len(body) > trie.MaxPartBytes {
			return
		}
		data, root, savedBytes := provePacked(t, key, body)
		var proof trie.Proof
		if err := proof.Verify(data, root); err != nil || savedBytes < 0 {
			t.Fatalf("packing saves %d bytes and gives the error %v", savedBytes, err)
		}
		if entries, err := proof.Lookup(nil, "tree", [][]byte{key}, trie.AllParts); err != nil || !bytes.Equal(entries[0].Parts[1], body) {
			t.Fatalf("the entries are %q with the error %v, expected the body %q", entries, err, body)
		}
	})
}
