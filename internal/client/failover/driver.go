package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// driver gives one call its events. Its methods hold Pool.mutex, except in runUnlocked.
type driver struct {
	ctx       context.Context
	pool      *Pool
	call      *call
	exchanges []*exchange
	timer     *time.Timer
	// An exchange is sent on finished, unless done is closed because the call has returned.
	finished chan *exchange
	done     chan struct{}
}

func (d *driver) runUnlocked(function func()) {
	d.pool.mutex.Unlock()
	defer d.pool.mutex.Lock()
	function()
}

func (d *driver) run() (*Response, error) {
	for !d.call.isEvicted {
		now := d.pool.readClock()
		for _, sent := range d.exchanges {
			if sent.isPending {
				sent.replaceIfSilent(now)
			}
		}
		started, wakeTime := d.call.advance(now)
		if started != nil {
			d.send(started)
			continue
		} else if d.call.isAbandoned {
			return nil, d.call.getFinalFailure(now)
		}
		d.timer.Reset(wakeTime - now)
		var finished *exchange
		d.runUnlocked(func() {
			select {
			case <-d.ctx.Done():
			case <-d.timer.C:
			case finished = <-d.finished:
			}
		})
		if finished != nil {
			if response, err := d.receive(finished); response != nil || err != nil {
				return response, err
			}
		}
		if cause := cmp.Or(d.ctx.Err(), d.pool.ctx.Err()); cause != nil {
			return nil, d.explain(cause)
		}
	}
	return nil, d.explain(nil)
}

// explain returns the error of a call whose context has ended with cause, or that a full queue has evicted.
func (d *driver) explain(cause error) *Failure {
	switch c := d.call; {
	case c.isEvicted, len(d.exchanges) == 0 && (c.queueElement != nil || c.reserved != nil):
		return &Failure{Kind: Overloaded, Endpoint: localEndpoint, Err: fmt.Errorf("each endpoint has its limit of %d requests in flight", d.pool.config.MaxInFlight)}
	case c.worst != nil:
		return c.worst
	case len(d.exchanges) == 0:
		// The call began after its deadline, before the timer of its context had fired.
		return &Failure{Kind: Unreachable, Endpoint: localEndpoint, Err: cause}
	default:
		return &Failure{Kind: Unreachable, Endpoint: d.exchanges[0].target.name, Err: cause}
	}
}

func (d *driver) send(started *attempt) {
	request, sent := d.call.request, &exchange{attempt: started, pool: d.pool, maxResponseBytes: getResponseLimit(d.ctx)}
	var body []byte
	d.runUnlocked(func() {
		path := request.Path
		if started.isUpload {
			path, body = api.SubmitPath, request.Upload()
		} else {
			body, sent.verify = request.Prepare()
		}
		if path == api.WritePath || path == api.SubmitPath {
			sent.callDeadline, _ = d.ctx.Deadline()
		}
		var ctx context.Context
		ctx, sent.cancel = context.WithCancel(d.pool.ctx)
		go func() {
			defer sent.cancel()
			sent.run(ctx, path, body)
			select {
			case d.finished <- sent:
			case <-d.done:
				d.pool.mutex.Lock()
				defer d.pool.mutex.Unlock()
				d.discard(sent)
			}
		}()
	})
	d.call.setRequestBytes(started, len(body))
	started.cancelAfter, sent.isLongPoll = sent.abortAfter, request.Path == api.WaitPath
	d.exchanges = append(d.exchanges, sent)
}

func (d *driver) discard(finished *exchange) {
	if finished.response != nil {
		finished.response.Release()
	}
	d.pool.table.finishAttempt(finished.attempt, d.pool.readClock())
}

// receive returns the outcome of the call, or neither a response nor an error if the call continues.
func (d *driver) receive(finished *exchange) (accepted *Response, err error) {
	defer d.discard(finished)
	if !finished.isPending || d.pool.ctx.Err() != nil {
		return nil, nil
	}
	finished.isPending, finished.endTime = false, d.pool.readClock()
	if finished.err != nil {
		return nil, d.fail(finished, finished.err)
	}
	finished.target.responseTime, finished.response.Endpoint = finished.endTime, finished.target.name
	finished.target.isUnreachable = false
	if finished.isUpload {
		d.call.handleUpload(finished.attempt, finished.endTime)
		return nil, nil
	}
	if d.runUnlocked(func() { err = finished.verify(finished.response) }); err != nil {
		return nil, d.fail(finished, err)
	}
	d.call.handleSuccess(finished.attempt, d.pool.readClock())
	accepted, finished.response = finished.response, nil
	return accepted, nil
}

// fail returns the error that ends the call, or nil.
func (d *driver) fail(failed *exchange, err error) error {
	failure, isFailure := errors.AsType[*Failure](err)
	if !isFailure {
		return err
	} else if errors.Is(failure.Err, ErrResponseLimit) {
		return ErrResponseLimit
	}
	failure.Endpoint = failed.target.name
	now := d.pool.readClock()
	final := d.call.handleFailure(failed.attempt, failure, now)
	if failure.Kind != Outdated && failure.Kind != declined {
		// The same endpoint may lead to another replica. New connections would add to an overload.
		isRepeated := d.call.countUses(failed.target, now) > 1 && failure.Kind != Overloaded
		d.runUnlocked(func() {
			if failure.Kind.isDishonest() || isRepeated {
				failed.leaveReplica()
			}
			d.report(failure)
		})
	}
	if final != nil {
		return final
	}
	return nil
}

func (d *driver) report(failure *Failure) {
	if onFailure := d.pool.config.OnFailure; onFailure != nil {
		onFailure(failure)
	}
	if onFailure := d.call.request.OnFailure; onFailure != nil {
		onFailure(failure, d.call.worst)
	}
}
