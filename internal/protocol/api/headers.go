package api

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	// HeadersPath answers the POST of a HeadersRequest with a HeadersResponse.
	HeadersPath = "/v1/headers"
	// MaxHeaderCount limits the headers of one request, which then has a response of 189 KB.
	MaxHeaderCount = 1024
	// RetainedHeaderCount is the number of headers that a replica retains: 27 minutes at 10 blocks a second, in 3.3 MB.
	RetainedHeaderCount = 16384
)

// HeadersRequest asks for the header at Height and the Count-1 headers before it.
type HeadersRequest struct {
	Height uint64
	Count  int
}

// Append appends the encoding of r.
func (r *HeadersRequest) Append(destination []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(destination, Version), r.Height), uint64(r.Count))
}

// Decode sets r from data.
func (r *HeadersRequest) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Height = reader.ReadUvarint()
		if r.Count = reader.ReadCount("header count", MaxHeaderCount); r.Count == 0 || uint64(r.Count) > r.Height {
			reader.Failf("header count is %d, expected at least 1 and at most the height %d", r.Count, r.Height)
		}
	})
}

// HeadersResponse holds headers in descending order of height. It has no signature: a certificate of the next
// height authenticates the first header by its hash, and each header the one after it.
type HeadersResponse struct {
	Headers []certificate.Header
}

// Append appends the encoding of r.
func (r *HeadersResponse) Append(destination []byte) []byte {
	destination = slices.Grow(destination, 1+binary.MaxVarintLen16+len(r.Headers)*certificate.HeaderBytes)
	destination = binary.AppendUvarint(append(destination, Version), uint64(len(r.Headers)))
	for index := range r.Headers {
		destination = r.Headers[index].Append(destination)
	}
	return destination
}

// Decode sets r from data.
func (r *HeadersResponse) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Headers = make([]certificate.Header, reader.ReadCount("header count", MaxHeaderCount))
		for index := range r.Headers {
			r.Headers[index] = certificate.ReadHeader(&reader)
		}
	})
}
