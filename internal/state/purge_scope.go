package state

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// fingerprintsTree has, from RulesVersion4 on, a key for each takedown operation: its height, the fingerprint of the document, and
// the name of its collection as a key component. So a replica knows what to erase after a restart or a state sync too.
// From RulesVersion5 on, the SHA-256 of the primary key follows. So a restore can repeat a takedown whose tombstone was dropped with its collection.
const (
	fingerprintsTree = "$fingerprints"
	fingerprintBytes = 4
)

func isTakedownRecord(record changes.Record) bool { return record.Kind == changes.Takedown }

// writeFingerprints adds the takedowns of the group to fingerprintsTree. No execution reads that, and its work is part of the operation's.
func (e *execution) writeFingerprints(batch *store.Batch) {
	for _, record := range e.records {
		if e.rules >= RulesVersion4 && isTakedownRecord(record) {
			key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, e.height), uint32(store.ComputeFingerprint(record.Key)))
			if key = append(key, getTakedownKey(record.Collection)...); e.rules >= RulesVersion5 {
				keyHash := sha256.Sum256(record.Key)
				key = append(key, keyHash[:]...)
			}
			batch.Tree(fingerprintsTree, trie.Plain).Put(key, nil)
		}
	}
}

// visitFingerprints calls visit for each takedown of fingerprintsTree above afterHeight. keyHash is empty for one of RulesVersion4.
func visitFingerprints(snapshot *store.Snapshot, afterHeight uint64, visit func(fingerprint store.Fingerprint, collectionName string, keyHash []byte)) error {
	keys := trie.Range{Start: binary.BigEndian.AppendUint64(nil, afterHeight+1)}
	if err := snapshot.Tree(fingerprintsTree).ScanKeys(keys, false, 0, func(key []byte) bool {
		name, keyHash := schema.String.CutComponent(key[heightBytes+fingerprintBytes:])
		visit(store.Fingerprint(binary.BigEndian.Uint32(key[heightBytes:])), string(schema.String.DecodeComponent(name)), keyHash)
		return true
	}); err != nil {
		return fmt.Errorf("read the fingerprints of the takedowns: %w", err)
	}
	return nil
}

// GetPurgeScope returns what a store must erase for the takedowns, and for the data that was dropped, after afterHeight and up to snapshot.
func GetPurgeScope(snapshot *store.Snapshot, afterHeight uint64) (scope store.PurgeScope, err error) {
	hasFingerprint := map[string]bool{}
	if err := visitFingerprints(snapshot, afterHeight, func(fingerprint store.Fingerprint, collectionName string, _ []byte) {
		scope.Fingerprints, hasFingerprint[collectionName] = append(scope.Fingerprints, fingerprint), true
	}); err != nil {
		return scope, err
	}
	if scope.WholeTrees, err = listTreesToPurge(snapshot, afterHeight, nil); err != nil {
		return scope, err
	}
	scope.Trees, err = listTreesToPurge(snapshot, afterHeight, hasFingerprint)
	return scope, err
}

// ListTasksWithErasedData returns the tasks of current, the catalog of snapshot, that have yet to remove dropped data, if anything has been
// erased after afterHeight. A takedown changes no dropped data, so that may still have copies of its document.
func ListTasksWithErasedData(snapshot *store.Snapshot, current *catalog.Catalog, afterHeight uint64) ([]catalog.Task, error) {
	tasks := slices.DeleteFunc(current.ListTasks(), func(task catalog.Task) bool {
		return task.Kind != catalog.ClearTree && task.Kind != catalog.TrimEntries && task.Kind != catalog.EraseFields
	})
	if len(tasks) == 0 {
		return nil, nil
	}
	scope, err := GetPurgeScope(snapshot, afterHeight)
	// The change stream is no dropped data.
	if err != nil || !slices.ContainsFunc(scope.Trees, func(name string) bool { return name != changes.Tree }) {
		return nil, err
	}
	return tasks, nil
}
