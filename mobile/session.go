// Package mobile is the Go SDK in the types that gomobile binds, for the Kotlin, Swift and React Native layers.
// It verifies nothing itself. docs/spec/mobile.md specifies its JSON.
//
// gomobile binds no map, slice, iterator or context. So each call has a method name and JSON arguments, and yields a
// sequence of JSON values which the caller pulls one at a time. That one shape gives every layer asynchronous
// calls, cancellation and backpressure. The message of every error of this package is a JSON object too.
package mobile

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// maxJSONBytes admits the largest write, also if each of its bytes is escaped.
const maxJSONBytes = 8 << 20

// Session is a client with one session. It is safe for concurrent use.
type Session struct {
	client  *proofjoin.Client
	session *proofjoin.Session
	storage Storage
	timeout time.Duration
	// mutex guards the remaining fields.
	mutex    sync.Mutex
	isClosed bool
	calls    map[int32]*call
	lastID   int32
	// Each is closed when the calls of "write", or of "enqueue", that have started have taken their positions in their order.
	writeTurn, enqueueTurn chan struct{}
}

type options struct {
	Endpoints          []string `json:"endpoints"`
	MaxAgeMs           int32    `json:"max_age_ms"`
	TimeoutMs          int32    `json:"timeout_ms"`
	TrustWallClock     bool     `json:"trust_wall_clock"`
	PreferVerifiedRoot bool     `json:"prefer_verified_root"`
	CompressResponses  bool     `json:"compress_responses"`
	CacheBytes         int      `json:"cache_bytes"`
	ExpectedSchema     string   `json:"expected_schema"`
}

func decodeJSON(text string, destination any) error {
	if _, err := strictjson.Decode([]byte(cmp.Or(text, "{}")), maxJSONBytes, destination); err != nil {
		return fmt.Errorf("%w: %w", proofjoin.ErrInvalidRequest, err)
	}
	return nil
}

// Open returns the session in storage, or a new one in memory if that is nil. It sends no request, and closes storage if it fails.
// A nil transport stands for Go's own HTTP stack, which ignores the platform's proxy settings.
func Open(clusterJSON, optionsJSON string, storage Storage, transport Transport) (*Session, error) {
	firstTurn := make(chan struct{})
	close(firstTurn)
	s := &Session{storage: storage, calls: map[int32]*call{}, writeTurn: firstTurn, enqueueTurn: firstTurn}
	if err := s.open(clusterJSON, optionsJSON, transport); err != nil {
		s.Close()
		return nil, encodeError(err)
	}
	return s, nil
}

func (s *Session) open(clusterJSON, optionsJSON string, transport Transport) (err error) {
	var decoded options
	if err := decodeJSON(optionsJSON, &decoded); err != nil {
		return err
	}
	clientOptions := proofjoin.Options{
		Endpoints: decoded.Endpoints, TrustWallClock: decoded.TrustWallClock, PreferVerifiedRoot: decoded.PreferVerifiedRoot,
		MaxAge: time.Duration(decoded.MaxAgeMs) * time.Millisecond, Timeout: time.Duration(decoded.TimeoutMs) * time.Millisecond,
		CompressResponses: decoded.CompressResponses, ProofCacheBytes: decoded.CacheBytes,
	}
	s.timeout = cmp.Or(clientOptions.Timeout, proofjoin.DefaultTimeout)
	if decoded.ExpectedSchema != "" {
		clientOptions.ExpectedSchema = []byte(decoded.ExpectedSchema)
	}
	if transport != nil {
		clientOptions.Transport = roundTripper{transport}
	}
	if s.client, err = proofjoin.NewClient([]byte(clusterJSON), clientOptions); err != nil {
		return err
	}
	if s.storage == nil {
		s.session = s.client.NewSession()
		return nil
	}
	s.session, err = s.client.OpenSession(adaptStorage(s.storage))
	return err
}

// Close cancels all calls, and closes the storage. A write that has been sent ends with an unknown outcome.
func (s *Session) Close() {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	for _, running := range s.calls {
		running.cancel()
	}
	s.mutex.Unlock()
	if wasClosed {
		return
	}
	if s.client != nil {
		s.client.Close()
	}
	if s.storage != nil {
		s.storage.Close()
	}
}

// GenerateID returns a new document id; see proofjoin.NewID.
func GenerateID() string { return proofjoin.NewID() }
