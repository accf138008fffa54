package engine

import (
	"hash/fnv"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Fingerprint identifies a document among the copies that a record holds. A collision only makes a purge do more.
type Fingerprint = segment.Fingerprint

// ComputeFingerprint returns the 32-bit FNV-1a hash of key. Files and the state store it.
func ComputeFingerprint(key []byte) Fingerprint {
	hash := fnv.New32a()
	_, _ = hash.Write(key) // It never returns an error.
	return Fingerprint(hash.Sum32())
}

// Fingerprinter has, by the name of a tree, the function that appends the fingerprint of each document of which an entry holds a copy.
// The functions are safe for concurrent use. An entry of any other tree may hold a copy of any document.
type Fingerprinter map[string]func(destination []Fingerprint, key []byte, value trie.Value) []Fingerprint

// SchemaEntry names the entry of a state from which its Fingerprinter follows.
type SchemaEntry struct {
	TreeName, Key string
	// NewFingerprinter may return nil, and may retain value.
	NewFingerprinter func(value trie.Value) Fingerprinter
}

// PurgeScope says which former entries a purge erases.
type PurgeScope struct {
	// Trees may have held copies of the documents that have Fingerprints.
	Trees        []string
	Fingerprints []Fingerprint
	// WholeTrees are those of Trees whose former entries are all erased.
	WholeTrees []string
}
