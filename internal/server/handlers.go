package server

import (
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
)

func (s *server) handleQuery(r *request) error {
	if err := r.read.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	return s.answerRead(r)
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
	return s.answerRead(r)
}

// handleChanges needs no check of the cost, because the limits of a page are those of a small read.
func (s *server) handleChanges(r *request) error {
	var decoded api.ChangesRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root, r.read.SchemaHash, r.read.changes = decoded.Root, decoded.SchemaHash, &decoded.Request
	return s.answerRead(r)
}

// handlePositions needs no check of the cost, because write.MaxPositionCount is that of a small read.
func (s *server) handlePositions(r *request) error {
	var decoded api.PositionsRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root, r.read.SchemaHash, r.read.positionsAccount = decoded.Root, decoded.SchemaHash, decoded.Account
	return s.answerRead(r)
}

// handleHeaders needs no check of the cost, because api.MaxHeaderCount is that of a small read.
func (s *server) handleHeaders(r *request) error {
	var decoded api.HeadersRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	r.read.Root.MinHeight, r.read.headers = decoded.Height, &decoded
	return s.answerRead(r)
}

func (s *server) answerHeaders(r *request) error {
	headers, err := s.replica.ListHeaders(*r.read.headers)
	if err == nil {
		r.response.body = (&api.HeadersResponse{Headers: headers}).Append(nil)
	}
	return err
}

// answerRead sets the response to r.read, or returns errQueued for a wait.
func (s *server) answerRead(r *request) error {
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
	if r.read.headers != nil {
		err = s.answerHeaders(r)
	} else {
		err = s.proveRead(r, root)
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

// selectRoot releases the task of r while it waits. The request then queues as a new one, because all its work remains.
func (s *server) selectRoot(r *request) (*replica.Root, error) {
	selector := &r.read.Root
	if root := s.replica.FindRoot(selector); root != nil {
		return root, nil
	}
	r.connection.leaveLoop()
	r.task.Release()
	root, err := s.replica.SelectRoot(selector, r.client)
	if err != nil {
		return nil, err
	}
	if selector.Lease {
		selector.Height = root.Header.Height // Later selections must find this lease.
	}
	r.task.isContinuation = false
	if err := r.task.Acquire(); err != nil {
		return nil, err
	}
	return s.replica.SelectRoot(selector, r.client) // The first root may have left the window since.
}

func (s *server) handleNonce(r *request) error {
	var decoded api.NonceRequest
	if err := decoded.Decode(r.body); err != nil {
		return refuseMalformed(err)
	}
	response, err := s.replica.ProveNonce(decoded.Nonce, &r.task)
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
