package mobile

import (
	"context"
	"errors"
	"io"
	"net/http"
)

// Transport is the platform's HTTP stack, with the app's proxy, trust and network settings.
type Transport interface {
	// Post starts a request and returns at once. It reports to response from any thread, and follows no redirect.
	// In Objective-C and Swift, body is valid only until it returns.
	Post(url string, body []byte, response *Response) Exchange
	// CloseIdleConnections is called when a request has been silent for long, as after a change of network. Later requests
	// must use new connections, also if another request still has the old one.
	CloseIdleConnections()
}

// Exchange is a running request.
type Exchange interface {
	// Cancel is also called after the response has ended.
	Cancel()
}

// Response receives the status, the body and the end of one request, in that order. The body is a stream, because the
// client sends no hedge while a response is arriving, and stops one that exceeds its limit.
type Response struct {
	statuses chan int32
	body     *io.PipeWriter
	// fail ends the wait for the status.
	fail context.CancelCauseFunc
}

// SetStatus reports the HTTP status.
func (r *Response) SetStatus(status int32) {
	select {
	case r.statuses <- status:
	default:
	}
}

// Append reports the next bytes of the body, after any content encoding is removed. It returns false once the request is canceled.
func (r *Response) Append(data []byte) bool {
	_, err := r.body.Write(data)
	return err == nil
}

// Finish reports the end of the body or, unless errorMessage is empty, a failure at any point.
func (r *Response) Finish(errorMessage string) {
	err := io.EOF
	if errorMessage != "" {
		err = errors.New(errorMessage)
	}
	r.body.CloseWithError(err)
	r.fail(err)
}

// roundTripper makes a Transport an http.RoundTripper.
type roundTripper struct{ Transport }

func (t roundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close(), request.Context().Err()); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	ended, fail := context.WithCancelCause(request.Context())
	response := &Response{statuses: make(chan int32, 1), body: writer, fail: fail}
	// The client cancels the context of each request, also of one that has succeeded.
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go func() {
		if exchange := t.Post(request.URL.String(), body, response); exchange != nil {
			context.AfterFunc(request.Context(), exchange.Cancel)
		}
	}()
	var status int32
	select {
	case status = <-response.statuses:
	case <-ended.Done():
		if len(response.statuses) == 0 {
			return nil, context.Cause(ended)
		}
		status = <-response.statuses
	}
	return &http.Response{StatusCode: int(status), ContentLength: -1, Body: reader}, nil
}
