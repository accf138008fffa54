package server

import (
	"errors"
	"runtime/debug"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/watch"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// A read is small if its request body, its cost and its response are, and then takes about a millisecond at
	// most. A page of 100 liked posts has a cost of 1,101.
	smallCost          = 2048
	smallResponseBytes = 512 << 10
	// An attempt may read loadFactor times as much from the disk as it may keep outside the cache, because a lookup keeps only a
	// path of its leaf. A feed that a cold cache made a large read would repeat its reads, and wait for that class.
	loadFactor = 8
)

// errLargeRead means that a read exceeds the limits of its attempt.
var errLargeRead = errors.New("the read is too large for this attempt")

var schemaKeys = [][]byte{[]byte(schema.TreeKey)}

// read is a request for a proof: that of resultKeys if isResults is set, and otherwise that of the schema and of
// the query, changes or positions. With a waiter, it only records what the query selects.
// It holds no root, so that a read that waits retains no snapshot.
type read struct {
	api.QueryRequest
	isResults  bool
	resultKeys []write.ResultKey
	changes    *changes.Request
	waiter     *watch.Waiter
	// positionsAccount, unless empty, is the account whose positions are read.
	positionsAccount string
	// headers, unless nil, asks for headers in place of a proof.
	headers *api.HeadersRequest
	// cost is that of the query, or 0 until an attempt has bound its arguments.
	cost int
}

// prefersSmallerRequest reports whether the client should answer store.ErrUncached with a smaller request, and not with a retry. A lease
// bypasses the cache, so its retry fails alike. Every SDK shrinks a page of changes that is too large, down to one change without a window.
func (r *read) prefersSmallerRequest() bool {
	return r.Root.Lease || r.changes != nil && (r.changes.Window > 0 || r.changes.Limit != 1)
}

// exchange holds the memory in which one proof is built. Exchanges are pooled by processor, not kept
// by connection, so the few in use stay in the processor's cache.
type exchange struct {
	pool   *sync.Pool
	prover store.Prover
	// tierReader serves the reads that the proof omits.
	tierReader store.Prover
	executor   query.Executor
	encoder    delta.Encoder
	buffer     []byte
	// hasLargestReservation means that no attempt with a higher limit follows this one.
	hasLargestReservation bool
	// sharedKey and scratch belong to sharedProofCache.
	sharedKey, scratch []byte
}

// The buffers of an exchange grow with its reads, so large reads have their own.
var smallExchanges, largeExchanges sync.Pool

func acquireExchange(pool *sync.Pool) *exchange {
	if pooled, isReused := pool.Get().(*exchange); isReused {
		return pooled
	}
	e := &exchange{pool: pool}
	for _, prover := range []*store.Prover{&e.prover, &e.tierReader} {
		prover.YieldsToCommits, prover.IsLarge = true, pool == &largeExchanges
	}
	return e
}

func (e *exchange) release() { e.pool.Put(e) }

// proveRead sets the body of the response.
func (s *server) proveRead(r *request, root *replica.Root) error {
	err := s.proveSmall(r, root)
	// A commit that lacks memory ends the proofs of the roots before it, however short they are. The next commit is a block away.
	if errors.Is(err, store.ErrExpired) {
		if later := s.replica.FindRoot(&r.read.Root); later != nil && later != root {
			r.response.releaseBody()
			err = s.proveSmall(r, later)
		}
	}
	if !errors.Is(err, errLargeRead) {
		return err
	}
	return s.proveLarge(r)
}

// proveSmall sets the body of the response, or returns errLargeRead.
func (s *server) proveSmall(r *request, root *replica.Root) (err error) {
	if !r.read.isResults && len(r.body) > smallBodyBytes {
		return errLargeRead
	}
	e := acquireExchange(&smallExchanges)
	r.response.exchange = e
	if r.response.body, err = s.appendProof(e.buffer[:0], e, r, root, smallCost, smallResponseBytes); err == nil {
		e.buffer = r.response.body
	}
	return err
}

