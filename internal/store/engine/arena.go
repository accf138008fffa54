package engine

// Arena allocates byte slices that share blocks. Its slices stay valid for as long as they are referenced.
type Arena struct {
	block []byte
	// fullBytes is the size of the blocks that were filled since the last reset.
	fullBytes int
}

const (
	minArenaBlockBytes = 1 << 10
	maxArenaBlockBytes = 64 << 10
	// MaxReusedArenaBytes bounds the block that Reset allocates.
	MaxReusedArenaBytes = 8 << 20
)

// Allocate returns an empty slice with the given capacity.
func (a *Arena) Allocate(capacity int) []byte {
	if capacity > cap(a.block)-len(a.block) {
		a.fullBytes += len(a.block)
		a.block = make([]byte, 0, max(capacity, minArenaBlockBytes, min(2*cap(a.block), maxArenaBlockBytes)))
	}
	start := len(a.block)
	a.block = a.block[:start+capacity]
	return a.block[start:start:len(a.block)]
}

// Reset invalidates the slices allocated so far, and keeps one block that would have held them all.
func (a *Arena) Reset() {
	if usedBytes := a.fullBytes + len(a.block); a.fullBytes > 0 && usedBytes <= MaxReusedArenaBytes {
		a.block = make([]byte, 0, usedBytes+usedBytes/4)
	}
	a.block, a.fullBytes = a.block[:0], 0
}

// NewArena returns an arena whose first block has exactly capacity bytes. The zero value is ready for use too.
func NewArena(capacity int) Arena { return Arena{block: make([]byte, 0, capacity)} }

// Copy returns a copy of data.
func (a *Arena) Copy(data []byte) []byte { return append(a.Allocate(len(data)), data...) }
