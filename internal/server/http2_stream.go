package server

import (
	"context"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
)

const (
	// http2StreamWeight is the memory of a stream with a small body, in HTTP/1.1 connections.
	http2StreamWeight = 2
	// Each frame costs a goroutine, and each connection keeps a buffer of the size of its largest frame. With its header, a
	// frame of maxWrittenFrameBytes fits in 32 KiB. A browser accepts only half of that.
	maxWrittenFrameBytes = 32_000
)

// http2Stream joins a handler of net/http to the stages of a request, which may end on any goroutine.
//
// Invariants:
//   - Only the handler's goroutine reads the body and writes the response, so no worker waits for net/http.
//   - The handler of a queued or parked read returns as soon as its stream is reset, because net/http counts it against
//     maxStreamCount. The request stays in the set of connections until its last stage has ended, so resets admit no further work.
type http2Stream struct {
	connection connection
	parent     *http2Connection
	writer     http.ResponseWriter
	controller *http.ResponseController
	body       io.Reader
	// hasResponse is closed when the last stage has ended.
	hasResponse chan struct{}
	// isHalfReleased is set by the first of the handler and the last stage to finish. The second releases the request.
	isHalfReleased atomic.Bool
}

// serveHTTP2Stream resets a stream beyond the limit of connections. A refusal could wait for the client.
func (s *server) serveHTTP2Stream(writer http.ResponseWriter, incoming *http.Request) {
	parent := incoming.Context().Value(http2ConnectionKey{}).(*http2Connection)
	parent.addBusyStreams(1)
	defer parent.addBusyStreams(-1)
	arrival := time.Now()
	if !s.limit.admitStream(arrival, parent.owner.client) {
		panic(http.ErrAbortHandler)
	}
	stream := &http2Stream{parent: parent, writer: writer, controller: http.NewResponseController(writer), body: incoming.Body, hasResponse: make(chan struct{})}
	c := &stream.connection
	c.http2Stream, c.beforeWait = stream, c.leaveLoop
	c.peer, c.client = parent.owner.peer, parent.owner.client
	c.extraWeight = getStreamWeight(incoming.ContentLength) - 1
	c.ctx, c.cancel = context.WithCancel(incoming.Context())
	defer c.cancel()
	s.connections.add(c)
	defer stream.resetOnAbort(incoming.Context())()

	r := acquireRequest(c)
	defer s.releaseStream(r)
	r.reader.Reset(stream)
	r.arrival = arrival
	s.dispatchRequest(r, r.copyHeader(incoming))
	select {
	case <-stream.hasResponse:
	case <-c.ctx.Done():
		panic(http.ErrAbortHandler)
	}
	if s.isDraining.Load() {
		r.response.addHeader("Connection", "close") // net/http sends GOAWAY instead.
	}
	if stream.writeResponse(&r.response) != nil {
		panic(http.ErrAbortHandler)
	}
}

// getStreamWeight includes what net/http buffers of a body while the request waits for its reservation.
func getStreamWeight(bodyBytes int64) int {
	if bodyBytes == unknownLength {
		bodyBytes = streamWindowBytes
	}
	return http2StreamWeight + int(min(bodyBytes, streamWindowBytes)/config.ConnectionBytes)
}

// copyHeader takes the place of readHeader.
func (r *request) copyHeader(incoming *http.Request) error {
	r.header.Reset()
	r.header.SetMethod(incoming.Method)
	for name, values := range incoming.Header {
		for _, value := range values {
			r.header.Add(name, value)
		}
	}
	r.header.SetContentLength(int(incoming.ContentLength))
	if r.uri.Parse(nil, []byte(incoming.RequestURI)) != nil {
		return api.Refusef(api.BadRequest, "the path is not valid")
	}
	return nil
}

