package proofjoin

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// Session is one user's sequence of reads and writes. The heights of its answers never decrease,
// it reads its own acknowledged writes, and its writes to one document take effect in order.
//
// A session is a few words of memory and needs no closing. It is safe for concurrent use.
type Session struct {
	client *Client
	maxAge atomic.Int64
	height trust.SessionHeight
	// signingLock has capacity 1, and orders the signing of writes. A signer can wait for the user, so this is separate from
	// mutex, and its wait can be canceled.
	signingLock chan struct{}
	// mutex guards unresolved.
	mutex      sync.Mutex
	unresolved unresolvedWrites
	// shared is nil unless other processes have the same session. mutex guards its content.
	shared *sharedSession
	// storage is nil unless the session is from OpenSession.
	storage *sessionStorage
}

// NewSession returns a session that has seen no root.
func (c *Client) NewSession() *Session {
	session := &Session{client: c, signingLock: make(chan struct{}, 1)}
	session.SetMaxAge(c.options.MaxAge)
	return session
}

// SetMaxAge sets the freshness bound of later reads.
func (s *Session) SetMaxAge(maxAge time.Duration) { s.maxAge.Store(int64(maxAge)) }

// Height returns the lowest height at which the session's next answer can be.
func (s *Session) Height() uint64 { return s.height.Load() }

// raiseHeight reports false, and changes nothing, if the session has seen a greater height.
func (s *Session) raiseHeight(height uint64) bool { return s.height.Raise(height) }

const savedSessionVersion = 1

type savedSession struct {
	Version   int                   `json:"version"`
	ClusterID certificate.ClusterID `json:"cluster_id"`
	Height    uint64                `json:"height"`
	// Signers is present only if the client has followed epochs beyond its cluster.json.
	Signers *manifest.Manifest `json:"signers,omitempty"`
	// Certificates is the result of trust.Store.SaveCertificates.
	Certificates []string       `json:"certificates,omitempty"`
	Writes       []*writeRecord `json:"unresolved_writes,omitempty"`
	// UnsupportedWrites holds the unresolved writes of an earlier TypeScript SDK, which have another format.
	UnsupportedWrites []json.RawMessage `json:"writes,omitempty"`
}

// Save returns the state that Client.RestoreSession needs: the height, the writes whose outcome is
// unknown, the newest signer set, and the client's highest certificate or both of a conflict.
// It holds no secret, but is trusted like cluster.json.
func (s *Session) Save() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return json.Marshal(s.captureState())
}

// captureState requires the mutex.
func (s *Session) captureState() savedSession {
	store := s.client.trust
	saved := savedSession{Version: savedSessionVersion, ClusterID: store.ClusterID, Writes: s.unresolved.list(), Height: s.Height()}
	saved.Certificates = store.SaveCertificates()
	if signers := store.GetSigners(); signers.Epoch() > store.FirstEpoch {
		saved.Signers = manifest.New(store.ClusterID, signers, nil)
	}
	return saved
}

// RestoreSession continues a session from the result of Session.Save, usually in a later process.
func (c *Client) RestoreSession(data []byte) (*Session, error) {
	saved, err := c.loadSession(data)
	if err != nil {
		return nil, err
	}
	session := c.NewSession()
	session.raiseHeight(saved.Height)
	for _, record := range saved.Writes {
		session.unresolved.add(record.getID(), record)
	}
	return session, nil
}

// loadSession decodes the result of Session.Save, adopts its signer set if that is of a later epoch, and loads its certificates.
func (c *Client) loadSession(data []byte) (*savedSession, error) {
	var saved savedSession
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, fmt.Errorf("saved session: %w", err)
	}
	if saved.Version != savedSessionVersion {
		return nil, fmt.Errorf("%w: the saved session has version %d, expected %d", ErrUpgradeRequired, saved.Version, savedSessionVersion)
	}
	if saved.ClusterID != c.trust.ClusterID {
		return nil, fmt.Errorf("the saved session is of cluster %s, expected %s", saved.ClusterID, c.trust.ClusterID)
	}
	if count := len(saved.UnsupportedWrites); count > 0 {
		return nil, fmt.Errorf("the saved session has %d unresolved writes of an earlier TypeScript SDK; restore and save it with the current one first", count)
	}
	if index := slices.Index(saved.Writes, nil); index >= 0 {
		return nil, fmt.Errorf("saved session: unresolved write %d is null", index)
	}
	if saved.Signers != nil && saved.Signers.Epoch > c.trust.GetSigners().Epoch() {
		signers, err := saved.Signers.NewSignerSet()
		if err != nil {
			return nil, fmt.Errorf("saved session: %w", err)
		}
		c.trust.AdoptSigners(signers)
	}
	if err := c.trust.LoadCertificates(saved.Certificates); err != nil {
		return nil, fmt.Errorf("saved session: %w", err)
	}
	return &saved, nil
}
