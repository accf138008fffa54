package server

import (
	"bytes"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

var errTooManySubmissions = api.Refusef(api.Overloaded, "the replica has as many unfinished submissions as max_connections allows")

// handleWrite is handleSubmit and waitForReceipt in one request.
func (s *server) handleWrite(r *request) error {
	decoded, deadline, err := r.decodeWrites()
	if err != nil {
		return err
	}
	keys, root, err := s.replica.SubmitWrites(decoded.Writes, deadline, &r.task, func() {})
	if r.releaseBody(); err != nil {
		return err
	}
	r.read = read{isResults: true, resultKeys: keys}
	r.read.Root.KnownHeight, r.read.Root.MinHeight = decoded.KnownHeight, root.Header.Height
	return s.proveReceipt(r)
}

// handleSubmit returns once the writes are forwarded or refused. The submission outlives the request, and keeps the
// reservation of its body.
func (s *server) handleSubmit(r *request) error {
	decoded, deadline, err := r.decodeWrites()
	if err != nil {
		return err
	}
	if s.submissionCount.Add(1) > int64(s.limit.maxCount) {
		s.submissionCount.Add(-1)
		return errTooManySubmissions
	}
	bodyReservation := r.bodyReservation
	r.bodyReservation = nil
	// The request receives only the first outcome.
	outcomes := make(chan error, 1)
	sendOutcome := func(err error) {
		select {
		case outcomes <- err:
		default:
		}
	}
	go func() {
		_, _, err := s.replica.SubmitWrites(decoded.Writes, deadline, &r.task, func() { sendOutcome(nil) })
		bodyReservation.release()
		s.submissionCount.Add(-1)
		sendOutcome(err)
	}()
	r.response.body = []byte{api.Version}
	return <-outcomes
}

// decodeWrites returns writes that the replica may retain for as long as r.bodyReservation is held, and the deadline of their call.
func (r *request) decodeWrites() (decoded api.WriteRequest, deadline time.Time, err error) {
	if r.bodyReservation == nil {
		r.body = bytes.Clone(r.body)
	} else if err := r.protectBody(); err != nil {
		return decoded, deadline, err
	}
	if err := decoded.Decode(r.body); err != nil {
		return decoded, deadline, refuseMalformed(err)
	}
	deadline, err = r.getCallDeadline()
	return decoded, deadline, err
}

// getCallDeadline returns zero for a request without api.TimeoutParameter.
func (r *request) getCallDeadline() (time.Time, error) {
	arguments := r.uri.QueryArgs()
	if !arguments.Has(api.TimeoutParameter) {
		return time.Time{}, nil
	}
	milliseconds, err := arguments.GetUint(api.TimeoutParameter)
	if err != nil {
		return time.Time{}, api.Refusef(api.BadRequest, "the parameter %s is malformed, expected a whole number of milliseconds", api.TimeoutParameter)
	}
	return time.Now().Add(time.Duration(min(int64(milliseconds), api.MaxCallTimeout.Milliseconds())) * time.Millisecond), nil
}

// protectBody keeps a large body from being evicted as stalled while the request waits for a block.
func (r *request) protectBody() error {
	if r.bodyReservation != nil && !r.bodyReservation.shrink(cap(r.body), writeUsage) {
		return api.Refusef(api.Overloaded, "the body's memory went to a smaller request")
	}
	return nil
}

// waitForReceipt proves r.read.resultKeys once they are decided.
func (s *server) waitForReceipt(r *request) error {
	r.connection.leaveLoop()
	if err := r.protectBody(); err != nil {
		return err
	}
	if _, err := s.replica.WaitForResults(r.read.resultKeys, &r.task); err != nil {
		return err
	}
	return s.proveReceipt(r)
}

// proveReceipt selects its root after the wait for admission, during which an earlier one could leave the window.
func (s *server) proveReceipt(r *request) error {
	if err := r.task.Acquire(); err != nil {
		return err
	}
	root, err := s.selectRoot(r)
	if err != nil {
		return err
	}
	r.read.Root.MinHeight = root.Header.Height
	return s.proveRead(r, root)
}
