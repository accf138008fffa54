package storage

import (
	"cmp"

	"golang.org/x/sync/errgroup"
)

// defaultForkChangeCount is about 3 ms of work, against a few µs to start a goroutine.
const defaultForkChangeCount = 1024

// fork updates one child of a page on its own goroutine. Without forks, a block would take as long
// as its slowest tree.
type fork struct {
	treeUpdate
	changed bool
}

// runForks returns one finished fork for each target of changes in old, in order, or nil if there are
// too few changes.
func (u *treeUpdate) runForks(old *page, changes []change) ([]*fork, error) {
	if len(changes) < u.forkChangeCount {
		return nil, nil
	}
	var forks []*fork
	var group errgroup.Group
	for len(changes) > 0 {
		target, count, err := u.routeChanges(old, changes)
		if err != nil {
			return nil, cmp.Or(group.Wait(), err)
		}
		own, keys := changes[:count:count], u.keys[len(u.keys)-cap(changes):][:count]
		next := &fork{treeUpdate: treeUpdate{
			base: u.base, limits: u.limits, version: u.version, epoch: u.epoch, forkChangeCount: u.forkChangeCount,
			keys: keys, lookahead: lookahead{keys: keys, isLoaded: u.lookahead.isLoaded},
		}}
		group.Go(func() (err error) {
			next.changed, err = next.applyEdit(old, target, own)
			return err
		})
		forks, changes = append(forks, next), changes[count:]
	}
	return forks, group.Wait()
}

// joinFork pushes the items of finished, and reports whether it changed its target.
func (u *treeUpdate) joinFork(finished *fork) bool {
	u.items = append(u.items, finished.items...)
	u.forks = append(append(u.forks, &finished.treeUpdate), finished.forks...)
	return finished.changed
}
