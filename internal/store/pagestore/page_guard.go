package pagestore

import (
	"runtime"
	"sync/atomic"
)

// pageGuard orders the three kinds of access to the child links of a page: a load sets one,
// an eviction or a move replaces one, and a commit copies them all. So each cached page belongs to the latest tree
// until exactly one commit or eviction removes it.
type pageGuard struct{ flags atomic.Uint32 }

const (
	// guardLocked is held for a few instructions by a load or an eviction.
	guardLocked = 1 << iota
	// guardVisited means that a commit is below the page, so no child may be evicted.
	guardVisited
	// guardSealed means that the page is not part of the latest tree, so its links are final.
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

// attachChild replaces the link old with child, unless p is sealed or has another link at index.
func (p *page) attachChild(index int, old link, child *page) bool {
	if !p.guard.lockUnless(guardSealed) {
		return false
	}
	defer p.guard.unset(guardLocked)
	return p.getChildren()[index].CompareAndSwap(uint64(old), uint64(newMemoryLink(child)))
}

// replaceChild removes child, the child at index, from the latest tree, unless a commit has reached p.
// getLink sees the final links of child, and returns the link that takes its position, or false.
// The caller holds maintenanceMutex.
func (p *page) replaceChild(index int, child *page, getLink func() (link, bool)) bool {
	if !p.guard.lockUnless(guardVisited | guardSealed) {
		return false
	}
	defer p.guard.unset(guardLocked)
	child.guard.set(guardSealed)
	next, isReplaced := getLink()
	if isReplaced {
		p.getChildren()[index].Store(uint64(next))
	} else {
		child.guard.unset(guardSealed)
	}
	return isReplaced
}
