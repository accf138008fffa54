package server

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

const (
	// The size of a response is known only once it is built. So each further attempt reserves reservationGrowth
	// times the bytes of the one before, and the failed attempts together take at most 4/3 of the last one's time.
	reservationGrowth = 4
	hugePageBytes     = 2 << 20
)

// buildStep is one attempt of a large read. Reads that find no memory for it queue in waitClass, whose one active task waits
// in the budget. So the admission queue orders every backlog of large reads, and one size does not block another.
//
// Invariant: a task of the largeReadClass is never active while it waits for memory.
type buildStep struct {
	limitBytes int
	waitClass  *taskClass
}

// addLargeReadClasses sets s.largeReadClass and s.buildSteps.
func (s *server) addLargeReadClasses() {
	addClass := func(maxActiveCount int) *taskClass {
		class := s.loop.queue.addClass()
		class.maxActiveCount, class.minTimeout = maxActiveCount, maxQueueTimeout
		return class
	}
	s.largeReadClass = addClass(max(1, countProcessors()/2))
	for limitBytes := smallResponseBytes; limitBytes < s.getMaxResponseBytes(); {
		limitBytes = min(reservationGrowth*limitBytes, s.getMaxResponseBytes())
		s.buildSteps = append(s.buildSteps, buildStep{limitBytes: limitBytes, waitClass: addClass(1)})
	}
}

// getMaxResponseBytes leaves a quarter of the budget to the smaller transfers.
func (s *server) getMaxResponseBytes() int {
	return min(api.MaxResponseBytes, int(s.transfers.capacity/4*3))
}

// proveLarge sets the body of the response. It queues r as a new request, because nearly all its work remains.
func (s *server) proveLarge(r *request) error {
	r.connection.leaveLoop()
	r.response.releaseBody()
	r.task.Release()
	deadline := time.Now().Add(maxQueueTimeout)
	r.task.class, r.task.flowKey, r.task.isContinuation = s.largeReadClass, getLargeReadFlowKey(r.client.Address, r.read.cost), false
	if err := r.task.Acquire(); err != nil {
		return err
	}
	for _, step := range s.buildSteps {
		if err := s.reserveBuild(r, step, deadline); err != nil {
			return err
		}
		if err := s.attemptLargeProof(r, step.limitBytes); !errors.Is(err, errLargeRead) {
			return err
		}
		r.response.releaseBody()
	}
	if maxBytes := s.getMaxResponseBytes(); maxBytes < api.MaxResponseBytes {
		return api.Refusef(api.TooLarge, "the response has more than %d bytes, which is the limit of a replica with a memory setting of %s", maxBytes, s.settings.Memory)
	}
	return api.Refusef(api.TooLarge, "the response has more than %d bytes", api.MaxResponseBytes)
}

// reserveBuild sets the reservation of the response. The task of r is active before the call, and after one without an error.
func (s *server) reserveBuild(r *request, step buildStep, deadline time.Time) (err error) {
	c := r.connection
	if c.ctx.Err() != nil {
		return api.Refusef(api.Overloaded, "the connection was closed while the request waited")
	}
	if r.response.reservation, err = s.transfers.reserve(c.ctx, time.Time{}, step.limitBytes, buildUsage, c.abort); err == nil {
		return nil
	}
	r.task.Release()
	waitTask := &task{loop: s.loop, class: step.waitClass, flowKey: r.task.flowKey, connection: c}
	if err := waitTask.Acquire(); err != nil {
		return err
	}
	// The release follows the admission of r, so only one read of step holds memory without a processor.
	defer func() {
		waitTask.start() // The wait is no used time.
		waitTask.Release()
	}()
	if r.response.reservation, err = s.transfers.reserve(c.ctx, deadline, step.limitBytes, buildUsage, c.abort); err != nil {
		return err
	}
	return r.task.Acquire()
}

// attemptLargeProof builds the response outside the Go heap, where only the pages that it fills are
// resident, and its memory is free as soon as its reservation is.
func (s *server) attemptLargeProof(r *request, limitBytes int) error {
	response := &r.response
	root, err := s.replica.SelectRoot(&r.read.Root, r.client)
	if err != nil {
		return err
	}
	// The prover exceeds limitBytes by one entry before it stops.
	if response.mapping, err = unix.Mmap(-1, 0, 2*limitBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
		return api.Refusef(api.Overloaded, "allocate a response of up to %d bytes: %v", limitBytes, err)
	}
	adviseHugePages(response.mapping)
	e := acquireExchange(&largeExchanges)
	defer e.release()
	e.hasLargestReservation = limitBytes == s.getMaxResponseBytes()
	if response.body, err = s.appendProof(response.mapping[:0], e, r, root, query.MaxCost, limitBytes); err == nil {
		response.reservation.shrink(min(limitBytes, (len(response.body)+hugePageBytes-1)&^(hugePageBytes-1)), transferUsage)
	}
	return err
}
