package trie

// LongPart is an element of a proof's list of long parts: a part with its hash, or the hash alone.
// Only this package sets the two, so they always agree.
type LongPart struct {
	hash Hash
	// data is the part, or its hash if it is withheld.
	data     []byte
	withheld bool
}

// NewRevealedPart returns the element that holds data, which it aliases.
func NewRevealedPart(data []byte) LongPart { return LongPart{hash: HashPart(data), data: data} }

// NewWithheldPart returns the element that holds only hash.
func NewWithheldPart(hash Hash) LongPart { return LongPart{hash: hash, data: hash[:], withheld: true} }

// GetHash returns HashPart of the part.
func (p *LongPart) GetHash() Hash { return p.hash }

// IsWithheld reports whether p holds only the hash.
func (p *LongPart) IsWithheld() bool { return p.withheld }

// GetData returns the part, or its hash if it is withheld. The caller must not modify it.
func (p *LongPart) GetData() []byte { return p.data }

// Len returns the length of the part, or of its hash if it is withheld.
func (p *LongPart) Len() int { return len(p.data) }
