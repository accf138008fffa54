package server

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// maxPooledResponseBytes is the size above which a response's memory is not reused.
const maxPooledResponseBytes = 1 << 20

// exchange holds the memory in which one proof is built and from which it is sent. Exchanges are
// pooled by processor, not kept by connection, so the few in use stay in the processor's cache.
type exchange struct {
	pool     *exchangePool
	prover   store.Prover
	executor query.Executor
	response []byte
}

type exchangePool struct {
	pool sync.Pool
	// sendingBytes counts the responses that have been built and not sent yet. Only clients that
	// read slowly make it reach maxSendingBytes.
	sendingBytes    atomic.Int64
	maxSendingBytes int64
}

// exchangeKey is the key under which a request holds its exchange.
type exchangeKey struct{}

// respond sets the response to the proof of what read reads from the exchange's prover under root.
// fasthttp closes the exchange after it has sent the response to request. A slow client can delay
// that, so the snapshot is released here, also after an error.
func (p *exchangePool) respond(request *fasthttp.RequestCtx, root *replica.Root, knownHeight uint64, read func(*exchange) error) error {
	if p.sendingBytes.Load() > p.maxSendingBytes {
		return api.Refusef(api.Overloaded, "more than %d bytes of responses wait for slow clients", p.maxSendingBytes)
	}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return err
	}
	defer pin.Release()
	acquired, isReused := p.pool.Get().(*exchange)
	if !isReused {
		acquired = &exchange{pool: p}
	}
	request.SetUserValue(exchangeKey{}, acquired)
	acquired.prover.Reset(root.Snapshot)
	defer acquired.prover.Reset(nil)
	if err := read(acquired); err != nil {
		return err
	}
	return acquired.setResponse(request, root, knownHeight)
}

// setResponse has the socket written directly from the buffer that the prover appends to.
func (e *exchange) setResponse(request *fasthttp.RequestCtx, root *replica.Root, knownHeight uint64) error {
	var prefix api.ProofResponse
	if root.Header.Height != knownHeight {
		prefix.Certificate = root.EncodedCertificate
	}
	e.prover.MaxProofBytes = api.MaxResponseBytes
	response, err := e.prover.AppendProof(prefix.Append(e.response))
	if errors.Is(err, store.ErrProofTooLarge) || len(response) > api.MaxResponseBytes {
		return api.Refusef(api.TooLarge, "the response has at least %d bytes, expected at most %d", len(response), api.MaxResponseBytes)
	}
	if err != nil {
		return err
	}
	e.response = response
	e.pool.sendingBytes.Add(int64(len(response)))
	request.Response.SetBodyRaw(response)
	announceResponse(request.Conn(), len(response))
	return nil
}

// Close returns the exchange to its pool.
func (e *exchange) Close() error {
	e.pool.sendingBytes.Add(-int64(len(e.response)))
	if cap(e.response) <= maxPooledResponseBytes {
		e.response = e.response[:0]
		e.pool.pool.Put(e)
	}
	return nil
}
