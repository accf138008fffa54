package proofjoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/client/proofcache"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// Querier is a source of verified answers: a *Session or a *Snapshot.
type Querier interface {
	Query(ctx context.Context, query Query) (*Result, error)
}

// Query returns the verified answer of query, under a root that is within the session's freshness
// bound and not below its height.
func (s *Session) Query(ctx context.Context, query Query) (*Result, error) {
	return s.client.runQuery(ctx, s.newReadScope(), &query)
}

// readScope says which roots a read accepts: that of snapshot if it is not nil, and otherwise any
// within maxAge and, if session is not nil, at or above its height.
type readScope struct {
	snapshot *Snapshot
	session  *Session
	maxAge   time.Duration
	lease    bool
	// nonceHeight is the least height that Options.NoncePerRead allows, or 0.
	nonceHeight uint64
	// isForWrite means that the answer only prepares a write, and so waits for no nonce exchange. An old
	// root can make the write expire or fail, which its receipt proves.
	isForWrite bool
	// needsCatalog makes the request name no schema, so that the proof holds all of its leaf.
	needsCatalog bool
	// omitsCompact is for replicas that predate compact proofs. A minority's refusal does not set it, because the other proof can exceed a limit.
	omitsCompact bool
	// prefersNewest overrides Options.PreferVerifiedRoot, for a read that looks for changes.
	prefersNewest bool
	// changes, unless nil, is read in place of a query, under a root that has reached its position.
	changes *changes.Request
	// positionsAccount, unless empty, is the account whose positions are read in place of a query.
	positionsAccount string
}

func (s *Session) newReadScope() readScope {
	return readScope{session: s, maxAge: time.Duration(s.maxAge.Load())}
}

