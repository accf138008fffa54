package nodetest

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// GenerateEntries returns up to maxCount sorted entries. The keys are prefix-free, and share prefixes of many lengths.
// The values mix small leaves, inline parts and long parts.
func GenerateEntries(random *rand.Rand, maxCount int) []trie.Leaf {
	entries := make([]trie.Leaf, maxCount)
	prefix := generateBytes(random, []int{0, 3, 40, trie.MaxKeyBytes - 13}[random.IntN(4)])
	maxPartBytes := []int{1, 8, 40, 600}[random.IntN(4)]
	for index := range entries {
		parts := make([][]byte, random.IntN(4))
		for partIndex := range parts {
			parts[partIndex] = generateBytes(random, random.IntN(maxPartBytes))
		}
		key := slices.Concat(prefix, generateBytes(random, random.IntN(13)), []byte{0})
		entries[index] = trie.Leaf{Key: key, Value: trie.NewValue(parts...)}
	}
	slices.SortFunc(entries, func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(entries, func(a, b trie.Leaf) bool { return bytes.Equal(a.Key, b.Key) })
}

// generateBytes uses few distinct bytes, and never 0, which ends a key.
func generateBytes(random *rand.Rand, length int) []byte {
	const alphabet = "\x01\x02\x41\x80\xff"
	data := make([]byte, length)
	for index := range data {
		data[index] = alphabet[random.IntN(len(alphabet))]
	}
	return data
}
