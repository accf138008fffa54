package server

import (
	"bytes"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// admitRead returns the root under which a read is answered, once the read may execute. The caller
// then calls s.admission.leave. A read that waits for a root is not counted as executing.
func (s *server) admitRead(selector *api.RootSelector) (*replica.Root, error) {
	if err := s.replica.CheckReadLimit(); err != nil {
		return nil, err
	}
	root, err := s.replica.SelectRoot(selector)
	if err != nil || s.admission.tryEnter() {
		return root, err
	}
	if !s.admission.waitToEnter() {
		return nil, &api.Refusal{Code: api.Overloaded, Message: "the read timed out in the queue"}
	}
	if selector.Lease {
		return root, nil
	}
	// A newer root may have arrived during the wait.
	if root, err = s.replica.SelectRoot(selector); err != nil {
		s.admission.leave()
	}
	return root, err
}

func (s *server) handleQuery(request *fasthttp.RequestCtx, body []byte) error {
	var decoded api.QueryRequest
	if err := decoded.Decode(body); err != nil {
		return refuseMalformed(err)
	}
	root, err := s.admitRead(&decoded.Root)
	if err != nil {
		return err
	}
	defer s.admission.leave()
	return s.exchanges.respond(request, root, decoded.Root.KnownHeight, func(current *exchange) error {
		var schemaParts trie.PartMask
		if decoded.SchemaHash != root.Schema.Hash {
			schemaParts = trie.AllParts
		}
		if err := current.prover.Include(schema.Tree, s.schemaKeys, schemaParts); err != nil || len(decoded.Template) == 0 {
			return err
		}
		plan, err := s.plans.GetPlan(root.Schema, decoded.Template)
		if err != nil {
			return err
		}
		return current.executor.Prove(plan, decoded.Arguments, decoded.Cursor, &current.prover)
	})
}

func (s *server) handleWrite(request *fasthttp.RequestCtx, body []byte) error {
	if len(body) <= smallBodyBytes {
		body = bytes.Clone(body) // The replica retains the writes, and the buffer of a small body is reused.
	}
	var decoded api.WriteRequest
	if err := decoded.Decode(body); err != nil {
		return refuseMalformed(err)
	}
	keys, root, err := s.replica.SubmitWrites(decoded.Writes)
	if err != nil {
		return err
	}
	return s.respondWithResults(request, root, keys, decoded.KnownHeight)
}

func (s *server) handleResults(request *fasthttp.RequestCtx, body []byte) error {
	var decoded api.ResultsRequest
	if err := decoded.Decode(body); err != nil {
		return refuseMalformed(err)
	}
	keys := make([]write.ResultKey, len(decoded.Keys))
	for index, key := range decoded.Keys {
		if len(key) != write.ResultKeyBytes {
			return api.Refusef(api.BadRequest, "result key %d has %d bytes, expected %d", index, len(key), write.ResultKeyBytes)
		}
		keys[index] = write.ResultKey(key)
	}
	root, err := s.admitRead(&decoded.Root)
	if err != nil {
		return err
	}
	defer s.admission.leave()
	return s.respondWithResults(request, root, keys, decoded.Root.KnownHeight)
}

func (s *server) respondWithResults(request *fasthttp.RequestCtx, root *replica.Root, keys []write.ResultKey, knownHeight uint64) error {
	return s.exchanges.respond(request, root, knownHeight, func(current *exchange) error {
		_, err := write.ReadResults(&current.prover, keys, root.Header.Timestamp)
		return err
	})
}

func (s *server) handleNonce(request *fasthttp.RequestCtx, body []byte) error {
	var decoded api.NonceRequest
	if err := decoded.Decode(body); err != nil {
		return refuseMalformed(err)
	}
	response, err := s.replica.ProveNonce(decoded.Nonce)
	if err != nil {
		return err
	}
	request.Response.SetBodyRaw(response.Append(nil))
	return nil
}

func (s *server) handleEpochs(request *fasthttp.RequestCtx, body []byte) error {
	var decoded api.EpochsRequest
	if err := decoded.Decode(body); err != nil {
		return refuseMalformed(err)
	}
	transitions, err := s.replica.ListTransitions(decoded.Epoch)
	if err != nil {
		return err
	}
	response := api.EpochsResponse{Transitions: transitions}
	request.Response.SetBodyRaw(response.Append(nil))
	return nil
}
