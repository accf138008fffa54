package store

import (
	"runtime"
	"sync/atomic"
)

// pageGuard orders the three kinds of access to the child pointers of an inner page: a load sets one,
// an eviction clears one, and a commit copies them all. So each cached page belongs to the latest tree
// until exactly one commit or eviction removes it.
type pageGuard struct{ flags atomic.Uint32 }

const (
	// guardLocked is held for a few instructions by a load or an eviction.
	guardLocked = 1 << iota
	// guardVisited means that a commit is below the page, so no child may be evicted.
	guardVisited
	// guardSealed means that the page is not part of the latest tree, so its pointers are final.
	guardSealed
)

// lockUnless locks the guard and returns true, unless one of flags is set.
func (g *pageGuard) lockUnless(flags uint32) bool {
	for {
		current := g.flags.Load()
		if current&flags != 0 {
			return false
		}
		if current&guardLocked == 0 && g.flags.CompareAndSwap(current, current|guardLocked) {
			return true
		}
		runtime.Gosched()
	}
}

// set sets flags, and waits for the holder of the lock.
func (g *pageGuard) set(flags uint32) {
	for g.flags.Or(flags); g.has(guardLocked); {
		runtime.Gosched()
	}
}

func (g *pageGuard) unset(flags uint32)    { g.flags.And(^flags) }
func (g *pageGuard) has(flags uint32) bool { return g.flags.Load()&flags != 0 }

// attachChild makes child the child at index, unless p is sealed or has one there.
func (p *page) attachChild(index int, child *page) bool {
	if !p.guard.lockUnless(guardSealed) {
		return false
	}
	defer p.guard.unset(guardLocked)
	return p.getChildren()[index].CompareAndSwap(nil, child)
}

// detachChild removes child, the child at index, from the latest tree, unless a commit has reached p
// or child has children in memory. One goroutine calls it at a time.
func (p *page) detachChild(index int, child *page) bool {
	if !p.guard.lockUnless(guardVisited | guardSealed) {
		return false
	}
	defer p.guard.unset(guardLocked)
	child.guard.set(guardSealed)
	for grandchild := 0; child.height > 0 && grandchild < int(child.count); grandchild++ {
		if child.getChildren()[grandchild].Load() != nil {
			child.guard.unset(guardSealed)
			return false
		}
	}
	p.getChildren()[index].Store(nil)
	return true
}