func (c *Client) runQuery(ctx context.Context, scope readScope, query *Query) (*Result, error) {
	var request api.QueryRequest
	if err := query.encode(&request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return c.runEncodedQuery(ctx, scope, query, request)
}

// runEncodedQuery takes the arguments and the cursor from request, which query.encode has set.
func (c *Client) runEncodedQuery(ctx context.Context, scope readScope, query *Query, request api.QueryRequest) (*Result, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	validate := func(current *schema.Schema) error { return query.validate(&c.plans, current, &request) }
	// A client without a schema gets it with its first answer.
	if cached := c.schema.Load(); cached != nil && validate(cached.schema) != nil {
		if err := c.checkQuery(ctx, scope, validate); err != nil {
			return nil, err
		}
	}
	cached := c.schema.Load()
	result, err := c.read(ctx, scope, &request)
	if !errors.Is(err, ErrInvalidRequest) {
		return result, err
	}
	if err := c.checkQuery(ctx, scope, validate); err != nil {
		return nil, err
	}
	if c.schema.Load() == cached && !hasRefusalCode(err, api.BadRequest) {
		return nil, err
	}
	// The replicas may have refused the query under the previous schema, or for its flag.
	scope.omitsCompact = c.schema.Load() == cached
	if result, err = c.read(ctx, scope, &request); hasRefusalCode(err, api.BadRequest) {
		refusal, _ := errors.AsType[*api.Refusal](err)
		return nil, fmt.Errorf("%w: the replicas refuse a query that is valid under their schema, as those of an earlier version do, so upgrade the replicas first: %w",
			ErrUpgradeRequired, refusal)
	}
	return result, err
}

func hasRefusalCode(err error, code api.Code) bool {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	return isRefusal && refusal.Code == code
}

// readSchema returns a result that has only the header and the schema.
func (c *Client) readSchema(ctx context.Context, scope readScope) (*Result, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	return c.read(ctx, scope, &api.QueryRequest{})
}

func (c *Client) read(ctx context.Context, scope readScope, request *api.QueryRequest) (*Result, error) {
	call := failover.Request{Path: api.QueryPath}
	if scope.changes != nil {
		call.Path = api.ChangesPath
		call.HasFallback = func(refusal error) bool { return needsLowerLimit(refusal, scope.changes) }
	} else if scope.positionsAccount != "" {
		call.Path = api.PositionsPath
	}
	if err := cmp.Or(scope.session.SyncShared(), c.prepareScope(ctx, &scope, &call)); err != nil {
		return nil, err
	}
	// A snapshot is for bulk reads, whose pages are not read again.
	isCached := scope.snapshot == nil && len(request.Template) > 0
	isStored := isCached && scope.session != nil && scope.session.storage != nil
	if isStored {
		scope.session.storage.restorePage(request)
	}
	var page proofcache.Key
	var base *delta.Base
	// The uplink may be too slow for the fingerprints, so the hedge of a large request has none, unless it is the call's first
	// and the uplink has carried the last ones.
	var isLargeRequestPending bool
	isUplinkProven := c.isUplinkProven.Load()
	acceptsDelta := isCached
	if request.Root.AcceptsCompact = isCached && !scope.omitsCompact; isCached {
		page = proofcache.NewKey(request)
		base = c.proofs.FindBase(page)
		watchClock := call.OnFailure
		call.OnFailure = func(failure, worst *failover.Failure) {
			// Fingerprints can collide or exceed the body limit of a proxy, and a replica that predates them refuses them.
			if base != nil && (failure.Kind == failover.Unmatched || hasRefusalCode(failure, api.TooLarge) || hasRefusalCode(failure, api.BadRequest)) {
				base, acceptsDelta = nil, false
				c.proofs.Remove(page)
			}
			isLargeRequestPending = false
			watchClock(failure, worst)
		}
	}
	var result *Result
	var lastAttempt *readAttempt
	// isBaseOutdated means that the call has verified and cached a newer proof than base, which it could not deliver.
	// A full response would age or be overtaken again.
	var isBaseOutdated, hasRefreshed bool
	call.Prepare = func() ([]byte, failover.Verifier) {
		if isBaseOutdated && acceptsDelta {
			base, isBaseOutdated, hasRefreshed = c.proofs.FindBase(page), false, true
		}
		attempt := &readAttempt{client: c, scope: scope, request: *request, cached: c.schema.Load(), base: base, mayRefresh: acceptsDelta && !hasRefreshed}
		if isCached {
			attempt.page = &page
		}
		if isLargeRequestPending {
			if !isUplinkProven {
				attempt.base = nil
			}
			isUplinkProven = false
			c.isUplinkProven.Store(false)
		}
		body := attempt.encodeRequest()
		isLargeRequestPending = len(body) > failover.LargeBytes
		return body, func(response *failover.Response) (err error) {
			if attempt.base != nil && attempt.requestBytes > failover.LargeBytes {
				c.isUplinkProven.Store(true)
			}
			result, err = attempt.verify(ctx, response)
			lastAttempt, isLargeRequestPending = attempt, false
			isBaseOutdated = isBaseOutdated || attempt.isProofCached
			return err
		}
	}
	for waitsForSave := true; ; {
		if _, err := c.call(ctx, call); err != nil && (scope.snapshot != nil || scope.isForWrite) {
			return nil, err
		} else if err != nil {
			return nil, c.explainShortBound(err, scope.maxAge)
		}
		// A call ends by taking locks, for which a busy process can wait beyond the bound.
		if scope.snapshot != nil || scope.isForWrite {
			return result, nil
		}
		if isStored {
			// Another call can deliver a greater height while the page is saved. The next answer does not wait for that, so that it is not overtaken too.
			if scope.session.storage.savePage(lastAttempt, result, waitsForSave); !scope.session.raiseHeight(result.Height) {
				waitsForSave = false
				result.Release()
				continue
			}
		}
		now := c.readClock()
		if result.CheckTime = time.UnixMicro(now.Wall); c.isProvenFresh(result.header, c.time.GetEvidence(now), scope.maxAge) {
			return result, nil
		}
		result.Release()
	}
}

func (c *Client) prepareScope(ctx context.Context, scope *readScope, call *failover.Request) (err error) {
	switch {
	case scope.snapshot != nil && scope.snapshot.height == 0:
		return fmt.Errorf("%w: the height of a snapshot is 0, expected at least 1", ErrInvalidRequest)
	case scope.snapshot != nil:
		call.Preferred = scope.snapshot.leaseEndpoint
		return nil
	case scope.maxAge <= 0:
		return fmt.Errorf("%w: the freshness bound is %v, expected more than 0", ErrInvalidRequest, scope.maxAge)
	}
	call.OnFailure = c.newClockWatcher()
	if scope.isForWrite {
		return nil
	}
	if c.options.NoncePerRead {
		if scope.nonceHeight, err = c.exchangeNewNonce(ctx); err != nil {
			return err
		}
	}
	c.prepareClock(ctx, scope.maxAge)
	return nil
}

// readAttempt is one request, with what it told the replica that the client already has.
type readAttempt struct {
	client       *Client
	scope        readScope
	request      api.QueryRequest
	known        *certificate.Certificate
	cached       *schemaCache
	base         *delta.Base
	freshness    freshnessRequest
	requestBytes int
	// page, unless nil, is the key under which the proof is cached.
	page *proofcache.Key
	// mayRefresh means that a retry would be the call's first delta of its own answer.
	mayRefresh, isProofCached bool
	// proof and heldParts are the expanded response, once it is verified.
	proof     []byte
	heldParts []trie.LongPart
}

// selectFreshRoot asks for a root that will pass acceptHeader.
func (a *readAttempt) selectFreshRoot() {
	root, evidence, maxAge := &a.request.Root, a.client.getEvidence(), subtractTransit(a.scope.maxAge)
	a.known, root.Lease = a.client.trust.GetNewest(), a.scope.lease
	if a.scope.isForWrite {
		root.MinTimestamp = evidence.Estimate - maxAge.Microseconds()
	} else {
		a.freshness = a.client.requestFreshness(evidence, a.scope.maxAge)
		root.MinTimestamp = a.freshness.minTimestamp
	}
	// A read of the schema alone is there to learn something new. A root that only the last exchange proves fresh
	// would start the next one.
	mayReuse := a.client.options.PreferVerifiedRoot && !a.scope.prefersNewest && len(a.request.Template) > 0
	root.PreferKnown = mayReuse && a.known != nil && evidence.IsFreshByTimestamp(a.known.Header.Timestamp, maxAge)
}

func (a *readAttempt) encodeRequest() []byte {
	root := &a.request.Root
	if snapshot := a.scope.snapshot; snapshot != nil {
		a.known, root.Height, root.Lease = snapshot.certificate.Load(), snapshot.height, snapshot.leaseEndpoint != ""
	} else {
		a.selectFreshRoot()
	}
	root.MinHeight = a.scope.nonceHeight
	if a.scope.session != nil {
		root.MinHeight = max(root.MinHeight, a.scope.session.Height())
	}
	root.KnownHeight = getHeight(a.known)
	switch expected := a.client.expectedSchema; {
	case a.scope.needsCatalog:
	case a.cached != nil:
		a.request.SchemaHash = a.cached.schema.Hash
	case expected != nil:
		a.request.SchemaHash = expected.Hash
	}
	if a.scope.changes != nil {
		root.MinHeight = max(root.MinHeight, a.scope.changes.After.GetMinHeight())
		body := (&api.ChangesRequest{Root: *root, SchemaHash: a.request.SchemaHash, Request: *a.scope.changes}).Append(nil)
		a.requestBytes = len(body)
		return body
	}
	if a.scope.positionsAccount != "" {
		return (&api.PositionsRequest{Root: *root, SchemaHash: a.request.SchemaHash, Account: a.scope.positionsAccount}).Append(nil)
	}
	if a.base != nil {
		a.request.Held = a.base.Fingerprints
	}
	const fixedBytes = 96
	r := &a.request
	body := r.Append(make([]byte, 0, fixedBytes+len(r.Template)+len(r.Arguments)+len(r.Cursor)+len(r.Held.Parts)+len(r.Held.Nodes)))
	a.requestBytes = len(body)
	return body
}

// verifyProof verifies the proof that encoded is or, if isDelta, expands to.
func (a *readAttempt) verifyProof(encoded []byte, root trie.Hash, proof *trie.Proof) (isDelta bool, err error) {
	if a.request.Held.IsEmpty() || !delta.IsDelta(encoded) {
		a.proof = encoded
		return false, proof.Verify(encoded, root)
	}
	if a.proof, err = a.base.Expand(encoded); err != nil {
		return true, err
	}
	a.heldParts = a.base.Parts
	return true, proof.Verify(a.proof, root, a.heldParts...)
}

// verify checks the root's age, epoch and height last, so that they hold when the answer is delivered,
// and so that a response that fails any check leaves the session as it was.
func (a *readAttempt) verify(ctx context.Context, response *failover.Response) (_ *Result, err error) {
	start := time.Now()
	workspace := newWorkspace()
	defer func() {
		if err != nil {
			workspace.release()
		}
	}()
	verified, encoded, err := a.client.openResponse(response.Body(), a.known)
	if a.scope.snapshot != nil && errors.Is(err, trust.ErrEarlierEpoch) {
		// The epoch is unverified, so this is a refusal, which is final only if several replicas agree.
		return nil, failover.Fail(failover.Refused, api.Refusef(api.NotRetained, "the voters that certified height %d have retired", a.scope.snapshot.height))
	} else if err != nil {
		return nil, rejectResponse(err)
	}
	header := &verified.Header
	isDelta, err := a.verifyProof(encoded, header.StateRoot, &workspace.proof)
	if err != nil && verified == a.known {
		a.client.fetchOmittedCertificate(response.Endpoint, header.Height)
	}
	if err != nil && isDelta {
		return nil, failover.Fail(failover.Unmatched, err)
	} else if err != nil {
		return nil, rejectResponse(err)
	}
	cache, err := a.client.resolveSchema(&workspace.proof, a.cached, header.Height)
	if err != nil {
		return nil, err
	}
	result := &Result{schema: cache.schema, header: header, response: response, workspace: workspace}
	result.Info = Info{
		Height: header.Height, RootTime: header.Time().UTC(), StateRoot: header.StateRoot,
		RequestBytes: a.requestBytes, ResponseBytes: len(response.Body()), TransferredBytes: response.TransferredBytes,
		IsDelta: isDelta, Endpoint: response.Endpoint, certificate: verified,
	}
	switch {
	case len(a.request.Template) > 0:
		err = result.execute(&a.client.plans, &a.request)
	case a.scope.needsCatalog:
		_, err = lookupCatalogState(&workspace.proof)
	case a.scope.changes != nil:
		result.changes, err = changes.Read(&workspace.proof, cache.schema, header.Height, a.scope.changes)
	case a.scope.positionsAccount != "":
		result.positions, err = write.ReadPositions(&workspace.proof, a.scope.positionsAccount)
	}
	// The schema or the data can prove a query invalid, which counts only under an acceptable root.
	if err != nil && !errors.Is(err, query.ErrInvalidQuery) {
		return nil, rejectResponse(err)
	}
	result.VerificationTime = time.Since(start)
	if a.page != nil && err == nil {
		a.isProofCached = a.client.proofs.Add(*a.page, a.proof, a.heldParts, result.answer.SharesProofAcrossPages())
	}
	a.freshness.hasFasterRetry = a.isProofCached && a.mayRefresh && result.ResponseBytes > failover.LargeBytes
	if err := a.acceptHeader(ctx, verified); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return result, nil
}

func (a *readAttempt) acceptHeader(ctx context.Context, verified *certificate.Certificate) error {
	header := &verified.Header
	if a.scope.snapshot != nil {
		return a.scope.snapshot.acceptHeader(verified)
	}
	if header.Height < a.request.Root.MinHeight {
		return rejectResponse(fmt.Errorf("%w: its height is %d, expected at least %d", ErrStaleRoot, header.Height, a.request.Root.MinHeight))
	}
	var err error
	if a.scope.isForWrite {
		err = a.client.checkFreshness(ctx, header, a.scope.maxAge)
	} else {
		err = a.client.confirmFreshness(ctx, header, a.scope.maxAge, a.freshness)
	}
	if err != nil {
		return err
	}
	session := a.scope.session
	if session == nil {
		return nil
	}
	isAccepted := session.raiseHeight(header.Height)
	if isAccepted && session.shared != nil {
		if err := session.SyncShared(); err != nil {
			return err
		}
		// Another process may have delivered a greater height since the request. A read for a write delivers nothing.
		isAccepted = a.scope.isForWrite || session.raiseHeight(header.Height)
	}
	if !isAccepted {
		return failover.Fail(failover.Outdated, fmt.Errorf("%w: a concurrent call raised the session from height %d to %d", ErrStaleRoot, header.Height, session.Height()))
	}
	return nil
}
