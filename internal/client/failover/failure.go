package failover

import (
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// Kind classifies a failed attempt. A later kind says more about why a call failed.
type Kind uint8

// The kinds of failure.
const (
	// Unreachable covers network errors, timeouts, and replicas that are not serving.
	Unreachable Kind = iota
	// Overloaded means that the replica shed the request.
	Overloaded
	// Outdated means that the response was right for its request, but the caller's needs have
	// changed since. The endpoint is not at fault.
	Outdated
	// Behind means that the replica has no acceptable root or result yet.
	Behind
	// Unmatched means that a delta failed verification. Two colliding fingerprints also cause that, so the
	// endpoint is avoided only briefly.
	Unmatched
	// Incompatible means that the response has an unknown format version.
	Incompatible
	// Invalid means that the response failed verification.
	Invalid
	// Refused means that the replica claims that no retry can succeed. One replica may lie, so a
	// call fails with this kind only once several agree.
	Refused
)

// Failure is the error of one attempt, and of a call whose attempts all failed.
type Failure struct {
	Kind Kind
	// Endpoint is set by the Pool.
	Endpoint string
	Err      error
}

// Fail returns the error by which a Verifier asks for another attempt.
func Fail(kind Kind, err error) error { return &Failure{Kind: kind, Err: err} }

// Error implements error.
func (f *Failure) Error() string { return fmt.Sprintf("%s: %v", f.Endpoint, f.Err) }

// Unwrap returns the cause.
func (f *Failure) Unwrap() error { return f.Err }

// PrematureError is the cause of a failure whose response the client cannot verify yet. Once IsVerifiable
// returns true, the call's next attempt goes to the same endpoint, because all others may be dead.
type PrematureError struct {
	Err          error
	IsVerifiable func() bool
}

// Error implements error.
func (e *PrematureError) Error() string { return e.Err.Error() }

// Unwrap returns the cause.
func (e *PrematureError) Unwrap() error { return e.Err }

func classifyRefusal(code api.Code) Kind {
	switch code {
	case api.BadRequest, api.TooLarge, api.UpgradeRequired, api.NotRetained:
		return Refused
	case api.Lagging:
		return Behind
	case api.Overloaded, api.Busy:
		return Overloaded
	default:
		return Unreachable
	}
}

// getPenalty returns how long to avoid an endpoint that has failed failureCount times before.
func (k Kind) getPenalty(failureCount int) time.Duration {
	factor := time.Duration(1) << min(failureCount, 4)
	switch k {
	case Invalid, Incompatible:
		return 30 * time.Second * factor
	case Unreachable, Refused, Unmatched:
		return 250 * time.Millisecond * factor
	default:
		return 100 * time.Millisecond * factor
	}
}
