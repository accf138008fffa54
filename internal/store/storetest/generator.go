package storetest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Generator draws keys from a small alphabet, so that they collide and share long prefixes.
type Generator struct{ *rand.Rand }

// NewGenerator returns the generator of seed.
func NewGenerator(seed uint64) Generator { return Generator{rand.New(rand.NewPCG(seed, 0))} }

// DrawKey returns a key that ends with its only 0x55 byte, so that keys are prefix-free.
func (g Generator) DrawKey() []byte {
	key := bytes.Repeat([]byte{7}, g.IntN(2)*g.IntN(3)*4)
	for range g.IntN(6) {
		key = append(key, []byte{0, 1, 0x40, 0x80, 0xff}[g.IntN(5)])
	}
	return append(key, 0x55)
}

// DrawBound returns a key, a prefix of one, or an extension of either.
func (g Generator) DrawBound() []byte {
	bound := g.DrawKey()
	if g.IntN(2) == 0 {
		bound = bound[:g.IntN(len(bound))]
	}
	return append(bound, []byte{0, 0x80}[g.IntN(2):][:g.IntN(3)/2]...)
}

// DrawRange returns a range, which may be empty.
func (g Generator) DrawRange() trie.Range {
	r := trie.Range{Start: g.DrawBound(), End: g.DrawBound()}
	switch g.IntN(6) {
	case 0:
		return trie.NewPrefixRange(r.Start)
	case 1:
		r.End = nil
	case 2, 3, 4:
		if r.IsEmpty() {
			r.Start, r.End = r.End, r.Start
		}
	}
	return r
}

// DrawValue returns a value with short and long parts.
func (g Generator) DrawValue() trie.Value {
	parts := make([][]byte, g.IntN(4))
	for index := range parts {
		parts[index] = bytes.Repeat([]byte{byte(g.IntN(3))}, []int{0, 1, 9, 32, 33, 150}[g.IntN(6)])
	}
	return trie.NewValue(parts...)
}

// DrawModel returns a model of at most entryCount entries.
func (g Generator) DrawModel(entryCount int) Model {
	expected := NewModel()
	for range entryCount {
		expected[g.IntN(len(expected))][string(g.DrawKey())] = g.DrawValue()
	}
	return expected
}

// BatchTree has the methods of the store's type of that name.
type BatchTree interface {
	Put(key []byte, value trie.Value)
	PutParts(key []byte, parts []trie.Part)
	Delete(key []byte)
	DeleteRange(r trie.Range) error
}

// ApplyChanges makes the same random changes to expected and to the trees of a batch.
func (g Generator) ApplyChanges(t testing.TB, expected Model, getTree func(name string, kind trie.Kind) BatchTree) {
	t.Helper()
	deletePercent := []int{0, 20, 90}[g.IntN(3)]
	for range []int{0, 1, 5, 40, 400}[g.IntN(5)] {
		index := g.IntN(len(expected))
		tree, key := getTree(GetTreeName(index), trie.Kind(index)), g.DrawKey()
		switch draw := g.IntN(400); {
		case draw == 0:
			r := g.DrawRange()
			requireNoError(t, tree.DeleteRange(r))
			maps.DeleteFunc(expected[index], func(key string, _ trie.Value) bool { return r.Contains([]byte(key)) })
		case draw < 20:
			key = g.DrawBound()
			fallthrough
		case g.IntN(100) < deletePercent:
			tree.Delete(key)
			delete(expected[index], string(key))
		case draw < 200 && len(expected[index][string(key)]) > 0:
			// The other parts stay, so a delta can omit them.
			parts := expected[index][string(key)].AppendParts(nil)
			parts[g.IntN(len(parts))] = g.DrawValue().GetPart(0)
			expected[index][string(key)] = trie.AppendValue(nil, parts...)
			tree.PutParts(key, parts)
		default:
			expected[index][string(key)] = g.DrawValue()
			tree.Put(key, expected[index][string(key)])
		}
	}
}