// appendProof appends the body of the response to r, or returns errLargeRead if that exceeds maxCost or
// maxBytes. It pins the snapshot of root only until it returns.
func (s *server) appendProof(destination []byte, e *exchange, r *request, root *replica.Root, maxCost, maxBytes int) (_ []byte, err error) {
	// A client's retries would carry a request that ends the process to every replica.
	defer func() {
		if cause := recover(); cause != nil {
			s.logger.Error("request panicked", "cause", cause, "stack", string(debug.Stack()))
			err = api.Refusef(api.Unavailable, "the replica failed on this request")
		}
	}()
	pin, err := root.Snapshot.Pin()
	if err != nil {
		return nil, err
	}
	defer pin.Release()
	e.prover.Reset(root.Snapshot)
	defer e.prover.Reset(nil)
	// The leaves of a small proof also hold entries that it does not reveal.
	e.prover.MaxProofBytes, e.prover.MaxUncachedBytes, e.prover.BeforeWait = maxBytes, maxBytes+smallResponseBytes, r.connection.beforeWait
	// The largest reservation bounds only the memory, so that no valid query is too large for a cold cache.
	if e.prover.MaxLoadBytes = loadFactor * e.prover.MaxUncachedBytes; e.hasLargestReservation {
		e.prover.MaxLoadBytes = 0
	}
	e.tierReader.MaxUncachedBytes = e.prover.MaxUncachedBytes
	proven := &r.read
	if e.executor.TierReader, e.prover.PacksBodies = nil, proven.Root.AcceptsCompact; proven.Root.AcceptsCompact {
		e.tierReader.Reset(root.Snapshot)
		defer e.tierReader.Reset(nil)
		e.tierReader.OmitsLookups = true
		e.executor.TierReader, e.tierReader.MaxLoadBytes, e.tierReader.BeforeWait = &e.tierReader, e.prover.MaxLoadBytes, e.prover.BeforeWait
	}
	var prefix api.ProofResponse
	if root.Header.Height != proven.Root.KnownHeight {
		prefix.Certificate = root.EncodedCertificate
	}
	destination = prefix.Append(destination)
	proofStart := len(destination)
	if e.prover.HeldParts = e.encoder.Reset(&proven.Held); proven.isResults {
		destination, err = appendResultsProof(destination, e, proven, root, maxCost)
	} else {
		destination, err = s.appendQueryProof(destination, e, proven, root, maxCost)
	}
	if err == nil {
		destination = e.encoder.Encode(destination, proofStart)
	}
	if errors.Is(err, store.ErrProofTooLarge) || errors.Is(err, store.ErrUncached) && !e.hasLargestReservation || len(destination) > maxBytes {
		return nil, errLargeRead
	}
	if errors.Is(err, store.ErrUncached) && proven.prefersSmallerRequest() {
		return nil, api.Refusef(api.TooLarge, "%v", err)
	}
	return destination, err
}

func appendResultsProof(destination []byte, e *exchange, proven *read, root *replica.Root, maxCost int) ([]byte, error) {
	if len(proven.resultKeys) > maxCost {
		return nil, errLargeRead
	}
	if _, err := write.ReadResults(&e.prover, proven.resultKeys, root.Header.Timestamp); err != nil {
		return nil, err
	}
	return e.prover.AppendProof(destination)
}

func (s *server) appendQueryProof(destination []byte, e *exchange, proven *read, root *replica.Root, maxCost int) ([]byte, error) {
	if len(proven.Template) == 0 {
		return e.proveQuery(destination, proven, root, nil)
	}
	plan, err := s.plans.GetPlan(root.Schema, proven.Template)
	if err == nil {
		err = e.executor.Bind(plan, proven.Arguments, proven.Cursor)
	}
	if query.RequiresUpgrade(err, proven.Arguments) {
		return nil, api.Refusef(api.UpgradeRequired, "%v", err)
	}
	if err != nil {
		return nil, err
	}
	plan = e.executor.GetPlan()
	switch proven.cost = e.executor.GetCost(); {
	case proven.cost > maxCost:
		return nil, errLargeRead
	case proven.waiter != nil:
		if err := e.executor.Prove(plan, proven.Arguments, proven.Cursor, watch.NewRecorder(&e.prover, &proven.waiter.Reads)); err != nil {
			return nil, err
		}
		return destination, nil
	case plan.IsShareable() && proven.Held.IsEmpty():
		return s.sharedProofs.appendProof(destination, e, proven, root, plan)
	}
	return e.proveQuery(destination, proven, root, plan)
}

// proveQuery appends the proof of the schema and, unless they are nil, of plan, of the changes or of the positions.
func (e *exchange) proveQuery(destination []byte, proven *read, root *replica.Root, plan *query.Plan) ([]byte, error) {
	var schemaParts trie.PartMask
	if proven.SchemaHash != root.Schema.Hash {
		if schemaParts = trie.AllParts; plan != nil {
			schemaParts = 1 // No query needs the declared schema, which can be over twice as large as the public one.
		}
	}
	err := e.prover.Include(schema.Tree, schemaKeys, schemaParts)
	switch {
	case err != nil:
	case plan != nil:
		err = e.executor.Prove(plan, proven.Arguments, proven.Cursor, &e.prover)
	case proven.changes != nil:
		// A position from before a restore may name a collection that the restore has undone, and gets its own error.
		var page changes.Page
		if page, err = changes.Read(&e.prover, root.Schema, root.Header.Height, proven.changes); err == nil && !page.IsPruned {
			err = e.checkCollectionNames(root, proven.changes.Collections)
		}
	case proven.positionsAccount != "":
		_, err = write.ReadPositions(&e.prover, proven.positionsAccount)
	}
	if err != nil {
		return nil, err
	}
	return e.prover.AppendProof(destination)
}