// resetOnAbort ends the handler's reads and writes when the stream is aborted. streamCtx ends once net/http has closed
// it. The handler must call the result before it returns.
func (h *http2Stream) resetOnAbort(streamCtx context.Context) (stop func()) {
	isReset := make(chan struct{})
	stopReset := context.AfterFunc(h.connection.ctx, func() {
		if past := time.Unix(1, 0); streamCtx.Err() == nil {
			_, _ = h.controller.SetWriteDeadline(past), h.controller.SetReadDeadline(past) // HTTP/2 supports both.
		}
		close(isReset)
		// The reset waits behind the frames before it, and until then a response holds memory that it has had to give up.
		select {
		case <-streamCtx.Done():
		case <-time.After(stallTimeout):
			h.parent.owner.abort()
		}
	})
	return func() {
		if !stopReset() {
			<-isReset
		}
	}
}

// Read reads the body of the request.
func (h *http2Stream) Read(buffer []byte) (int, error) {
	h.connection.beginClientWait()
	defer h.connection.endClientWait()
	return h.body.Read(buffer)
}

// passResponse is the last stage of a request on a stream. It does not block.
func (s *server) passResponse(r *request) {
	r.releaseBody()
	if err := s.retainResponse(r); err != nil {
		s.refuse(r, err)
	}
	r.connection.worker = nil
	close(r.connection.http2Stream.hasResponse)
	s.releaseStream(r)
}

// bodyBuffers[index] holds buffers of type *[]byte with a capacity of 1<<index bytes.
var bodyBuffers [bits.UintSize]sync.Pool

// retainResponse moves a proof out of its exchange, and covers a body above smallBodyBytes with a reservation.
func (s *server) retainResponse(r *request) (err error) {
	c, response := r.connection, &r.response
	if response.reservation != nil {
		return nil
	}
	byteCount := len(response.body)
	if response.exchange != nil {
		index := bits.Len(uint(byteCount))
		buffer, isReused := bodyBuffers[index].Get().(*[]byte)
		if byteCount = 1 << index; !isReused {
			buffer = new(make([]byte, 0, byteCount))
		}
		body := append(*buffer, response.body...)
		response.releaseBody()
		response.body, response.buffer = body, buffer
	}
	switch {
	case len(response.body) > smallResponseBytes:
		response.reservation, err = s.transfers.reserve(c.ctx, time.Time{}, byteCount, transferUsage, c.abort)
	case byteCount > smallBodyBytes:
		response.reservation, err = s.unsentResponses.reserve(c.ctx, time.Time{}, byteCount, transferUsage, c.abort)
	}
	return err
}

func (s *server) releaseStream(r *request) {
	if c := r.connection; c.http2Stream.isHalfReleased.Swap(true) {
		r.release()
		s.connections.remove(c)
	}
}

// writeResponse flushes the response, because the stream would be in no limit during a wait after its handler.
func (h *http2Stream) writeResponse(response *response) error {
	header := h.writer.Header()
	header["Date"] = nil
	if response.statusCode != http.StatusNoContent {
		header["Content-Type"], header["Content-Length"] = []string{response.contentType}, []string{strconv.Itoa(len(response.body))}
	}
	for _, field := range response.extraHeaders {
		header.Add(field.name, field.value)
	}
	h.writer.WriteHeader(response.statusCode)
	defer time.AfterFunc(writeTimeout, h.connection.abort).Stop()
	h.parent.isCorked.Store(true)
	defer h.parent.isCorked.Store(false)
	if response.reservation != nil {
		return response.reservation.transfer(response.body, h.writeChunk)
	}
	_, err := h.writeChunk(response.body)
	return err
}

func (h *http2Stream) writeChunk(chunk []byte) (int, error) {
	h.connection.beginClientWait()
	defer h.connection.endClientWait()
	for frame := range slices.Chunk(chunk, maxWrittenFrameBytes) {
		if _, err := h.writer.Write(frame); err != nil {
			return 0, err
		}
	}
	return len(chunk), h.controller.Flush()
}
