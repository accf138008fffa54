package pagestore

import "github.com/proofjoin/proofjoin/internal/store/engine"

// The types that package engine defines for every engine.
//
//nolint:revive // The aliased types have the documentation.
type (
	Options    = engine.Options
	Statistics = engine.Statistics
	TreeSize   = engine.TreeSize
	ScanWindow = engine.ScanWindow
	TreeSpan   = engine.TreeSpan
	Pin        = engine.Pin
)

// The errors that callers distinguish with errors.Is. Package engine documents them.
var (
	ErrCorrupt        = engine.ErrCorrupt
	ErrUnknownVersion = engine.ErrUnknownVersion
	ErrDiskFull       = engine.ErrDiskFull
	ErrClosed         = engine.ErrClosed
	ErrExpired        = engine.ErrExpired
	ErrProofTooLarge  = engine.ErrProofTooLarge
	ErrInvalidChunk   = engine.ErrInvalidChunk
)
