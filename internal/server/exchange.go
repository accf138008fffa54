package server

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/api"
	"github.com/proofjoin/proofjoin/internal/query"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/storage"
)

// maxPooledResponseBytes is the size above which a response's memory is not reused.
const maxPooledResponseBytes = 1 << 20

// exchange holds the memory in which one proof is built and from which it is sent. Exchanges are
// pooled by processor, not kept by connection, so the few in use stay in the processor's cache.
type exchange struct {
	// pin is that of the prover's snapshot, and nil once the prover has none.
	pin      *storage.Pin
	pool     *exchangePool
	prover   storage.Prover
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

// acquire returns an exchange whose prover reads root. fasthttp closes it after it has sent the
// response to request.
func (p *exchangePool) acquire(request *fasthttp.RequestCtx, root *replica.Root) (*exchange, error) {
	if p.sendingBytes.Load() > p.maxSendingBytes {
		return nil, api.Refusef(api.Overloaded, "more than %d bytes of responses wait for slow clients", p.maxSendingBytes)
	}
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return nil, err
	}
	acquired, isReused := p.pool.Get().(*exchange)
	if !isReused {
		acquired = &exchange{pool: p}
	}
	acquired.pin = pin
	acquired.prover.Reset(root.Snapshot)
	request.SetUserValue(exchangeKey{}, acquired)
	return acquired, nil
}

// respond sets the response to the proof of what the prover has read. The socket is written
// directly from the buffer that the prover appends to.
func (e *exchange) respond(request *fasthttp.RequestCtx, root *replica.Root, knownHeight uint64) error {
	var prefix api.ProofResponse
	if root.Header.Height != knownHeight {
		prefix.Certificate = root.EncodedCertificate
	}
	e.prover.MaxProofBytes = api.MaxResponseBytes
	response, err := e.prover.AppendProof(prefix.Append(e.response))
	e.releaseSnapshot() // A slow client must not keep it alive.
	if errors.Is(err, storage.ErrProofTooLarge) || len(response) > api.MaxResponseBytes {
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

func (e *exchange) releaseSnapshot() {
	if e.pin != nil {
		e.prover.Reset(nil)
		e.pin.Release()
		e.pin = nil
	}
}

// Close returns the exchange to its pool.
func (e *exchange) Close() error {
	e.pool.sendingBytes.Add(-int64(len(e.response)))
	e.releaseSnapshot()
	if cap(e.response) <= maxPooledResponseBytes {
		e.response = e.response[:0]
		e.pool.pool.Put(e)
	}
	return nil
}
