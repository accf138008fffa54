package state

import (
	"bytes"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// RulesVersion1 estimates the work of each write before it accepts it, in index entries, of which each
// counts once more for each bytesPerWork bytes. The estimate is not an upper bound. It decides which writes
// of an old log were deferred or rejected, so it must not change.
const bytesPerWork = 1024

// getRewriteWork returns the work of rewriting each entry of a document whose parts have byteCount bytes.
func (c *collection) getRewriteWork(byteCount int) int {
	return c.maxEntryCount * (1 + byteCount/bytesPerWork)
}

// chargeBodyChange adds the work of changing d from previous to its current version.
func (e *execution) chargeBodyChange(d *document, previous *version) {
	c, byteCount := d.collection, len(d.current.body)
	for _, p := range c.pins {
		if p.Parent != nil {
			continue
		}
		// Joining or leaving the referrers of a target moves one other referrer across the limit.
		previousKey, currentKey := e.getReference(d, previous, p.Field), e.getReference(d, &d.current, p.Field)
		if previousKey != nil || currentKey != nil {
			e.work += c.maxEntryCount * p.pathCount
		}
		if currentKey != nil {
			byteCount += len(e.loadDocument(p.target, currentKey).current.body)
		}
	}
	e.work += c.getRewriteWork(byteCount)
	e.chargeReferrers(d, len(d.current.body), true)

	for _, embedded := range c.EmbeddedIn {
		previousKey, currentKey := e.getReference(d, previous, embedded.By), e.getReference(d, &d.current, embedded.By)
		if bytes.Equal(previousKey, currentKey) {
			if embedded.IsCount {
				continue
			}
			previousKey = nil
		}
		e.chargeEmbeddedChange(embedded, previousKey, d)
		e.chargeEmbeddedChange(embedded, currentKey, d)
	}
}

// chargeEmbeddedChange adds the work of a change that source causes in the document with targetKey,
// if not nil. All changes of one document's counts in a block share one rewrite.
func (e *execution) chargeEmbeddedChange(embedded *schema.Embedded, targetKey []byte, source *document) {
	if targetKey == nil {
		return
	}
	target := e.loadDocument(e.getCollection(embedded.Collection), targetKey)
	byteCount := max(len(target.primaryValue), len(target.current.body))
	if !embedded.IsCount {
		byteCount += len(source.current.body)
	} else if target.isCharged {
		return
	}
	e.recordUndo(target)
	target.isCharged = true
	e.work += target.collection.getRewriteWork(byteCount)
	e.chargeReferrers(target, byteCount, false)
}

// chargeReferrers adds the work of copying byteCount bytes of target into the documents that pinned
// it before the block. A new body can also change their pins along longer paths.
func (e *execution) chargeReferrers(target *document, byteCount int, hasNewBody bool) {
	for _, p := range target.collection.pinnedBy {
		r := e.getReferrers(p, target.key)
		if r.scannedWindow == nil {
			e.scanReferrers(p, []*referrers{r})
		}
		for rank := range min(len(r.stored), p.Limit) {
			referrer := e.loadDocument(p.source, e.getReferrerKey(p, r.stored[rank]))
			e.work += p.source.getRewriteWork(byteCount + len(referrer.primaryValue))
			if hasNewBody {
				e.work += p.source.maxEntryCount * (p.pathCount - 1)
			}
		}
	}
}

// applyWithinEstimate applies the operations of a write, or reverts them if it is rejected or deferred.
func (e *execution) applyWithinEstimate(author *author, signed *write.Signed) (operationIndex int, rejected *rejection, isDeferred bool) {
	if e.work >= e.options.MaxBlockWork {
		return 0, nil, true
	}
	workBefore := e.work
	for index := range signed.Operations {
		if rejected = e.applyOperation(author, &signed.Operations[index]); rejected != nil {
			operationIndex = index
			break
		}
		if work := e.work - workBefore; work > e.options.MaxBlockWork {
			operationIndex = index
			rejected = rejectf(write.TooExpensive, "the write has work %d up to this operation, expected at most %d", work, e.options.MaxBlockWork)
			break
		}
	}
	isDeferred = rejected == nil && e.work > e.options.MaxBlockWork
	if rejected != nil || isDeferred {
		e.rollBack()
		e.work = workBefore
	}
	return operationIndex, rejected, isDeferred
}
