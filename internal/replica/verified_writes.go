package replica

import (
	"crypto/sha256"
	"sync"
)

// verifiedWrites remembers the latest writes that are well formed and validly signed, by the SHA-256 of all their
// bytes. It is safe for concurrent use.
type verifiedWrites struct {
	// generationLength is the number of writes at which current replaces previous.
	generationLength int

	mutex             sync.Mutex
	current, previous map[[sha256.Size]byte]bool
}

// newVerifiedWrites returns a set that takes at most about byteCount bytes, within 1 and 64 MiB.
func newVerifiedWrites(byteCount int64) *verifiedWrites {
	const entryBytes = 64
	return &verifiedWrites{
		generationLength: int(min(max(byteCount, 1<<20), 64<<20) / (2 * entryBytes)),
		current:          map[[sha256.Size]byte]bool{}, previous: map[[sha256.Size]byte]bool{},
	}
}

func (v *verifiedWrites) addWrite(data []byte) {
	digest := sha256.Sum256(data)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.current) >= v.generationLength {
		clear(v.previous)
		v.current, v.previous = v.previous, v.current
	}
	v.current[digest] = true
}

func (v *verifiedWrites) hasWrite(data []byte) bool {
	digest := sha256.Sum256(data)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.current[digest] || v.previous[digest]
}
