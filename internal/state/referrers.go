package state

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pin holds the changes of one pin path in a block.
type pin struct {
	*schema.Pin
	source, target *collection
	// pathCount is the number of pin paths that start with this one, itself included.
	pathCount int
	// referrers is keyed by the primary key of the target.
	referrers map[string]*referrers
	// changed lists the elements of referrers whose pins may change, in a deterministic order.
	changed []*referrers
}

// referrers describes the documents that refer to one target along one path. The Limit referrers with
// the greatest reverse keys pin the target.
type referrers struct {
	targetKey []byte
	// stored holds reverse keys of the referrers before the group, in descending order, from rank skipCount on.
	stored    [][]byte
	skipCount int
	isScanned bool
	// added and removed hold the block's changes.
	added   []referrer
	removed [][]byte
	// hasTargetChanged means that the parts that a pin copies have changed.
	hasTargetChanged bool
	isListed         bool
	// payer is charged for the changes of the referrers' pins.
	payer payer
}

type referrer struct {
	reverseKey []byte
	document   *document
}

func newPin(definition *schema.Pin) *pin {
	return &pin{Pin: definition, pathCount: countPaths(definition), referrers: map[string]*referrers{}}
}

// getReferrers returns the one referrers of this block for targetKey, which it retains.
func (e *execution) getReferrers(p *pin, targetKey []byte) *referrers {
	r := p.referrers[string(targetKey)]
	if r == nil {
		r = &e.referrersSlab.allocate(1)[0]
		r.targetKey, p.referrers[toMapKey(targetKey)] = targetKey, r
	}
	return r
}

// getChangedReferrers is getReferrers for a caller that changes the result.
func (e *execution) getChangedReferrers(p *pin, targetKey []byte) *referrers {
	r := e.getReferrers(p, targetKey)
	if !r.isListed {
		r.isListed, p.changed = true, append(p.changed, r)
		r.payer = e.meter.payer
	}
	e.meter.addShare(r.payer, e.meter.payer)
	return r
}

// scanReferrers reads, for each of groups, the stored referrers from its skipCount up to the limit, and as
// many more as it has removed.
func (e *execution) scanReferrers(p *pin, groups []*referrers) {
	tree, windows := e.snapshot.Tree(p.ReverseTree), e.windowSlab.allocate(len(groups))
	for index, r := range groups {
		r.stored, r.isScanned = nil, true
		windows[index] = store.ScanWindow{Range: trie.Range{Start: r.targetKey}, SkipCount: r.skipCount, Limit: p.Limit + len(r.removed) - r.skipCount}
		if end := trie.AppendPrefixEnd(e.scratch[:0], r.targetKey); end != nil {
			windows[index].Range.End = e.keepScratch(end)
		}
	}
	var group errgroup.Group
	var slabMutex sync.Mutex
	startChunks(&group, len(windows), func(start, end int) error {
		err := tree.PrefetchWindows(windows[start:end], true, min(e.maxWorkBytes, e.meter.maxTicks))
		buffer := make([][]byte, 0, p.Limit)
		for index := start; index < end && err == nil; index++ {
			r, window := groups[index], &windows[index]
			buffer = buffer[:0]
			err = tree.ScanKeys(window.Range, true, window.SkipCount, func(key []byte) bool {
				buffer = append(buffer, key)
				return len(buffer) < window.Limit
			})
			if len(buffer) > 0 {
				slabMutex.Lock()
				r.stored = e.keySlab.clone(buffer)
				slabMutex.Unlock()
			}
		}
		return err
	})
	e.recordError(group.Wait())
}

// getReferrerKey returns the primary key of the referrer with reverseKey, in scratch.
func (e *execution) getReferrerKey(p *pin, reverseKey []byte) []byte {
	e.scratch = p.AppendReferrerKey(e.scratch[:0], reverseKey)
	return e.scratch
}
