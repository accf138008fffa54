package trust

import "sync/atomic"

// SessionHeight is the lowest height at which a session accepts its next answer. The zero value
// accepts any. It is safe for concurrent use.
type SessionHeight struct{ height atomic.Uint64 }

// Load returns the height.
func (s *SessionHeight) Load() uint64 { return s.height.Load() }

// Raise reports false, and changes nothing, if the session has seen a greater height.
func (s *SessionHeight) Raise(height uint64) bool {
	for {
		current := s.height.Load()
		if height <= current || s.height.CompareAndSwap(current, height) {
			return height >= current
		}
	}
}
