package trie

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNamePathHasExactlyTheLabelsThatTheNameStartsWith(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func() (name string) {
		for range 1 + random.IntN(4) {
			name += []string{"a", "b", "/", "\x01", "posts/by_"}[random.IntN(5)]
		}
		return name
	}
	for range 300 {
		var trees []TreeRoot
		for range 1 + random.IntN(20) {
			if name := drawName(); !slices.ContainsFunc(trees, func(tree TreeRoot) bool { return tree.Name == name }) {
				trees = append(trees, TreeRoot{Name: name})
			}
		}
		directory := NewDirectory(trees)
		for range 20 {
			name := drawName()
			path := directory.findPath(name)
			var checkNode func(node *staticNode, knownBits int)
			checkNode = func(node *staticNode, knownBits int) {
				bit := FindCritBit(appendDirectoryKey(nil, name), node.key)
				if expected := bit < 0 || bit >= knownBits; path.opens(node, knownBits) != expected {
					t.Fatalf("name %q opens the first %d bits of %q: %v, expected %v", name, knownBits, node.key, !expected, expected)
				}
				if node.left != nil {
					checkNode(node.left, node.bit+1)
					checkNode(node.right, node.bit+1)
				}
			}
			checkNode(directory.root, 0)
		}
	}
}
