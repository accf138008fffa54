package engine

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The errors that callers distinguish with errors.Is.
var (
	// ErrCorrupt means that the data on disk fails a checksum or a hash.
	ErrCorrupt = segment.ErrCorrupt
	// ErrUnrepaired accompanies ErrCorrupt if the damage is limited to a subtree that no peer has supplied so far.
	ErrUnrepaired = errors.New("no peer supplied the damaged data")
	// ErrUnknownVersion means that another engine, or a later version of the program, wrote the store.
	ErrUnknownVersion = segment.ErrUnknownVersion
	// ErrDiskFull means that a write found no free space. The previous checkpoint is intact, and
	// the operation can be repeated.
	ErrDiskFull = segment.ErrDiskFull
	// ErrClosed means that an operation needed the disk after Close.
	ErrClosed = segment.ErrClosed
	// ErrExpired means that Store.ExpireBefore has passed a snapshot, and that its memory may be reused.
	ErrExpired = errors.New("snapshot has expired")
	// ErrProofTooLarge means that a proof exceeds Prover.MaxProofBytes or a limit of the verifier.
	ErrProofTooLarge = trie.ErrProofTooLarge
	// ErrUncached means that a proof exceeds Prover.MaxUncachedBytes. It may succeed later, with the leaves that it has cached.
	ErrUncached = errors.New("the cache has no room for the leaves of the proof")
	// ErrInvalidChunk means that a manifest or a chunk does not match the expected root.
	ErrInvalidChunk = errors.New("invalid state chunk")
)
