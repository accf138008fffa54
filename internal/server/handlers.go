package server

import (
	"errors"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
)

func (s *server) handleQuery(r *request) error {
	if err := r.read.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	return s.admitRead(r)
}

func (s *server) handleResults(r *request) error {
	var decoded api.ResultsRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root, r.read.isResults, r.read.resultKeys = decoded.Root, true, make([]write.ResultKey, len(decoded.Keys))
	for index, key := range decoded.Keys {
		if len(key) != write.ResultKeyBytes {
			return api.Refusef(api.BadRequest, "result key %d has %d bytes, expected %d", index, len(key), write.ResultKeyBytes)
		}
		r.read.resultKeys[index] = write.ResultKey(key)
	}
	if decoded.Waits {
		return s.waitForReceipt(r)
	}
	return s.admitRead(r)
}

// handleChanges needs no check of the cost, because the limits of a page are those of a small read.
func (s *server) handleChanges(r *request) error {
	var decoded api.ChangesRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root, r.read.SchemaHash, r.read.changes = decoded.Root, decoded.SchemaHash, &decoded.Request
	return s.admitRead(r)
}

// handlePositions needs no check of the cost, because write.MaxPositionCount is that of a small read.
func (s *server) handlePositions(r *request) error {
	var decoded api.PositionsRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root, r.read.SchemaHash, r.read.positionsAccount = decoded.Root, decoded.SchemaHash, decoded.Account
	return s.admitRead(r)
}

// handleHeaders admits the request as a read, so that an overload sheds it too. api.MaxHeaderCount is that of a small read.
func (s *server) handleHeaders(r *request) error {
	var decoded api.HeadersRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root.MinHeight, r.read.headers = decoded.Height, &decoded
	return s.admitRead(r)
}

func (s *server) answerHeaders(r *request) error {
	headers, err := s.replica.ListHeaders(*r.read.headers)
	if err == nil {
		r.response.body = (&api.HeadersResponse{Headers: headers}).Append(nil)
	}
	return err
}

// admitRead returns errQueued once the replica has a root for the read. So a read that waits for a
// root is neither queued nor counted as executing.
func (s *server) admitRead(r *request) error {
	if err := s.replica.CheckReadLimit(); err != nil {
		return err
	}
	if r.read.Root.Lease {
		if err := s.authenticateLease(r); err != nil {
			return err
		}
	}
	root, err := s.selectRoot(r)
	if err != nil {
		return err
	}
	if r.read.Root.Lease {
		r.read.Root.Height = root.Header.Height // Later selections must find this lease.
	}
	r.enqueueTime = time.Now()
	s.loop.enqueue(r)
	return errQueued
}

func (s *server) selectRoot(r *request) (*replica.Root, error) {
	if root := s.replica.FindRoot(&r.read.Root); root != nil {
		return root, nil
	}
	r.connection.leaveLoop()
	return s.replica.SelectRoot(&r.read.Root, r.client)
}

// answerRead implements loopHandler.
func (s *server) answerRead(r *request, hasTimedOut bool) {
	var err error = errQueueTimeout
	if !hasTimedOut {
		err = s.executeRead(r)
	}
	if !errors.Is(err, errQueued) {
		s.finishRequest(r, err)
	}
}

func (s *server) executeRead(r *request) error {
	root, err := s.selectRoot(r)
	if err == nil && r.read.headers != nil {
		err = s.answerHeaders(r)
	} else if err == nil {
		err = s.proveSmall(r, root)
	}
	if s.loop.finishRead(); errors.Is(err, errLargeRead) {
		err = s.proveLarge(r)
	}
	if err != nil {
		return err
	}
	if r.read.waiter != nil {
		return s.parkWaiter(r)
	}
	s.compressResponse(r)
	return nil
}

func (s *server) handleNonce(r *request) error {
	var decoded api.NonceRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	response, err := s.replica.ProveNonce(decoded.Nonce)
	if err != nil {
		return err
	}
	r.response.body = response.Append(nil)
	return nil
}

func (s *server) handleEpochs(r *request) error {
	var decoded api.EpochsRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	transitions, err := s.replica.ListTransitions(decoded.Epoch)
	if err != nil {
		return err
	}
	r.response.body = (&api.EpochsResponse{Transitions: api.LimitTransitions(transitions)}).Append(nil)
	return nil
}
