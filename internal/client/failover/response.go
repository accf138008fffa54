package failover

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// maxPooledBytes limits both the buffers that are reused and what a Content-Length allocates.
const maxPooledBytes = 1 << 20

var (
	responsePool  = sync.Pool{New: func() any { return new(Response) }}
	decompressors = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// Response is the body of a response with status 200.
type Response struct {
	// Endpoint is the base URL that answered.
	Endpoint string
	// TransferredBytes is the length of the body as the http.RoundTripper delivered it.
	TransferredBytes int
	body             bytes.Buffer
}

// Body returns the decompressed bytes of the response, which are valid until Release.
func (r *Response) Body() []byte { return r.body.Bytes() }

// Release lets a later attempt reuse the response's memory. Calling it is optional.
func (r *Response) Release() {
	if r.body.Cap() <= maxPooledBytes {
		r.body.Reset()
		responsePool.Put(r)
	}
}

// readBody reads the body of reply from source. It stops as soon as that exceeds maxBytes, before or after decompression.
func (r *Response) readBody(reply *http.Response, source io.Reader, maxBytes int64) (err error) {
	transferred := &io.LimitedReader{R: source, N: maxBytes + 1}
	if source = transferred; reply.Header.Get("Content-Encoding") == "gzip" {
		decompressor := decompressors.Get().(*gzip.Reader)
		defer decompressors.Put(decompressor)
		source, err = io.LimitReader(decompressor, maxBytes+1), decompressor.Reset(transferred)
	}
	if err == nil {
		r.body.Grow(int(min(max(reply.ContentLength, 0), maxPooledBytes)) + bytes.MinRead)
		_, err = r.body.ReadFrom(source)
	}
	r.TransferredBytes = int(maxBytes + 1 - transferred.N)
	switch length := int64(max(r.TransferredBytes, r.body.Len())); {
	case length > api.MaxResponseBytes:
		return fmt.Errorf("response exceeds %d bytes", api.MaxResponseBytes)
	case length > maxBytes:
		return ErrResponseLimit
	case errors.Is(err, io.EOF):
		return errors.New("the response has Content-Encoding gzip and no body")
	}
	return err
}
