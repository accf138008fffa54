package api

import (
	"fmt"
	"net/http"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Code classifies a refusal by what the client should do next.
type Code uint8

// The codes of a refusal. A client treats a code that it does not know as Unavailable.
const (
	// BadRequest means that the request is malformed or invalid, so no replica would accept it.
	BadRequest Code = iota + 1
	// TooLarge means that the request, its cost or its response exceeds a limit.
	TooLarge
	// UpgradeRequired means that the replica does not support the request's version.
	UpgradeRequired
	// Lagging means that the replica has no certified root within the request's bounds yet.
	Lagging
	// NotRetained means that the replica no longer has the root at the request's Height.
	NotRetained
	// Overloaded means that the replica sheds load. The client slows down before it retries.
	Overloaded
	// Unavailable means that the replica is starting, draining, stopped or cut off from a quorum.
	Unavailable
	// Busy means that the replica needs its processors for execution. Only a request with
	// DeclinableParameter gets it, and the client repeats that at once without the parameter.
	Busy
)

// String returns the name of the code, as used in metrics and error messages.
func (c Code) String() string {
	names := [...]string{"bad_request", "too_large", "upgrade_required", "lagging", "not_retained", "overloaded", "unavailable", "busy"}
	if c < BadRequest || c > Busy {
		return fmt.Sprintf("code_%d", uint8(c))
	}
	return names[c-BadRequest]
}

// HTTPStatus returns the status of a response that carries a refusal with this code.
func (c Code) HTTPStatus() int {
	switch c {
	case BadRequest, UpgradeRequired:
		return http.StatusBadRequest
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case NotRetained:
		return http.StatusGone
	case Overloaded, Busy:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

// MaxMessageBytes limits the message of a refusal. Append truncates a longer one.
const MaxMessageBytes = 1024

// Refusal is the body of every response whose status is not 200. *Refusal implements error. The
// layout is the same in every version, so that a client can read an UpgradeRequired.
type Refusal struct {
	Code    Code
	Message string
}

// Refusef returns a refusal with a formatted message.
func Refusef(code Code, format string, arguments ...any) *Refusal {
	return &Refusal{code, fmt.Sprintf(format, arguments...)}
}

// Error quotes the message, which is untrusted text.
func (r *Refusal) Error() string { return fmt.Sprintf("refused as %s: %q", r.Code, r.Message) }

// Append appends the encoding of r.
func (r *Refusal) Append(destination []byte) []byte {
	return codec.AppendPrefixed(append(destination, Version, byte(r.Code)), r.Message[:min(len(r.Message), MaxMessageBytes)])
}

// Decode sets r from data, which it does not alias.
func (r *Refusal) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Code = Code(reader.ReadUint8())
		r.Message = string(reader.ReadPrefixed("message", MaxMessageBytes))
	})
}
