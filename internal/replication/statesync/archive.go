package statesync

import (
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ArchiveOffer describes the state that a replica retains for a snapshot of an archive. It travels as JSON.
type ArchiveOffer struct {
	// Metadata is an encoded checkpoint.Metadata.
	Metadata []byte `json:"metadata"`
	Manifest []byte `json:"manifest"`
	// Catalog is the value of the state's schema leaf.
	Catalog trie.Value `json:"catalog"`
	// RestoreHeight is the height at which the cluster resumed after its last restore, or 0.
	RestoreHeight uint64 `json:"restore_height"`
	// PurgeScope covers the takedowns after the height of the archive's previous snapshot.
	PurgeScope store.PurgeScope `json:"purge_scope"`
	// BlockingTasks, unless empty, lists the tasks of a schema change whose data may have copies of a taken-down document. The offer then
	// has no lease and no other field but Metadata.
	BlockingTasks []string `json:"blocking_tasks,omitempty"`
}
