package proofjoin

import (
	"errors"

	"github.com/proofjoin/proofjoin/internal/verify/freshness"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// The classes of error, for errors.Is. After several failed attempts, the error of a call wraps
// the most informative of their causes.
var (
	// ErrInvalidProof means that a replica sent a malformed response, a certificate without a valid
	// quorum, or a proof that is wrong or incomplete, and that no other replica answered in time.
	ErrInvalidProof = trie.ErrInvalidProof
	// ErrStaleRoot means that no replica had a root within the freshness bound and at or above the
	// session's height.
	ErrStaleRoot = freshness.ErrStaleRoot
	// ErrClockSkew means that a nonce exchange failed: the one that checks the client's clock before
	// its first answer, or one that a root from the future made necessary.
	ErrClockSkew = errors.New("clock skew")
	// ErrConflict is matched by every *ConflictError.
	ErrConflict = trust.ErrConflict
	// ErrUnavailable means that no replica answered in time.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded is wrapped, beside ErrUnavailable, if the replicas shed the request.
	ErrOverloaded = errors.New("overloaded")
	// ErrNotRetained means that the replicas no longer have the height of a Snapshot, the result
	// of a write, or the changes after a Position.
	ErrNotRetained = errors.New("not retained")
	// ErrInvalidRequest means that a query, cursor or document is invalid or exceeds a limit.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrUpgradeRequired means that the client and the replicas have no format version in common.
	ErrUpgradeRequired = errors.New("upgrade required")
	// ErrWriteRejected is matched by every *RejectedError.
	ErrWriteRejected = errors.New("write rejected")
	// ErrUnknownOutcome is matched by every *UnknownOutcomeError.
	ErrUnknownOutcome = errors.New("unknown write outcome")
)

// ConflictError means that the voters have certified two histories, and holds the two certificates that prove it.
// Neither history is preferable, so the client then delivers no answer and signs no write until the voters change.
type ConflictError = trust.ConflictError
