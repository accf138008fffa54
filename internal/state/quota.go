package state

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// A quota limits the operations that only its ownership permits to an account. See journal/quotas.md.
//
// Invariant: collection.storedBytes has the size of each owner's current documents, whoever wrote them, or of the scanned ones
// while isCountingBytes.

// ratesTree maps the last microsecond of a window, big-endian, and a hash of a collection, its period and an account to the
// number of counted operations in that window. Each block prunes the windows that have ended.
const ratesTree = "$rates"

// rateHashBytes is the length of that hash in a key.
const rateHashBytes = 16

// getRateCounter offsets the windows of each account by its hash. Otherwise one block would prune the leaves of all accounts.
func (e *execution) getRateCounter(c *collection, account string) *counter {
	return c.rates.getCounter(account, func() []byte {
		input := binary.BigEndian.AppendUint32(schema.String.AppendComponent(nil, schema.Value(c.Name)), uint32(c.Quota.PeriodSeconds))
		hash := sha256.Sum256(append(input, account...))
		now, period := uint64(e.timestamp), uint64(c.Quota.PeriodSeconds)*uint64(time.Second/time.Microsecond)
		elapsed := (now + binary.BigEndian.Uint64(hash[:])%period) % period
		return append(binary.BigEndian.AppendUint64(nil, now-elapsed+period-1), hash[:rateHashBytes]...)
	})
}

func (c *collection) getStorageCounter(owner string) *counter {
	return c.storedBytes.getCounter(owner, func() []byte { return schema.GetStoredBytesKey(schema.Value(owner)) })
}

// requestQuotaCounters adds the counters that an operation of signed on c will probably read.
func (e *execution) requestQuotaCounters(c *collection, signed *write.Signed, kind write.Kind) {
	if c.Quota.MaxStoredBytes != 0 && kind != write.Check {
		c.getStorageCounter(signed.Account)
	}
	if c.Quota.MaxOperations != 0 && kind.HasBody() && len(signed.Operations) > c.Quota.FreePerBlock {
		e.getRateCounter(c, signed.Account)
	}
}

func (e *execution) listQuotaLookups() (lists []lookups) {
	for _, c := range e.collections {
		lists = c.rates.appendLookups(c.storedBytes.appendLookups(lists))
	}
	return lists
}

// chargeQuota counts an operation by which author is about to give d this body, or rejects it. An owner above its
// stored bytes may still shrink a document.
func (e *execution) chargeQuota(author *author, d *document, body []byte) *rejection {
	c := d.collection
	if c.Quota == (schema.QuotaDefinition{}) || author.hasRole(c.WriteRoles...) {
		return nil
	}
	if growth := d.getStoredBytes(body) - d.getStoredBytes(d.current.body); c.Quota.MaxStoredBytes != 0 && growth > 0 {
		if total := e.readCounter(&c.storedBytes, c.getStorageCounter(author.owner)) + growth; total > c.Quota.MaxStoredBytes {
			return rejectf(write.StorageQuotaExceeded, "account %q would have %d bytes in %q, expected at most %d", author.owner, total, c.Name, c.Quota.MaxStoredBytes)
		}
	}
	if c.Quota.MaxOperations == 0 {
		return nil
	}
	if owner := author.owner; e.hasFreeOperation(c, owner) {
		c.freeCounts[owner]++
		e.undoLog = append(e.undoLog, undoRecord{revert: func() { c.freeCounts[owner]-- }})
		return nil
	}
	rate := e.getRateCounter(c, author.owner)
	if count := e.readCounter(&c.rates, rate) + 1; count > int64(c.Quota.MaxOperations) {
		return rejectf(write.RateQuotaExceeded, "account %q would have %d operations on %q in this window, expected at most %d", author.owner, count, c.Name, c.Quota.MaxOperations)
	}
	e.addToCounter(&c.rates, rate, 1)
	return nil
}

// getStoredBytes returns the size that a quota counts for d with body, which may be nil.
func (d *document) getStoredBytes(body []byte) int64 {
	if body == nil {
		return 0
	}
	return int64(len(d.key) + len(body))
}

// countBodyChange replaces the size of d with previousBody by its current size.
func (e *execution) countBodyChange(d *document, previousBody []byte) {
	if c := d.collection; c.Quota.MaxStoredBytes != 0 && (!c.isCountingBytes || e.isScanned(d, &d.stored)) {
		e.addStoredBytes(d, previousBody, -1)
		e.addStoredBytes(d, d.current.body, 1)
	}
}

// addStoredBytes adds sign times the size of d with body to the owner that it then has.
func (e *execution) addStoredBytes(d *document, body []byte, sign int64) {
	if c := d.collection; body != nil {
		e.addToCounter(&c.storedBytes, c.getStorageCounter(string(c.ReadValue(c.OwnerField, d.key, body))), sign*d.getStoredBytes(body))
	}
}

func (e *execution) writeQuotaCounters() {
	for _, c := range e.collections {
		e.writeCounters(&c.storedBytes)
		e.writeCounters(&c.rates)
	}
}
