package storage

import "errors"

// The errors that callers distinguish with errors.Is.
var (
	// ErrCorrupt means that the data on disk fails a checksum or a hash. The store must be replaced.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrDiskFull means that a write found no free space. The previous checkpoint is intact, and
	// the operation can be repeated.
	ErrDiskFull = errors.New("disk is full")
	// ErrUnknownVersion means that the store was written in a format that this code does not read.
	ErrUnknownVersion = errors.New("unknown store format version")
	// ErrClosed means that an operation needed the disk after Close.
	ErrClosed = errors.New("store is closed")
	// ErrInvalidChunk means that a manifest or a chunk does not match the expected root.
	ErrInvalidChunk = errors.New("invalid state chunk")
)
