package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http/httputil"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// smallBodyBytes limits the headers of a request. A body of up to that size needs no reservation.
const smallBodyBytes = 8 << 10

// request is the state of a connection from the first byte of a request until it is idle again.
type request struct {
	connection *connection
	reader     *bufio.Reader
	// arrival is the time of the first byte.
	arrival, enqueueTime time.Time
	header               fasthttp.RequestHeader
	uri                  fasthttp.URI
	// route is nil unless the request is a POST to the binary API.
	route *route
	// body aliases the reader's buffer if bodyReservation is nil.
	body            []byte
	bodyReservation *reservation
	// hasUnreadInput means that the end of the request has not been read, so no other can follow.
	hasUnreadInput bool
	read           read
	response       response
}

var requestPool = sync.Pool{New: func() any { return &request{reader: bufio.NewReaderSize(nil, smallBodyBytes)} }}

func acquireRequest(c *connection) *request {
	r := requestPool.Get().(*request)
	r.connection = c
	r.reader.Reset(c.stream)
	return r
}

func (r *request) release() {
	r.reset()
	r.connection = nil
	r.reader.Reset(nil)
	requestPool.Put(r)
}

// reset frees what one request has held, and keeps the input that follows it.
func (r *request) reset() {
	r.releaseBody()
	r.response.reset()
	r.hasUnreadInput, r.route, r.read = false, nil, read{}
}

func (r *request) releaseBody() {
	r.bodyReservation.release()
	r.body, r.bodyReservation = nil, nil
}

// readHeader returns an *api.Refusal for input that is not HTTP.
func (r *request) readHeader() error {
	r.hasUnreadInput = true
	err := r.header.Read(r.reader)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		return api.Refusef(api.TooLarge, "the headers have more than %d bytes", smallBodyBytes)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return api.Refusef(api.Unavailable, "the headers did not arrive within %s", readTimeout)
	}
	if err == nil {
		err = r.uri.Parse(nil, r.header.RequestURI())
	}
	if err != nil {
		return api.Refusef(api.BadRequest, "%v", err)
	}
	return nil
}

// readBody reserves a large body in transfers before it allocates it. An error is an *api.Refusal.
func (r *request) readBody(transfers *budget) (err error) {
	const chunkedLength = -1
	c, length := r.connection, r.header.ContentLength()
	isChunked := length == chunkedLength
	if isChunked {
		length = api.MaxRequestBytes + 1
	} else if length > api.MaxRequestBytes {
		return api.Refusef(api.TooLarge, "the body has %d bytes, expected at most %d", length, api.MaxRequestBytes)
	}
	if length > smallBodyBytes {
		c.leaveLoop()
		if r.bodyReservation, err = transfers.reserve(c.ctx, r.arrival.Add(maxQueueTimeout), length, transferUsage, c.abort); err != nil {
			return err
		}
		_ = c.socket.SetDeadline(time.Now().Add(readTimeout)) // An error fails the read too.
	}
	if bytes.EqualFold(r.header.Peek("Expect"), []byte("100-continue")) {
		_, _ = io.WriteString(c.stream, "HTTP/1.1 100 Continue\r\n\r\n") // An error fails the read too.
	}
	switch {
	case isChunked:
		err = r.readChunkedBody()
	case length > smallBodyBytes:
		r.body = make([]byte, length)
		err = r.bodyReservation.transfer(r.body, func(chunk []byte) (int, error) { return io.ReadFull(r.reader, chunk) })
	case length > 0:
		r.body, err = r.reader.Peek(length)
		_, _ = r.reader.Discard(len(r.body)) // Buffered bytes cannot fail, and stay valid until the next read.
	}
	switch {
	case err != nil:
		return api.Refusef(api.Unavailable, "the body did not arrive: %v", err)
	case len(r.body) > api.MaxRequestBytes:
		return api.Refusef(api.TooLarge, "the body has more than %d bytes", api.MaxRequestBytes)
	}
	r.hasUnreadInput = false
	return nil
}

// readChunkedBody reads at most one byte more than api.MaxRequestBytes.
func (r *request) readChunkedBody() error {
	source := io.LimitReader(httputil.NewChunkedReader(r.reader), api.MaxRequestBytes+1)
	for len(r.body) <= api.MaxRequestBytes {
		chunk, err := io.ReadAll(io.LimitReader(source, transferChunkBytes))
		if r.body = append(r.body, chunk...); err != nil {
			return err
		}
		if len(chunk) < transferChunkBytes && len(r.body) <= api.MaxRequestBytes {
			r.bodyReservation.shrink(len(r.body), transferUsage)
			return r.header.ReadTrailer(r.reader)
		}
		r.bodyReservation.recordProgress()
	}
	return nil
}

// discardInput reads until the client closes the connection or the deadline passes. Closing a socket that
// has unread input resets the connection, which can destroy a refusal before the client has read it.
func (r *request) discardInput() {
	r.connection.leaveLoop()
	_, _ = r.reader.Discard(2 * api.MaxRequestBytes) // Every outcome closes the connection.
}
