package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// bufferingTransport returns a response only with its whole body. The S3 library repeats a request that fails, but it neither repeats
// nor limits the read of a body. So a body that ends early, or that stalls for idleTimeout, must fail the request itself.
type bufferingTransport struct {
	next        http.RoundTripper
	idleTimeout time.Duration
}

func (t bufferingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	response, err := t.next.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	timer := time.AfterFunc(t.idleTimeout, func() { cancel(fmt.Errorf("the server has sent nothing for %v", t.idleTimeout)) })
	defer timer.Stop()
	content, err := io.ReadAll(progressReader{response.Body, func() { timer.Reset(t.idleTimeout) }})
	if err != nil {
		return nil, fmt.Errorf("read the response: %w", err)
	}
	buffered := *response
	buffered.Body = io.NopCloser(bytes.NewReader(content))
	return &buffered, nil
}

// progressReader calls onRead after each read.
type progressReader struct {
	io.Reader
	onRead func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.onRead()
	return r.Reader.Read(buffer)
}
