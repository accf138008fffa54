package relay

import "sync"

// queue is a first-in, first-out queue for one consumer, with a limit on its size in bytes.
type queue[T any] struct {
	// ready receives a value after a push.
	ready chan struct{}
	limit int

	mutex     sync.Mutex
	items     []T
	byteCount int
}

func newQueue[T any](limit int) *queue[T] {
	return &queue[T]{ready: make(chan struct{}, 1), limit: limit}
}

// push adds an item unless the queue has reached its limit, and reports whether it did.
func (q *queue[T]) push(item T, size int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= q.limit {
		return false
	}
	q.items = append(q.items, item)
	q.byteCount += size
	notify(q.ready)
	return true
}

// takeAll empties the queue.
func (q *queue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.byteCount = nil, 0
	return items
}

// notify wakes the receiver of a channel of capacity 1 without blocking.
func notify(ready chan<- struct{}) {
	select {
	case ready <- struct{}{}:
	default:
	}
}
