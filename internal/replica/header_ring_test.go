package replica

import (
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestHeaderRingServesExactlyTheRetainedHeights(t *testing.T) {
	const newest, oldest = api.RetainedHeaderCount + 100, 101
	ring := new(headerRing)
	for height := uint64(1); height <= newest; height++ {
		ring.addHeader(certificate.Header{Height: height})
	}
	for request, isRetained := range map[api.HeadersRequest]bool{
		{Height: newest, Count: api.MaxHeaderCount}: true, {Height: oldest + 1, Count: 2}: true,
		{Height: newest + 1, Count: 2}: false, {Height: oldest + 1, Count: 3}: false,
	} {
		headers, err := ring.listHeaders(request)
		if refusal, _ := errors.AsType[*api.Refusal](err); isRetained != (err == nil) || err != nil && refusal.Code != api.NotRetained {
			t.Errorf("%+v: the error is %v, expected retention %t", request, err, isRetained)
		} else if isRetained && (len(headers) != request.Count || headers[1].Height != request.Height-1) {
			t.Errorf("%+v: there are %d headers, the second at height %d, expected all in descending order", request, len(headers), headers[1].Height)
		}
	}
}

func BenchmarkHeaderRing(b *testing.B) {
	ring := new(headerRing)
	b.Run("add", func(b *testing.B) {
		b.ReportAllocs()
		for height := uint64(0); b.Loop(); height++ {
			ring.addHeader(certificate.Header{Height: height % api.RetainedHeaderCount})
		}
	})
	b.Run("serve", func(b *testing.B) {
		for height := range uint64(api.RetainedHeaderCount) {
			ring.addHeader(certificate.Header{Height: height})
		}
		for b.ReportAllocs(); b.Loop(); {
			headers, err := ring.listHeaders(api.HeadersRequest{Height: 5000, Count: api.MaxHeaderCount})
			if err != nil {
				b.Fatal(err)
			}
			(&api.HeadersResponse{Headers: headers}).Append(nil)
		}
	})
}
