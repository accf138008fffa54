package storage

import (
	"reflect"
	"runtime"
	"sync"
	"weak"
)

// Locks serializes the users of one Backend in this process, whichever client they belong to.
type Locks struct {
	// mutex is held for each call of the Backend, and across each read-modify-write of a record.
	mutex sync.Mutex
	// senders maps an account to the result of GetSender.
	senders sync.Map
}

// registry holds its Locks weakly, because a session needs no closing.
var registry = struct {
	mutex sync.Mutex
	locks map[any]weak.Pointer[Locks]
}{locks: map[any]weak.Pointer[Locks]{}}

// GetLocks returns the same Locks for equal backends. Those that are not comparable share the Locks of their type.
func GetLocks(backend Backend) *Locks {
	var key any = backend
	if value := reflect.ValueOf(backend); !value.Comparable() {
		key = value.Type()
	}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	locks := registry.locks[key].Value()
	if locks == nil {
		locks = new(Locks)
		registry.locks[key] = weak.Make(locks)
		runtime.AddCleanup(locks, deleteUnusedLocks, key)
	}
	return locks
}

func deleteUnusedLocks(key any) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.locks[key].Value() == nil {
		delete(registry.locks, key)
	}
}

// RunLocked calls function while no other has the Backend.
func (l *Locks) RunLocked(function func() error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return function()
}

// Sender is what the handles of one outbox share.
type Sender struct {
	// Semaphore has capacity 1. Its holder alone removes entries or changes the position.
	Semaphore chan struct{}
	// AbortAttempt, unless nil, ends the holder's attempt if that has the entry with this sequence number. The Locks guard it.
	AbortAttempt func(sequence uint64)
}

// GetSender returns that of the outbox of account. It is exclusive only while l is reachable.
func (l *Locks) GetSender(account string) *Sender {
	sender, _ := l.senders.LoadOrStore(account, &Sender{Semaphore: make(chan struct{}, 1)})
	return sender.(*Sender)
}
