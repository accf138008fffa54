package state

import "github.com/proofjoin/proofjoin/internal/store"

// GetPurgeScope returns what a store must erase for the takedowns, and for the data that was dropped, after afterHeight and up to snapshot.
func GetPurgeScope(snapshot *store.Snapshot, afterHeight uint64) (scope store.PurgeScope, err error) {
	scope.Trees, err = ListTreesToPurge(snapshot, afterHeight)
	scope.WholeTrees = scope.Trees
	return scope, err
}
