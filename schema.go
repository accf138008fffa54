package proofjoin

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// refreshLockTimeout is how long a write waits for the read of another one. After that it sends its
// own, whose failure then gives it an informative error.
const refreshLockTimeout = 2 * time.Second

// schemaCache is a proven schema, or that of a storage.
type schemaCache struct {
	schema *schema.Schema
	// height is that of the root under which the schema was first proven.
	height uint64
	// isSuspect means that the cluster rejected a write that the schema had accepted, so it has probably changed.
	isSuspect atomic.Bool
	// provenHeight is the greatest at which a proof has had its hash, or 0. The schema of a storage above it may be newer.
	provenHeight trust.SessionHeight
}

// isSchemaUsable reports whether the client has a schema by which to encode a write.
func (c *Client) isSchemaUsable() bool {
	cached := c.schema.Load()
	return cached != nil && !cached.isSuspect.Load()
}

// resolveSchema returns the schema that a verified proof commits to. cached, which may be nil, is
// the schema whose hash the request named.
func (c *Client) resolveSchema(proof *trie.Proof, cached *schemaCache, height uint64) (*schemaCache, error) {
	key := []byte(schema.TreeKey)
	hash, _, err := proof.LookupPartHash(schema.Tree, key, 0)
	if err != nil {
		return nil, rejectResponse(err)
	}
	for _, candidate := range [...]*schemaCache{cached, c.schema.Load()} {
		if candidate != nil && candidate.schema.Hash == hash {
			if candidate.isSuspect.Load() {
				candidate.isSuspect.Store(false)
			}
			candidate.provenHeight.Raise(height)
			return candidate, nil
		}
	}
	parsed := c.expectedSchema
	if parsed == nil || parsed.Hash != hash {
		entries, err := proof.Lookup(nil, schema.Tree, [][]byte{key}, 1)
		if err != nil {
			return nil, rejectResponse(err)
		}
		if parsed, err = schema.Parse(bytes.Clone(entries[0].GetPart(0))); err != nil {
			return nil, fmt.Errorf("%w: the cluster's certified schema: %w", ErrUpgradeRequired, err)
		}
	}
	resolved := &schemaCache{schema: parsed, height: height}
	resolved.provenHeight.Raise(height)
	trust.StoreIfNewer(&c.schema, resolved, func(cache *schemaCache) uint64 { return cache.height })
	return resolved, nil
}

// useSchema calls function with the cached schema. If that fails, the cache may predate a schema
// change, so it calls function again with the schema of a root in scope.
func (c *Client) useSchema(ctx context.Context, scope readScope, function func(*schema.Schema) error) error {
	if cached := c.schema.Load(); cached != nil && function(cached.schema) == nil {
		return nil
	}
	result, err := c.readSchema(ctx, scope)
	if err != nil {
		return err
	}
	defer result.Release()
	if err := function(result.schema); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return nil
}

// refreshIf reads the schema under a root in scope if isNeeded returns true. Concurrent calls run one
// at a time, so a burst of writes on a new or idle client sends one query, and not one for each write.
func (c *Client) refreshIf(ctx context.Context, scope readScope, isNeeded func() bool) error {
	if !isNeeded() {
		return nil
	}
	select {
	case c.refreshLock <- struct{}{}:
		defer func() { <-c.refreshLock }()
	case <-time.After(refreshLockTimeout):
	case <-ctx.Done():
	}
	if !isNeeded() {
		return nil
	}
	scope.isForWrite = true
	result, err := c.readSchema(ctx, scope)
	if err == nil {
		result.Release()
	}
	return err
}

// FetchSchema returns the cluster's verified schema as JSON, as the last SetSchema declared it, with the "revision"
// that the next one must name.
func (s *Session) FetchSchema(ctx context.Context) ([]byte, error) {
	return s.client.fetchSchema(ctx, s.newReadScope())
}

func (c *Client) fetchSchema(ctx context.Context, scope readScope) ([]byte, error) {
	current, err := c.readCatalog(ctx, scope)
	if err != nil {
		return nil, err
	}
	return catalog.FormatFile(current.Declared, current.GetRevision(c.trust.ClusterID)), nil
}
