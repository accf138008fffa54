package proofjoin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/proofcache"
	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// ErrNotCached means that the session's storage has no page for a query within the age bound of Cached.
var ErrNotCached = errors.New("not cached")

// Cached returns the pages that a session from OpenSession has read, also before a restart. A query sends no request, and
// fails with ErrNotCached unless it has such a page whose root is at most maxAge old.
//
// A result has IsCached set. It may be below the session's height, and so lack the session's own writes. It does not move
// the session. Before a nonce exchange, only the wall clock tells how long ago a page was saved.
func (s *Session) Cached(maxAge time.Duration) Querier { return cachedPages{s.storage, maxAge} }

type cachedPages struct {
	storage *sessionStorage
	maxAge  time.Duration
}

// Query implements Querier.
func (p cachedPages) Query(_ context.Context, query Query) (*Result, error) {
	var request api.QueryRequest
	if err := query.encode(&request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if p.storage == nil {
		return nil, fmt.Errorf("%w: the session has no storage, expected one from OpenSession", ErrInvalidRequest)
	} else if p.maxAge <= 0 {
		return nil, fmt.Errorf("%w: maxAge is %v, expected more than 0", ErrInvalidRequest, p.maxAge)
	}
	if err := p.storage.client.trust.CheckConflict(); err != nil {
		return nil, err
	}
	result, page, err := p.storage.loadResult(&request)
	if err != nil {
		return nil, err
	}
	if err := p.storage.client.checkPageAge(page, p.maxAge); err != nil {
		result.Release()
		return nil, err
	}
	// After an error, the page is only evicted sooner.
	_ = p.storage.RunLocked(func() error { return p.storage.TouchPage(storage.NewPageKey(&request)) })
	return result, nil
}

func (c *Client) checkPageAge(page *storage.Page, maxAge time.Duration) error {
	now := c.readClock()
	evidence := c.time.GetEvidence(now)
	clusterTime := evidence.Estimate
	if !evidence.IsSynchronized {
		if now.Wall < page.WallTime {
			return fmt.Errorf("%w: the age of the page is unknown, because the clock is %v before its saving", ErrNotCached, time.Duration(page.WallTime-now.Wall)*time.Microsecond)
		}
		clusterTime = max(page.ClusterTime+now.Wall-page.WallTime, c.time.GetNewestTimestamp())
	}
	if age := time.Duration(clusterTime-page.Header.Timestamp) * time.Microsecond; age > maxAge {
		return fmt.Errorf("%w: the page is %v old, expected at most %v", ErrNotCached, age.Round(time.Millisecond), maxAge)
	}
	return nil
}

// loadResult verifies the stored proof of request against its stored header, and executes the query on it.
func (s *sessionStorage) loadResult(request *api.QueryRequest) (_ *Result, page *storage.Page, err error) {
	err = s.RunLocked(func() (err error) {
		page, err = s.LoadPage(storage.NewPageKey(request))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	current := s.getSchema()
	if page == nil || current == nil {
		return nil, nil, fmt.Errorf("%w: the storage has no page for this query, its parameters and its cursor", ErrNotCached)
	}
	result := &Result{schema: current, header: &page.Header, workspace: newWorkspace()}
	result.Info = Info{Height: page.Header.Height, RootTime: page.Header.Time().UTC(), StateRoot: page.Header.StateRoot, IsCached: true}
	start, proof := time.Now(), &result.workspace.proof
	if err = proof.Verify(page.Proof, page.Header.StateRoot, page.HeldParts...); err == nil {
		if hash, _, _ := proof.LookupPartHash(schema.Tree, []byte(schema.TreeKey), 0); hash != current.Hash {
			result.Release()
			return nil, nil, fmt.Errorf("%w: the page was read under another schema", ErrNotCached)
		}
		err = result.execute(&s.client.plans, request)
	}
	if err != nil {
		result.Release()
		return nil, nil, fmt.Errorf("%w: the cached page does not verify: %s", ErrInvalidStorage, err.Error())
	}
	result.VerificationTime = time.Since(start)
	return result, page, nil
}

// restorePage puts the stored proof of request into the client's cache, unless that has one. A missing or damaged page
// only makes the response larger.
func (s *sessionStorage) restorePage(request *api.QueryRequest) {
	key := proofcache.NewKey(request)
	if s.client.proofs.Has(key) {
		return
	}
	if result, page, err := s.loadResult(request); err == nil {
		s.client.proofs.Add(key, page.Proof, page.HeldParts, result.answer.SharesProofAcrossPages())
		result.Release()
	}
}

// savePage ignores an error, after which Cached returns an earlier page or none. Without waitsForSave, it returns once it has the
// storage's lock, so every later use of the storage still follows the save.
func (s *sessionStorage) savePage(attempt *readAttempt, result *Result, waitsForSave bool) {
	now, key := s.client.readClock(), storage.NewPageKey(&attempt.request)
	page := &storage.Page{Header: *result.header, Proof: attempt.proof, HeldParts: attempt.heldParts, WallTime: now.Wall, ClusterTime: s.client.time.Estimate(now)}
	locked := make(chan struct{})
	save := func() {
		_ = s.RunLocked(func() error {
			close(locked)
			return s.SavePage(key, page, s.client.options.ProofCacheBytes)
		})
	}
	if waitsForSave {
		save()
		return
	}
	page.Proof = bytes.Clone(page.Proof) // The caller may release the response.
	go save()
	<-locked
}
