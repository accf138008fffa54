package store

import "github.com/proofjoin/proofjoin/internal/store/nodestore"

// ReadSubtreeAt is Store.ReadSubtree for a directory whose store is not open.
var ReadSubtreeAt = nodestore.ReadSubtreeAt
