package proofjoin

import (
	"encoding/json"
	"errors"
	"runtime"
	"sync"
	"weak"
)

// sharedSession is the link between a session and the saved form that other processes also use.
type sharedSession struct {
	update func(merge func(stored []byte) ([]byte, error)) error
	// storedIDs holds the unresolved writes of the saved form as this process last wrote it.
	storedIDs map[WriteID]bool
}

// NewSharedSession returns a session that several processes have at once. It is for this module's tools.
//
// update must call merge with the saved session, or nil if there is none, and store the result durably, all under a lock.
// The session calls it before each read and write, and before it delivers an answer or a receipt.
func (c *Client) NewSharedSession(update func(merge func(stored []byte) ([]byte, error)) error) *Session {
	session := c.NewSession()
	session.shared = &sharedSession{update: update}
	sessions, key := &c.sharedSessions.sessions, weak.Make(session)
	sessions.Store(key, nil)
	runtime.AddCleanup(session, sessions.Delete, any(key))
	return session
}

// sharedSessionSet holds the shared sessions of a client, weakly because a session needs no closing. Any call of the client can
// find a conflict, and an app may end at that error, so each session saves the evidence before that call returns.
type sharedSessionSet struct {
	// sessions has keys of type weak.Pointer[Session].
	sessions sync.Map
	// mutex guards savedConflict, which all sessions have saved.
	mutex         sync.Mutex
	savedConflict error
}

// saveConflict does nothing for nil. If a session fails to save conflict, the next call tries again.
func (s *sharedSessionSet) saveConflict(conflict error) {
	if conflict == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(conflict, s.savedConflict) {
		return
	}
	s.savedConflict = conflict
	for key := range s.sessions.Range {
		if key.(weak.Pointer[Session]).Value().SyncShared() != nil {
			s.savedConflict = nil
		}
	}
}

// SyncShared merges a session from NewSharedSession with its saved form. It does nothing for another session.
func (s *Session) SyncShared() error {
	if s == nil || s.shared == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncSharedLocked()
}

// syncSharedLocked is SyncShared for a caller that holds the mutex.
func (s *Session) syncSharedLocked() error {
	if s.shared == nil {
		return nil
	}
	var merged savedSession
	err := s.shared.update(func(data []byte) ([]byte, error) {
		stored := new(savedSession)
		if data != nil {
			var err error
			if stored, err = s.client.loadSession(data); err != nil {
				return nil, err
			}
		}
		s.mergeState(stored)
		// The other processes may have an older cluster.json.
		if merged = s.captureState(); merged.Signers == nil {
			merged.Signers = stored.Signers
		}
		return json.Marshal(merged)
	})
	if err == nil {
		s.shared.storedIDs = collectIDs(merged.Writes)
	}
	return err
}

// mergeState takes the greater height, and the writes that other processes have added to stored or resolved. It
// requires the mutex.
func (s *Session) mergeState(stored *savedSession) {
	s.raiseHeight(stored.Height)
	storedIDs, ownIDs := collectIDs(stored.Writes), collectIDs(s.unresolved.list())
	for id := range s.shared.storedIDs {
		if !storedIDs[id] {
			s.unresolved.remove(id)
		}
	}
	for _, record := range stored.Writes {
		if id := record.getID(); !s.shared.storedIDs[id] && !ownIDs[id] {
			s.unresolved.add(id, record)
		}
	}
}

func collectIDs(records []*writeRecord) map[WriteID]bool {
	ids := make(map[WriteID]bool, len(records))
	for _, record := range records {
		ids[record.getID()] = true
	}
	return ids
}
