package state

import "github.com/proofjoin/proofjoin/internal/store"

// ListTreesToPurge returns the Trees of GetPurgeScope.
func ListTreesToPurge(snapshot *store.Snapshot, afterHeight uint64) ([]string, error) {
	scope, err := GetPurgeScope(snapshot, afterHeight)
	return scope.Trees, err
}
