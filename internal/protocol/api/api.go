// Package api defines the bodies of the HTTP requests, responses and refusals that clients and
// replicas exchange. docs/spec/http.md is the specification.
//
// Every message has an Append method and a Decode method. Decode accepts exactly the bytes that
// Append writes, aliases its input, and wraps codec.ErrMalformed or ErrUnknownVersion in its errors.
// Nothing in a response is trusted: the client verifies the certificate and the proof, and treats a
// refusal as a hint about where and when to retry.
package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Version is the first byte of every body.
const Version = 1

// ContentType is the media type of every binary body. A replica ignores the type of a request, so
// that a browser can omit it and needs no CORS preflight.
const ContentType = "application/octet-stream"

// DeclinableParameter in the query string allows a replica to refuse a request as Busy. It ignores
// unknown parameters, which are for load balancers.
const DeclinableParameter = "declinable"

// CompressParameter in the query string asks a replica to compress a proof with gzip, if Accept-Encoding allows that too.
// The header alone is not enough, because most HTTP clients send it unasked.
const CompressParameter = "compress"

// TimeoutParameter in the query string of a WriteRequest gives the milliseconds until the client's call times out.
// The leader drops the writes that it has not proposed by then.
const TimeoutParameter = "timeout"

// MaxCallTimeout replaces a longer TimeoutParameter. No write is valid for longer.
const MaxCallTimeout = time.Minute

// The paths that a replica serves.
const (
	// QueryPath answers the POST of a QueryRequest with a ProofResponse.
	QueryPath = "/v1/query"
	// WritePath answers the POST of a WriteRequest with a ProofResponse.
	WritePath = "/v1/write"
	// SubmitPath answers the POST of a WriteRequest with the version byte, once the replica has forwarded the writes.
	SubmitPath = "/v1/submit"
	// ResultsPath answers the POST of a ResultsRequest with a ProofResponse.
	ResultsPath = "/v1/results"
	// NoncePath answers the POST of a NonceRequest with a NonceResponse.
	NoncePath = "/v1/nonce"
	// EpochsPath answers the POST of an EpochsRequest with an EpochsResponse.
	EpochsPath = "/v1/epochs"
	// EndpointsPath answers the POST of an EndpointsRequest with an EndpointsResponse.
	EndpointsPath = "/v1/endpoints"
	// StatusPath answers a GET with the replica's unverified status, as JSON.
	StatusPath = "/v1/status"
)

// Limits of a message.
const (
	// MaxRequestBytes limits the body of a request.
	MaxRequestBytes = 4 << 20
	// MaxResponseBytes limits the body of a response.
	MaxResponseBytes = 64 << 20
	// MaxWriteCount limits the writes of a WriteRequest and the keys of a ResultsRequest.
	MaxWriteCount = 4096
	// MaxTransitionCount limits the transitions of an EpochsResponse.
	MaxTransitionCount = 64
)

// ErrUnknownVersion is wrapped by the error for a body whose first byte is not Version.
var ErrUnknownVersion = errors.New("unknown API version")

// decodeMessage checks the version of data, and that decodeFields consumes all the rest.
func decodeMessage(data []byte, reader *codec.Reader, decodeFields func()) error {
	*reader = codec.NewReader(data)
	if version := reader.ReadUint8(); version != Version && reader.Err() == nil {
		return fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, version, Version)
	}
	decodeFields()
	return reader.Finish()
}

func appendList(destination []byte, items [][]byte) []byte {
	maxBytes := (1 + len(items)) * binary.MaxVarintLen32
	for _, item := range items {
		maxBytes += len(item)
	}
	destination = binary.AppendUvarint(slices.Grow(destination, maxBytes), uint64(len(items)))
	for _, item := range items {
		destination = codec.AppendPrefixed(destination, item)
	}
	return destination
}

// readList appends at most maxCount byte strings of at most maxBytes bytes each.
func readList(destination [][]byte, reader *codec.Reader, name string, maxCount, maxBytes int) [][]byte {
	for range reader.ReadCount("list length", maxCount) {
		item := reader.ReadPrefixed(name, maxBytes)
		if reader.Err() != nil {
			break
		}
		destination = append(destination, item)
	}
	return destination
}

func readTimestamp(reader *codec.Reader) int64 {
	timestamp := reader.ReadUvarint()
	if timestamp > math.MaxInt64 {
		reader.Failf("timestamp is %d, expected at most %d", timestamp, int64(math.MaxInt64))
	}
	return int64(timestamp)
}
