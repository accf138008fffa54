package proofjoin

import (
	"cmp"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/changes"
)

// plainPageSize is the number of documents in a page without a limit or a window. Each unit of a window has twice as many.
const plainPageSize = 1024

// plainPageKeyCount is the number of keys of other collections that such a page can have.
const plainPageKeyCount = 4096

// changePageSizer chooses the size of a follower's next page. It is as large as the link carries in time, so that the rate
// depends on the bandwidth and not on the round trip, and any link that carries one change advances.
//
// A page may be slow because of the round trip alone. So the size stays at or above plainPageSize until a page has failed. The
// page of size 1 that follows measures the round trip, and the transfers after it keep well within the freshness bound.
//
// A limit counts only the changes of the query's collections, so a page of size 1 can have 4,096 keys of others. Once that has
// failed too, the size counts the changes of all collections, until it has grown to that number.
type changePageSizer struct {
	// size is a number of documents, and a power of 2.
	size      int
	hasFailed bool
	// countsAllChanges means that a page of size 1 has failed for a query with collections.
	countsAllChanges bool
	// latency is the part of a page's duration that no smaller page would save. It is 0 unless hasFailed.
	latency time.Duration
}

func (p *changePageSizer) getWindow() int { return p.size / (2 * plainPageSize) }

// getLimit returns the limit of the next page of a query that has queryLimit.
func (p *changePageSizer) getLimit(queryLimit int) int {
	if p.size >= plainPageSize {
		return queryLimit
	}
	return min(cmp.Or(queryLimit, p.size), p.size)
}

// getKeyLimit returns how many changes of all collections the next page may cover, or 0 for no limit.
func (p *changePageSizer) getKeyLimit() int {
	if !p.countsAllChanges {
		return 0
	}
	return p.size
}

// addPage takes the window that the replicas have accepted.
func (p *changePageSizer) addPage(window int, hasMore bool, duration, timeout, maxAge time.Duration) {
	if window < p.getWindow() {
		p.size = plainPageSize
	}
	if p.latency = min(p.latency, duration); p.size == 1 {
		p.latency = duration
	}
	budget, minSize := timeout, plainPageSize
	if p.hasFailed {
		budget, minSize = min(timeout, maxAge), 1
	}
	switch transferTime := duration - p.latency; {
	case transferTime > budget/4:
		p.size = max(p.size/2, minSize)
	case hasMore && transferTime < budget/8:
		p.size = min(2*p.size, 2*plainPageSize*changes.MaxWindow)
	}
	if p.countsAllChanges && p.size >= plainPageKeyCount {
		p.size, p.countsAllChanges = plainPageSize, false
	}
}

// addFailure reports whether to request the page again, because its size may be the cause.
func (p *changePageSizer) addFailure(duration, timeout time.Duration, hasCollections bool) bool {
	if isSmallest := p.size == 1 && (p.countsAllChanges || !hasCollections); isSmallest || duration <= timeout/4 {
		return false
	}
	p.countsAllChanges = p.countsAllChanges || p.size == 1
	p.size, p.hasFailed = 1, true
	return true
}
