package state

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// restoredTakedownBatchSize bounds the memory of one commit, since each document may have many copies.
const restoredTakedownBatchSize = 64

// TakedownSet has the primary keys of the tombstones of takedowns. Such a key has only the hash of its document's key.
type TakedownSet map[string]bool

// AddState adds the takedowns of snapshot.
func (s TakedownSet) AddState(snapshot *store.Snapshot) error {
	current, err := LoadCatalog(snapshot)
	if err != nil {
		return err
	}
	tombstones := current.Active.Tombstones
	return snapshot.Tree(tombstones.Primary().Tree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		if tombstones.Fields[schema.TombstoneTakedown].ReadBodyValue(value.GetPart(schema.BodyPart).Data).Bool() {
			s[string(key)] = true
		}
		return true
	})
}

// AddOperations adds the takedowns that snapshot has executed above afterHeight, by RulesVersion5 or later. Unlike AddState, it also finds
// those of a collection that has been dropped since.
func (s TakedownSet) AddOperations(snapshot *store.Snapshot, afterHeight uint64) error {
	return visitFingerprints(snapshot, afterHeight, func(_ store.Fingerprint, collectionName string, keyHash []byte) {
		if len(keyHash) == sha256.Size {
			s[string(write.AppendHashedTombstoneKey(nil, collectionName, [sha256.Size]byte(keyHash)))] = true
		}
	})
}

// restoredTakedown is a takedown that a restore repeats. documentKey is nil if the state lacks the document.
type restoredTakedown struct {
	collectionName            string
	tombstoneKey, documentKey []byte
	// deletedOwner, unless empty, makes it the deletion of that account instead.
	deletedOwner string
}

// ApplyTakedowns repeats, outside of any block, those of takedowns that the latest snapshot lacks, and returns their number. It omits
// those of collections that the snapshot lacks. Its result depends only on its arguments and the state. It calls onCommit after each commit.
func (m *Machine) ApplyTakedowns(takedowns TakedownSet, height uint64, timestamp int64, onCommit func() error) (int, error) {
	missing, err := m.listMissingTakedowns(takedowns)
	if err != nil {
		return 0, fmt.Errorf("find the documents to take down: %w", err)
	}
	for batch := range slices.Chunk(missing, restoredTakedownBatchSize) {
		if err := m.commitRestoredTakedowns(batch, height, timestamp, onCommit); err != nil {
			return 0, err
		}
	}
	return len(missing), nil
}

func (m *Machine) commitRestoredTakedowns(batch []restoredTakedown, height uint64, timestamp int64, onCommit func() error) error {
	b := m.newBlockExecution(Input{Height: height, Timestamp: timestamp, Rules: m.rules})
	b.previousRules, b.submit = m.rules, func(prepared *PreparedGroup) error {
		_, _, err := m.Commit(prepared)
		return err
	}
	if err := b.skipJobs(); err != nil {
		return err
	}
	if err := b.executeWithoutLimit(group{isLast: true, restoredTakedowns: batch}); err != nil {
		return err
	}
	return onCommit()
}

// listMissingTakedowns returns them in the order of their tombstones. It scans the keys of each collection that has one.
func (m *Machine) listMissingTakedowns(takedowns TakedownSet) (missing []restoredTakedown, err error) {
	snapshot, applied := m.store.Latest(), TakedownSet{}
	if err := applied.AddState(snapshot); err != nil {
		return nil, err
	}
	var keys []string
	for key := range takedowns {
		if !applied[key] {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	indexByKey, sources := map[string]int{}, map[*schema.Collection]bool{}
	for _, key := range keys {
		if source, err := write.FindTombstoneSource(m.catalog.Active, []byte(key)); err == nil {
			indexByKey[key], sources[source] = len(missing), true
			missing = append(missing, restoredTakedown{collectionName: source.Name, tombstoneKey: []byte(key)})
		}
	}
	var tombstoneKey []byte
	for source := range sources {
		if err := snapshot.Tree(source.Primary().Tree).ScanKeys(trie.Range{}, false, 0, func(key []byte) bool {
			tombstoneKey = write.AppendTombstoneKey(tombstoneKey[:0], source, key)
			if index, isFound := indexByKey[string(tombstoneKey)]; isFound {
				missing[index].documentKey = slices.Clone(key)
			}
			return true
		}); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

func (e *execution) applyRestoredTakedowns() {
	for _, takedown := range e.restoredTakedowns {
		if takedown.deletedOwner != "" {
			e.startRestoredDeletion(takedown.deletedOwner)
			continue
		}
		source := e.collectionsByName[takedown.collectionName]
		if takedown.documentKey != nil {
			e.takeDownDocument(e.loadDocument(source, takedown.documentKey))
			continue
		}
		e.setTombstone(source, e.loadDocument(e.getCollection(e.schema.Tombstones), takedown.tombstoneKey), true)
		e.recordTakedown(source) // An older snapshot of the archive may have a version.
	}
}
