package server

import (
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/watch"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A wait is admitted and executed like any read, but only to learn what it selects. It then holds its
// connection and that set, and no goroutine, snapshot or queue entry.

const (
	// waiterCheckInterval bounds the delay of a timeout, and of a waiter whose change came before it.
	waiterCheckInterval = 100 * time.Millisecond
	// A replica that has had no new root for rootTimeout is cut off, or the cluster has no quorum.
	rootTimeout = 3 * time.Second
	// waiterConnectionDivisor gives the share of the connections that waiters may hold.
	waiterConnectionDivisor = 2
)

var (
	errNoNewRoot = api.Refusef(api.Lagging, "the replica has had no new root for %v", rootTimeout)
	errDraining  = api.Refusef(api.Unavailable, "the replica is stopping")
)

func (s *server) handleWait(r *request) error {
	var decoded api.WaitRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.QueryRequest = api.QueryRequest{Root: decoded.Root, Template: decoded.Template, Arguments: decoded.Arguments, Cursor: decoded.Cursor}
	waiter := &watch.Waiter{Height: decoded.Root.MinHeight, Deadline: r.arrival.Add(decoded.Timeout), Canceled: r.connection.ctx.Done()}
	waiter.Reads.AddKeys(schema.Tree, []byte(schema.TreeKey))
	if len(decoded.Template) == 0 && len(decoded.Collections) == 0 {
		waiter.Reads.AddRanges(changes.Tree, trie.Range{})
	}
	for _, name := range decoded.Collections {
		waiter.Reads.AddKeys(changes.Tree, []byte(name))
	}
	r.read.waiter = waiter
	return s.answerRead(r)
}

// parkWaiter returns errQueued if the registry has taken over r, whose read has executed.
func (s *server) parkWaiter(r *request) error {
	waiter := r.read.waiter
	r.releaseBody()
	r.response.releaseBody()
	r.task.Release()
	// The next owner may run as soon as the waiter is added.
	current := r.connection.worker
	r.read, r.connection.worker = read{}, nil
	waiter.Finish = func(cause error) {
		// The metric of latency leaves out the time that the client has asked to wait.
		r.response.body, r.arrival = []byte{api.Version}, time.Now()
		go func() {
			_ = r.task.Acquire() // A refusal would cost as much as the response.
			s.finishRequest(r, cause)
		}()
	}
	if err := s.replica.GetWaiters().Add(time.Now(), waiter, s.limit.maxSocketCount/waiterConnectionDivisor); err != nil {
		r.connection.worker = current
		return api.Refusef(api.Overloaded, "%v", err)
	}
	return errQueued
}

// releaseWaiters checks the waiters at each new root, until ctx ends.
func (s *server) releaseWaiters(ctx context.Context) {
	waiters, ticks := s.replica.GetWaiters(), time.Tick(waiterCheckInterval)
	var height uint64
	var heightTime time.Time
	for {
		root, replaced := s.replica.WatchNewestRoot()
		if root != nil && root.Header.Height != height {
			height, heightTime = root.Header.Height, time.Now()
		}
		switch {
		case s.isDraining.Load():
			waiters.ReleaseAll(errDraining)
		case root == nil || time.Since(heightTime) > rootTimeout:
			waiters.ReleaseAll(errNoNewRoot)
		default:
			waiters.Release(time.Now(), height)
		}
		select {
		case <-replaced:
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
