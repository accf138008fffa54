package proofjoin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// writeRecord is what a session remembers of a write until a caller has the outcome, or the result is no
// longer retained. Its JSON form is part of a saved session.
type writeRecord struct {
	Account     string `json:"account"`
	Expiry      int64  `json:"expiry"`
	ContentHash []byte `json:"content_hash"`
	// Targets holds a hash of each document that the write changes. It is empty once the write has a result.
	Targets []uint64 `json:"targets"`
}

func (r *writeRecord) getReference() write.Reference {
	reference := write.Reference{Expiry: r.Expiry}
	copy(reference.ContentHash[:], r.ContentHash)
	return reference
}

func (r *writeRecord) getID() WriteID {
	return WriteID(write.NewResultKey(r.Account, r.getReference()))
}

// hashTargets identifies the documents that operations change. A collision only makes one write of
// a session supersede another one needlessly, which its caller is told.
func hashTargets(operations []write.Operation) []uint64 {
	targets := make([]uint64, 0, len(operations))
	for index := range operations {
		if operation := &operations[index]; operation.Kind != write.Check {
			targets = append(targets, hashTarget(operation, operation.Kind == write.Increment))
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// hashConflicts returns the targets of the writes that operations must follow. Increments commute, so one follows no other.
func hashConflicts(operations []write.Operation) (targets []uint64) {
	for index := range operations {
		operation := &operations[index]
		if operation.Kind == write.Check {
			continue
		}
		if targets = append(targets, hashTarget(operation, false)); operation.Kind != write.Increment && operation.Kind.IsDocumentOperation() {
			targets = append(targets, hashTarget(operation, true))
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// hashTarget identifies the increments of the document of operation, or else its other changes.
func hashTarget(operation *write.Operation, isIncrement bool) uint64 {
	var buffer [256]byte
	name := append(append(append(buffer[:0], operation.Collection...), 0), operation.Key...)
	if operation.Account != nil {
		name = append(name, operation.Account.Owner...)
	}
	if isIncrement {
		name = append(name, '+') // No primary key is a prefix of another.
	}
	hash := sha256.Sum256(name)
	return binary.BigEndian.Uint64(hash[:])
}

// maxUnawaitedCount bounds the records of writes that got their result before any Wait. Each call of a stored session encodes all
// records, so an app that never waits would otherwise get slower with each write.
const maxUnawaitedCount = 64

// unresolvedWrites is a set of records, indexed by target. The zero value is empty.
type unresolvedWrites struct {
	// first is the one record of a set that has no maps yet. Most sessions have one write at a time.
	first    *writeRecord
	firstID  WriteID
	byID     map[WriteID]*writeRecord
	byTarget map[uint64][]*writeRecord
	// sweepCount is the size at which removeExpired next scans the set.
	sweepCount int
	// unawaitedIDs holds the last writes of markUnawaited, oldest first. They may have been removed since.
	unawaitedIDs []WriteID
}

func (u *unresolvedWrites) add(id WriteID, record *writeRecord) {
	if u.buildIndex(); u.byID == nil {
		u.first, u.firstID = record, id
		return
	}
	u.byID[id] = record
	for _, target := range record.Targets {
		u.byTarget[target] = append(u.byTarget[target], record)
	}
}

// buildIndex moves first, if any, into the maps.
func (u *unresolvedWrites) buildIndex() {
	if first := u.first; first != nil {
		u.first, u.byID, u.byTarget = nil, map[WriteID]*writeRecord{}, map[uint64][]*writeRecord{}
		u.add(u.firstID, first)
	}
}

// remove returns the record of id, or nil if the set had none.
func (u *unresolvedWrites) remove(id WriteID) *writeRecord {
	if first := u.first; first != nil && id == u.firstID {
		u.first = nil
		return first
	}
	record := u.byID[id]
	if record == nil {
		return nil
	}
	delete(u.byID, id)
	for _, target := range record.Targets {
		u.byTarget[target] = slices.DeleteFunc(u.byTarget[target], func(other *writeRecord) bool { return other == record })
		if len(u.byTarget[target]) == 0 {
			delete(u.byTarget, target)
		}
	}
	return record
}

// addWithoutTargets adds record as no predecessor of later writes.
func (u *unresolvedWrites) addWithoutTargets(id WriteID, record writeRecord) {
	record.Targets = []uint64{}
	u.add(id, &record)
}

// markUnawaited counts the record of id, if any, toward maxUnawaitedCount, and removes the oldest one beyond that.
func (u *unresolvedWrites) markUnawaited(id WriteID) {
	if u.buildIndex(); u.byID[id] == nil {
		return
	}
	if u.unawaitedIDs = append(u.unawaitedIDs, id); len(u.unawaitedIDs) > maxUnawaitedCount {
		u.remove(u.unawaitedIDs[0])
		u.unawaitedIDs = u.unawaitedIDs[1:]
	}
}

// removeExpired drops, in amortized constant time, records that expired by timestamp.
func (u *unresolvedWrites) removeExpired(timestamp int64) {
	if u.buildIndex(); len(u.byID) < u.sweepCount {
		return
	}
	for id, record := range u.byID {
		if record.Expiry < timestamp {
			u.remove(id)
		}
	}
	u.sweepCount = 2 * len(u.byID)
}

// findPredecessors returns the references that a new write of account with operations must supersede.
// If one cannot be superseded, it returns that record, whose outcome the new write must wait for.
func (u *unresolvedWrites) findPredecessors(account string, operations []write.Operation, certifiedTimestamp int64) ([]write.Reference, *writeRecord) {
	if u.buildIndex(); len(u.byID) == 0 {
		return nil, nil
	}
	var references []write.Reference
	for _, target := range hashConflicts(operations) {
		for _, record := range u.byTarget[target] {
			reference := record.getReference()
			if record.Expiry <= certifiedTimestamp || slices.Contains(references, reference) {
				continue
			}
			if record.Account != account || len(references) == write.MaxSupersedesCount {
				return nil, record
			}
			references = append(references, reference)
		}
	}
	return references, nil
}

// list returns the records by ascending expiry.
func (u *unresolvedWrites) list() []*writeRecord {
	u.buildIndex()
	return slices.SortedFunc(maps.Values(u.byID), func(a, b *writeRecord) int {
		return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), bytes.Compare(a.ContentHash, b.ContentHash))
	})
}
