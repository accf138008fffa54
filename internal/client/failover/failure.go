package failover

import (
	"fmt"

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
	// Behind means that the replica has no acceptable root yet.
	Behind
	// Pending means that the response proves that a write has not executed yet.
	Pending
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
	// declined means that the replica has used its permission to refuse the request as busy, which is no failure.
	declined
)

func (k Kind) isDishonest() bool { return k == Invalid || k == Incompatible }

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
