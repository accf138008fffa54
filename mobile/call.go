package mobile

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
)

// Listener receives the answer to one Session.Next, on a thread of Go.
type Listener interface {
	// OnNext gets a value, or else an error, or else two empty strings at the end of the call.
	OnNext(valueJSON, errorJSON string)
}

// call is a running method. Its goroutine continues after a value only when the next one is requested, so that request
// acknowledges the value. An outbox relies on this to keep an entry until the app has handled its outcome.
//
// Invariant: a Next that precedes Cancel gets the actual result of a method that writes, also after Close. Only that tells whether it took effect.
type call struct {
	session   *proofjoin.Session
	arguments string
	key       *Key
	ctx       context.Context
	cancel    context.CancelFunc
	listeners chan Listener
	// pendingNexts counts the listeners that the goroutine has not yet taken. unobserved is closed once Cancel has freed the
	// call and none is left, and finished when the goroutine ends.
	pendingNexts         sync.WaitGroup
	unobserved, finished chan struct{}
	// listener, unless nil, awaits the next value. It belongs to the call's goroutine.
	listener Listener
	// turn is closed when the earlier calls that this one follows are in order, and endTurn lets the next one follow.
	turn    <-chan struct{}
	endTurn func()
	// deadline is the timeout after Start, so that the waits of calls that follow each other do not add up.
	deadline time.Time
}

// Start begins method, and returns the id for Next and Cancel. It does not block. key may be nil unless the method signs.
// The calls of "write" are in the order of their starts, and each method of an outbox follows the earlier calls of "enqueue".
func (s *Session) Start(method, argumentsJSON string, key *Key) int32 {
	c := &call{session: s.session, arguments: argumentsJSON, key: key, listeners: make(chan Listener), endTurn: func() {}}
	c.unobserved, c.finished = make(chan struct{}), make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastID++; s.isClosed {
		return s.lastID
	}
	c.turn, c.deadline = s.enqueueTurn, time.Now().Add(s.timeout)
	switch method {
	case "write":
		s.writeTurn = c.takeTurn(s.writeTurn)
	case "enqueue":
		s.enqueueTurn = c.takeTurn(s.enqueueTurn)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	s.calls[s.lastID] = c
	go c.run(method)
	return s.lastID
}

// takeTurn makes c follow previous, and returns the turn of the next call.
func (c *call) takeTurn(previous <-chan struct{}) chan struct{} {
	next := make(chan struct{})
	c.turn, c.endTurn = previous, sync.OnceFunc(func() {
		go func() {
			<-previous
			close(next)
		}()
	})
	return next
}

// waitForTurn fails if ctx has ended, also if the turn has come.
func (c *call) waitForTurn(ctx context.Context) error {
	select {
	case <-c.turn:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: the call ended before its turn, without effect (%w)", proofjoin.ErrUnavailable, ctx.Err())
	}
	return nil
}

// Next calls listener exactly once, with the next value of call id. It does not block.
func (s *Session) Next(id int32, listener Listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.calls[id]
	if c != nil {
		c.pendingNexts.Add(1)
	}
	go func() {
		if c != nil {
			defer c.pendingNexts.Done()
			select {
			case c.listeners <- listener:
				return
			case <-c.finished:
			}
		}
		listener.OnNext("", encodeError(fmt.Errorf("call %d has ended, or its session is closed: %w", id, context.Canceled)).Error())
	}()
}

// Cancel ends call id and frees it. Every call needs this, also one that has ended.
func (s *Session) Cancel(id int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.calls[id]; c != nil {
		c.cancel()
		delete(s.calls, id)
		go func() {
			c.pendingNexts.Wait()
			close(c.unobserved)
		}()
	}
}

func (c *call) run(method string) {
	defer close(c.finished)
	defer c.cancel()
	err := c.runMethod(method)
	if writes := method == "write" || method == "enqueue"; !writes && err != nil {
		err = cmp.Or(c.ctx.Err(), err) // Close also causes errors of the storage and of the client.
	}
	c.endTurn()
	errorJSON := ""
	if err != nil {
		errorJSON = encodeError(err).Error()
	}
	if c.waitForListener() == nil {
		c.listener.OnNext("", errorJSON)
	}
}

func (c *call) waitForListener() error {
	if c.listener == nil {
		select {
		case c.listener = <-c.listeners:
		case <-c.unobserved:
			return context.Canceled
		}
	}
	return nil
}

// yield delivers value, and returns once the next one is requested.
func (c *call) yield(value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = c.waitForListener()
	}
	if err != nil {
		return err
	}
	c.listener.OnNext(string(encoded), "")
	c.listener = nil
	return c.waitForListener()
}
