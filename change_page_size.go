package proofjoin

import (
	"cmp"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/changes"
)

// plainPageSize is the number of documents in a page without a limit or a window. Each unit of a window has twice as many.
const plainPageSize = 1024

// changePageSizer chooses the size of a follower's next page. It is as large as the link carries well within the budget,
// so that the rate depends on the bandwidth and not on the round trip, and any link that carries one change advances.
type changePageSizer struct {
	// size is a number of documents, and a power of 2.
	size int
	// latency is the part of a page's duration that no smaller page would save. It is 0 until a page of size 1 has measured it.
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

// addPage takes the window that the replicas have accepted. A page that takes half of budget may arrive too late or too old.
func (p *changePageSizer) addPage(window int, hasMore bool, duration, budget time.Duration) {
	if window < p.getWindow() {
		p.size = plainPageSize
	}
	if p.latency = min(p.latency, duration); p.size == 1 {
		p.latency = duration
	}
	switch transferTime := duration - p.latency; {
	case transferTime > budget/4:
		p.size /= 2
	case hasMore && transferTime < budget/8:
		p.size = min(2*p.size, 2*plainPageSize*changes.MaxWindow)
	}
}

// addFailure reports whether to request the page again, because its size may be the cause.
func (p *changePageSizer) addFailure(duration, budget time.Duration) bool {
	if p.size == 1 || duration <= budget/4 {
		return false
	}
	p.size = 1
	return true
}
