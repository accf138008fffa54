package flow

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
)

// signatureSuffix identifies a write, or the last segment of one, by its last bytes. Those are its signature.
type signatureSuffix [ed25519.SignatureSize]byte

func getSignatureSuffix(data []byte) (suffix signatureSuffix) {
	copy(suffix[:], data[max(len(data)-len(suffix), 0):])
	return suffix
}

// Deferrals holds the writes that executed blocks have deferred, until a later block takes them or their calls have timed out.
// Every replica keeps one, so that a new leader proposes them before the writes that supersede them, and need not measure them again.
//
// The zero value is empty. It is not safe for concurrent use.
type Deferrals struct {
	writes    map[signatureSuffix]*deferral
	lastIndex int
}

type deferral struct {
	data      []byte
	allowance work.Units
	// index orders the writes by their first deferral. deferralTime is that of the last.
	index        int
	deferralTime time.Time
	// queuedTerm is the term whose Queue has the write, or 0.
	queuedTerm uint64
}

// AddBlock takes the writes of an executed block, and those that it has deferred.
func (d *Deferrals) AddBlock(now time.Time, writes [][]byte, deferred Batch) {
	next := make(map[signatureSuffix]*deferral, len(deferred.Writes))
	for index, data := range deferred.Writes {
		d.lastIndex++
		added := &deferral{data: data, allowance: deferred.Allowances[index], index: d.lastIndex, deferralTime: now}
		if earlier := d.writes[getSignatureSuffix(data)]; earlier != nil {
			added.index = earlier.index
		}
		next[getSignatureSuffix(data)] = added
	}
	for index := 0; index < len(writes) && len(d.writes) > 0; index++ {
		delete(d.writes, getSignatureSuffix(writes[index]))
	}
	for suffix, earlier := range d.writes {
		if now.Sub(earlier.deferralTime) <= maxStall {
			next[suffix] = earlier
		}
	}
	d.writes = next
}

// TakeUnqueued returns the writes that it has not yet returned for term, which is that of this replica as the leader.
func (d *Deferrals) TakeUnqueued(term uint64) (batch Batch) {
	for _, waiting := range slices.SortedFunc(maps.Values(d.writes), func(a, b *deferral) int { return cmp.Compare(a.index, b.index) }) {
		if waiting.queuedTerm != term {
			waiting.queuedTerm = term
			batch.add(waiting.data, waiting.allowance)
		}
	}
	return batch
}
