package replica

import (
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// headerRing holds the last headers that a pipeline has executed, by height modulo its length. It is only in memory and
// has no lock, so that a block pays one copy and never waits for a reader. It ends with its pipeline, so it has neither
// the gap of a state sync nor the headers of a state that diverged.
type headerRing [api.RetainedHeaderCount]atomic.Pointer[certificate.Header]

// addHeader takes a copy, because a pointer into a Root would retain its snapshot.
func (r *headerRing) addHeader(header certificate.Header) {
	r[header.Height%api.RetainedHeaderCount].Store(&header)
}

// listHeaders returns all requested headers, or an *api.Refusal.
func (r *headerRing) listHeaders(request api.HeadersRequest) ([]certificate.Header, error) {
	headers := make([]certificate.Header, request.Count)
	for index := range headers {
		height := request.Height - uint64(index)
		header := r[height%api.RetainedHeaderCount].Load()
		if header == nil || header.Height != height {
			return nil, api.Refusef(api.NotRetained, "the header at height %d is not among the last %d that the replica has executed since it opened its state", height, api.RetainedHeaderCount)
		}
		headers[index] = *header
	}
	return headers, nil
}

// ListHeaders returns headers that are certified, or are ancestors of a certified one.
func (r *Replica) ListHeaders(request api.HeadersRequest) ([]certificate.Header, error) {
	p, newest := r.pipeline.Load(), r.GetNewestRoot()
	if p == nil || newest == nil {
		return nil, r.refuseAsUnavailable()
	}
	if request.Height > newest.Header.Height {
		return nil, api.Refusef(api.Lagging, "the requested height is %d, expected at most the newest certified one, %d", request.Height, newest.Header.Height)
	}
	return p.headers.listHeaders(request)
}
