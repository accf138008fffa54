package store

import (
	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// IsFileName reports whether name is that of an entry that a store of any format creates in its directory.
// The replacement of a store deletes exactly those, so it must cover each new kind of file.
func IsFileName(name string) bool { return segment.IsFileName(name) || formatv1.IsFileName(name) }
