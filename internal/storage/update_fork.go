package storage

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// defaultForkChangeCount is about 3 ms of work, against a few µs to start a goroutine.
const defaultForkChangeCount = 1024

// workerSlots limits the goroutines that update pages at once. The Go scheduler polls the network
// only every 10 ms while all processors are busy, so a commit on all of them would delay each read.
type workerSlots chan struct{}

func newWorkerSlots() workerSlots {
	const maxWorkerCount = 12
	return make(workerSlots, min(max(1, runtime.GOMAXPROCS(0)*3/4), maxWorkerCount))
}

func (s workerSlots) acquire() { s <- struct{}{} }
func (s workerSlots) release() { <-s }

// runForks returns one finished update for each target of changes in old, in order, or nil if there
// are too few changes. Each has its own goroutine, or a block would take as long as its slowest tree.
func (u *treeUpdate) runForks(old *page, changes []change) ([]*treeUpdate, error) {
	if len(changes) < u.forkChangeCount {
		return nil, nil
	}
	var forks []*treeUpdate
	var group errgroup.Group
	store := u.base.snapshot.store
	store.commitSlots.release()
	defer func() {
		store.commitSlots.acquire()
		for _, fork := range forks {
			u.forks = append(append(u.forks, fork), fork.forks...)
		}
	}()
	for len(changes) > 0 {
		target, count, err := u.routeChanges(old, changes)
		if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		own, fork := changes[:count:count], store.newUpdate(u.updateSettings)
		fork.keys = u.keys[len(u.keys)-cap(changes):][:count]
		fork.lookahead.keys, fork.lookahead.isLoaded = fork.keys, u.lookahead.isLoaded
		group.Go(func() (err error) {
			store.commitSlots.acquire()
			defer store.commitSlots.release()
			defer fork.stock.returnBlocks()
			fork.changed, err = fork.applyEdit(old, target, own)
			return err
		})
		forks, changes = append(forks, fork), changes[count:]
	}
	return forks, group.Wait()
}

// joinFork pushes the items of finished, and reports whether it changed its target.
func (u *treeUpdate) joinFork(finished *treeUpdate) bool {
	u.items = append(u.items, finished.items...)
	return finished.changed
}
