package pagestore

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// defaultForkChangeCount is about 4 ms of work. A fork grows a stack, wakes a thread and fills a stock of blocks.
const defaultForkChangeCount = 1024

// workerSlots limits the goroutines that update pages at once. The Go scheduler polls the network
// only every 10 ms while all processors are busy, so a commit on all of them would delay each read.
type workerSlots chan struct{}

func newWorkerSlots() workerSlots {
	const maxWorkerCount = 16
	return make(workerSlots, min(max(1, runtime.GOMAXPROCS(0)*3/4), maxWorkerCount))
}

func (s workerSlots) acquire() { s <- struct{}{} }
func (s workerSlots) release() { <-s }

// applyEditsInParallel is applyEdits with a fork, an update on its own goroutine, for each run of
// targets that has half of forkChangeCount. Otherwise a block would take as long as its slowest tree.
func (u *treeUpdate) applyEditsInParallel(old *page, changes []change) error {
	var forks []*treeUpdate
	var group errgroup.Group
	var err error
	slots := u.base.snapshot.store.commitSlots
	slots.release()
	for len(changes) > 0 && err == nil {
		var runLength int
		if runLength, err = u.countRun(old, changes); err == nil {
			own, fork := changes[:runLength:runLength], u.base.snapshot.store.newUpdate(u.updateSettings)
			fork.lookahead.reset(own)
			group.Go(func() error {
				slots.acquire()
				defer slots.release()
				defer fork.releasePages()
				return fork.applyEdits(old, own)
			})
			forks, changes = append(forks, fork), changes[runLength:]
		}
	}
	err = cmp.Or(group.Wait(), err)
	slots.acquire()
	for _, fork := range forks {
		for _, next := range fork.edits {
			next.start, next.end = next.start+len(u.items), next.end+len(u.items)
			u.edits = append(u.edits, next)
		}
		u.items, u.forks = append(u.items, fork.items...), append(append(u.forks, fork), fork.forks...)
	}
	return err
}

// countRun returns the number of leading changes that one fork takes. They end with a whole target.
func (u *treeUpdate) countRun(old *page, changes []change) (runLength int, err error) {
	for runLength < len(changes) && 2*runLength < u.forkChangeCount && err == nil {
		var count int
		_, count, err = u.routeChanges(old, changes[runLength:])
		runLength += count
	}
	return runLength, err
}
