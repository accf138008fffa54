package watch

import (
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// recordingTimeout is how long after the last wait the blocks still record their keys.
	recordingTimeout = time.Minute
	// maxHistoryLength is the number of blocks whose keys are kept, which bounds the first check of a waiter.
	maxHistoryLength = 64
	// A waiter may take at most the free memory divided by freeBytesDivisor, so large ones leave room for small ones.
	freeBytesDivisor = 4
)

// ErrFull means that a Registry has no room for a waiter.
var ErrFull = errors.New("too many requests are waiting")

// Waiter waits for a change of Reads after Height.
type Waiter struct {
	// Reads is that of an execution at Height or later.
	Reads    ReadSet
	Height   uint64
	Deadline time.Time
	// Canceled may be nil. Once it is closed, the next Registry.Release finishes the waiter.
	Canceled <-chan struct{}
	// Finish is called once, by Registry.Release or Registry.ReleaseAll. It must not block.
	Finish func(cause error)
}

// Registry holds the waiters and the keys of the newest blocks. Release and ReleaseAll must run on one
// goroutine, and the other methods on any.
type Registry struct {
	// maxBytes limits the read sets, and also the history.
	maxBytes int

	mutex       sync.Mutex
	lastAddTime time.Time
	// added holds the waiters that Release has not seen. waiterCount and waiterBytes include them.
	added                    []*Waiter
	waiterCount, waiterBytes int
	// history holds the keys of consecutive blocks, up to lastHeight. Its elements never change.
	history      []*KeySet
	lastHeight   uint64
	historyBytes int

	waiters []*Waiter
}

// NewRegistry returns a registry that uses about maxBytes of memory at most.
func NewRegistry(maxBytes int) *Registry { return &Registry{maxBytes: maxBytes / 2} }

// NewKeySet returns the set for the keys of a block, or nil if nothing has waited recently.
func (r *Registry) NewKeySet(now time.Time) *KeySet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.lastAddTime) > recordingTimeout {
		return nil
	}
	return &KeySet{trees: map[string]*treeKeys{}, byteCount: setOverheadBytes, maxBytes: r.maxBytes}
}

// AddBlock takes over the keys of an executed block, which may be nil. A block without them ends each wait.
func (r *Registry) AddBlock(height uint64, keys *KeySet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isComplete := keys != nil && keys.trees != nil
	if !isComplete || height != r.lastHeight+1 {
		r.history, r.historyBytes = nil, 0
	}
	if r.lastHeight = height; !isComplete {
		return
	}
	for r.historyBytes += keys.byteCount; r.historyBytes > r.maxBytes || len(r.history) == maxHistoryLength; r.history = r.history[1:] {
		r.historyBytes -= r.history[0].byteCount
	}
	// A new array lets the garbage collector free the dropped sets.
	r.history = slices.Concat(r.history, []*KeySet{keys})
}

// Add takes over waiter, unless that would make more than maxCount or exceed the memory.
func (r *Registry) Add(now time.Time, waiter *Waiter, maxCount int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiterCount >= maxCount || waiter.Reads.byteCount > (r.maxBytes-r.waiterBytes)/freeBytesDivisor {
		return ErrFull
	}
	r.lastAddTime, r.added = now, append(r.added, waiter)
	r.waiterCount, r.waiterBytes = r.waiterCount+1, r.waiterBytes+waiter.Reads.byteCount
	return nil
}

// GetWaiterCount returns the number of waiters.
func (r *Registry) GetWaiterCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.waiterCount
}

// Release finishes the waiters that are canceled, whose deadline has passed, or whose reads may have changed up to height.
func (r *Registry) Release(now time.Time, height uint64) {
	r.mutex.Lock()
	history, lastHeight := r.history, r.lastHeight
	r.mutex.Unlock()
	r.releaseIf(nil, func(waiter *Waiter) bool {
		select {
		case <-waiter.Canceled:
			return true
		default:
		}
		for ; waiter.Height < height; waiter.Height++ {
			// age wraps around for a block that the history has not reached.
			if age := lastHeight - (waiter.Height + 1); age >= uint64(len(history)) || waiter.Reads.overlaps(history[len(history)-1-int(age)]) {
				return true
			}
		}
		return !now.Before(waiter.Deadline)
	})
}

// ReleaseAll finishes every waiter with cause.
func (r *Registry) ReleaseAll(cause error) { r.releaseIf(cause, func(*Waiter) bool { return true }) }

func (r *Registry) releaseIf(cause error, isFinished func(*Waiter) bool) {
	r.mutex.Lock()
	r.waiters, r.added = append(r.waiters, r.added...), nil
	r.mutex.Unlock()
	r.waiters = slices.DeleteFunc(r.waiters, func(waiter *Waiter) bool {
		if !isFinished(waiter) {
			return false
		}
		r.mutex.Lock()
		r.waiterCount, r.waiterBytes = r.waiterCount-1, r.waiterBytes-waiter.Reads.byteCount
		r.mutex.Unlock()
		waiter.Finish(cause)
		return true
	})
}
