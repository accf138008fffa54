package proofjoin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Storage keeps a session, its cached pages and its outboxes across restarts. It is trusted like cluster.json, and holds no secret key.
// All sessions and clients of a process may share one value, which they never call concurrently. Two values or processes must not have the
// same data, so an implementation locks that when it opens, as DirectoryStorage does. Its methods are:
//
//	Load(name string) ([]byte, error)    // nil if name has no value
//	Save(name string, data []byte) error // atomic, and durable once it has succeeded
//	Delete(name string) error            // no error if name has no value
//
// A name has at most 64 lowercase letters, digits and hyphens.
type Storage = storage.Backend

// The classes of error of a session from OpenSession.
var (
	// ErrStorageFailed means that the Storage returned an error, which is also wrapped.
	ErrStorageFailed = storage.ErrFailed
	// ErrInvalidStorage means that a stored record is damaged, or is of another cluster or version.
	ErrInvalidStorage = storage.ErrInvalid
)

const sessionRecordName, schemaRecordName = "session", "schema"

// DirectoryStorage is a Storage whose values are files. It holds a lock on its directory until its method Close or the end of the process.
type DirectoryStorage = storage.Directory

// OpenDirectoryStorage creates the directory at path if necessary. It fails with ErrStorageFailed while that is open, in any process.
func OpenDirectoryStorage(path string) (*DirectoryStorage, error) { return storage.OpenDirectory(path) }

// sessionStorage is the Storage of a session from OpenSession.
type sessionStorage struct {
	storage.Records
	*storage.Locks
	client *Client
	// schemaHash is that of the stored schema. The Locks guard it.
	schemaHash trie.Hash
	// openedSchema is the one that was stored when the session was opened, or nil.
	openedSchema *schema.Schema
	// openedHeight is that of the stored session at that time. It is 0 if and only if openedSchema is nil.
	openedHeight uint64
}

// OpenSession continues the session in backend, or starts one there. It sends no request.
//
// The session saves its state before it delivers an answer or sends a write, so its guarantees hold across a kill. It also
// saves the pages that it reads, up to Options.ProofCacheBytes, for Cached and so that their next read is a delta.
func (c *Client) OpenSession(backend Storage) (*Session, error) {
	if backend == nil {
		return nil, fmt.Errorf("%w: the storage is nil", ErrInvalidRequest)
	}
	stored := &sessionStorage{Records: storage.Records{Backend: backend, ClusterID: c.trust.ClusterID}, Locks: storage.GetLocks(backend), client: c}
	if err := stored.RunLocked(stored.loadSchema); err != nil {
		return nil, err
	}
	session := c.NewSharedSession(func(merge func([]byte) ([]byte, error)) error {
		return stored.RunLocked(func() error { return stored.updateSession(merge) })
	})
	session.storage = stored
	if err := session.SyncShared(); err != nil {
		return nil, err
	}
	return session, nil
}

// ClearSession deletes the session and the cached pages in backend, also damaged ones, and keeps its outboxes. Call it while
// no session has that storage. The next one starts at height 0.
func ClearSession(backend Storage) error {
	records := storage.Records{Backend: backend}
	return storage.GetLocks(backend).RunLocked(func() error {
		return errors.Join(records.DeletePages(), records.Delete(schemaRecordName), records.Delete(sessionRecordName))
	})
}

// loadSchema gives a client without a schema the stored one. Its height is 0, so any proven schema replaces it.
func (s *sessionStorage) loadSchema() error {
	text, err := s.Load(schemaRecordName)
	if text == nil {
		return err
	}
	parsed, err := schema.Parse(text)
	if err != nil {
		return storage.NewDamageError(schemaRecordName, err)
	}
	data, err := s.Load(sessionRecordName)
	if err != nil {
		return err
	}
	var saved savedSession
	_ = json.Unmarshal(data, &saved) // The record may be absent, and SyncShared reports a damaged one.
	s.schemaHash, s.openedSchema, s.openedHeight = parsed.Hash, parsed, max(saved.Height, 1)
	s.client.schema.CompareAndSwap(nil, &schemaCache{schema: parsed})
	return nil
}

// getSchema returns the client's schema if that is proven at or above openedHeight, and otherwise the storage's own. It may be nil.
func (s *sessionStorage) getSchema() *schema.Schema {
	if cached := s.client.schema.Load(); cached != nil && cached.provenHeight.Load() >= s.openedHeight {
		return cached.schema
	}
	return s.openedSchema
}

// updateSession saves only what has changed.
func (s *sessionStorage) updateSession(merge func([]byte) ([]byte, error)) error {
	stored, err := s.Load(sessionRecordName)
	if err != nil {
		return err
	}
	merged, err := merge(stored)
	if err != nil {
		return err
	}
	if current := s.getSchema(); current != nil && current.Hash != s.schemaHash {
		if err := s.Save(schemaRecordName, current.JSON); err != nil {
			return err
		}
		s.schemaHash = current.Hash
	}
	if bytes.Equal(merged, stored) {
		return nil
	}
	return s.Save(sessionRecordName, merged)
}
