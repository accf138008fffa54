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

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
)

// smallBodyBytes limits the headers of a request. A body of up to that size needs no reservation.
const smallBodyBytes = 8 << 10

// unknownLength is the content length, as in fasthttp, of a body that declares none.
const unknownLength = -1

// errMalformedHTTP replaces the errors of fasthttp. They quote the input, with the headers that a proxy has added,
// and possibly the request of the proxy's next client.
var errMalformedHTTP = api.Refusef(api.BadRequest, "the request line, the headers or the trailers are not valid HTTP/1.1, which needs one Host and at most one length")

var errLargeHeader = api.Refusef(api.TooLarge, "the headers have more than %d bytes", smallBodyBytes)

// request is the state of a connection from the first byte of a request until it is idle again.
type request struct {
	connection *connection
	reader     *bufio.Reader
	// arrival is the time of the first byte.
	arrival time.Time
	// queueTime is how long its body has waited for admission and memory, which does not count against readTimeout.
	queueTime time.Duration
	task      task
	header    fasthttp.RequestHeader
	uri       fasthttp.URI
	client    replica.Client
	// route is nil unless the request is a POST to the binary API.
	route *route
	// body may alias the reader's buffer if bodyReservation is nil.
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
	r.queueTime = 0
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
		return errLargeHeader
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return api.Refusef(api.Unavailable, "the headers did not arrive within %s", readTimeout)
	}
	if err == nil {
		err = r.uri.Parse(nil, r.header.RequestURI())
	}
	if err != nil {
		return errMalformedHTTP
	}
	return nil
}

// identifyClient must precede readBody, after which the header also has the trailers, which no proxy has checked.
func (r *request) identifyClient(proxies clientaddress.TrustedProxies) {
	r.client = replica.Client{Address: r.connection.peer}
	if proxies.Contains(r.client.Address) {
		r.client.Address = proxies.FindClient(r.client.Address, r.header.PeekAll(clientaddress.ForwardedHeader))
	}
}

// readTrailer returns an *api.Refusal.
func (r *request) readTrailer() error {
	switch err := r.header.ReadTrailer(r.reader); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return api.Refusef(api.Unavailable, "the trailers did not arrive within %s", readTimeout)
	case err != nil:
		return errMalformedHTTP
	}
	return nil
}

// awaitStart returns nil once the first byte of a request is buffered. Some clients follow a body with a CRLF, which
// starts none (RFC 9112, section 2.2). A longer run of line ends counts as a start, and so has the limits of a header.
func (r *request) awaitStart() error {
	const maxSkippedBytes = 8
	for skippedBytes := 0; ; skippedBytes++ {
		next, err := r.reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' || skippedBytes == maxSkippedBytes {
			return err
		}
		_, _ = r.reader.Discard(1) // A buffered byte cannot fail.
	}
}

func (r *request) expectsContinue() bool {
	return bytes.EqualFold(r.header.Peek("Expect"), []byte("100-continue"))
}

func (r *request) getMaxBodyBytes() int {
	if length := r.header.ContentLength(); length != unknownLength {
		return max(length, 0) // A request without a body has another negative length.
	}
	return api.MaxRequestBytes
}

// declaresUpload reports whether the length of the body is known, valid and above smallBodyBytes.
func (r *request) declaresUpload() bool {
	length := r.header.ContentLength()
	return length > smallBodyBytes && length <= api.MaxRequestBytes
}

func (r *request) addQueueTime(duration time.Duration) {
	r.queueTime += duration
	r.connection.extendReadDeadline(r.arrival.Add(readTimeout + r.queueTime))
}

// discardBody skips the rest of a declared upload. Unread input would end an HTTP/1.1 connection, and its client's next
// handshake costs more than that. It leaves a body that the client has not been asked for yet.
func (r *request) discardBody() {
	if r.connection.http2Stream != nil || r.body == nil && r.expectsContinue() {
		return
	}
	r.connection.extendReadDeadline(time.Now().Add(readTimeout))
	_, err := r.reader.Discard(r.header.ContentLength() - len(r.body))
	r.hasUnreadInput = err != nil
}

// readBody reserves a large body in transfers as it arrives, and receives it under admission, which a declared upload may
// still hold afterwards. An error is an *api.Refusal.
func (r *request) readBody(transfers *budget, admission replica.Admission) (err error) {
	length := r.header.ContentLength()
	if length > api.MaxRequestBytes {
		return api.Refusef(api.TooLarge, "the body has %d bytes, expected at most %d", length, api.MaxRequestBytes)
	}
	if r.connection.http2Stream == nil && r.expectsContinue() { // openStream has answered it for HTTP/2.
		_, _ = io.WriteString(r.connection.stream, "HTTP/1.1 100 Continue\r\n\r\n") // An error fails the read too.
	}
	switch {
	case length == unknownLength:
		var source io.Reader = r.reader
		isChunked := r.connection.http2Stream == nil
		if isChunked {
			source = httputil.NewChunkedReader(r.reader)
		}
		err = r.readUpload(transfers, admission, source, api.MaxRequestBytes+1, false)
		if admission.Release(); err == nil {
			return api.Refusef(api.TooLarge, "the body has more than %d bytes", api.MaxRequestBytes)
		} else if errors.Is(err, io.EOF) {
			err = nil
		}
		if err == nil && isChunked {
			err = r.readTrailer()
		}
		if err == nil && r.bodyReservation != nil {
			r.bodyReservation.shrink(cap(r.body), transferUsage)
		}
	case length > smallBodyBytes:
		if err = r.readUpload(transfers, admission, r.reader, length, true); errors.Is(err, errQueueTimeout) {
			r.discardBody()
		}
	case length > 0:
		r.body, err = r.reader.Peek(length)
		_, _ = r.reader.Discard(len(r.body)) // Buffered bytes cannot fail, and stay valid until the next read.
	}
	if err == nil {
		r.hasUnreadInput = false
		return nil
	}
	if _, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
		return err
	}
	return api.Refusef(api.Unavailable, "the body did not arrive: %v", err)
}

// readUpload reads maxBytes of source into r.body, or returns the error of source or an *api.Refusal. Beyond
// smallBodyBytes it reserves twice what has arrived, so a client gets memory only by sending bytes. It first waits for
// admission, so the backlog of an overload is in that queue, which serves the newest first, and holds no memory.
func (r *request) readUpload(transfers *budget, admission replica.Admission, source io.Reader, maxBytes int, isLengthKnown bool) error {
	c := r.connection
	c.leaveLoop()
	c.uploadTask = admission
	defer func() { c.uploadTask = nil }()
	body := &upload{arrival: r.arrival, maxBytes: maxBytes, isLengthKnown: isLengthKnown, evict: c.abort}
	for r.body = make([]byte, 0, smallBodyBytes); len(r.body) < maxBytes; {
		if len(r.body) >= smallBodyBytes {
			start := time.Now()
			if err := r.admitChunk(transfers, admission, start.Add(maxQueueTimeout-r.queueTime), body); err != nil {
				return err
			}
			r.addQueueTime(time.Since(start))
		}
		chunkEnd := min(cap(r.body), (len(r.body)/transferChunkBytes+1)*transferChunkBytes)
		count, err := source.Read(r.body[len(r.body):chunkEnd])
		if r.body = r.body[:len(r.body)+count]; err != nil && len(r.body) < maxBytes {
			return err
		}
		if len(r.body) == chunkEnd && r.bodyReservation != nil {
			r.bodyReservation.recordProgress()
		}
	}
	return nil
}

// admitChunk returns nil once r.body has room, and admission is held.
func (r *request) admitChunk(transfers *budget, admission replica.Admission, deadline time.Time, body *upload) error {
	if err := admission.Acquire(); err != nil || len(r.body) < cap(r.body) {
		return err
	}
	if err := r.growBody(transfers, deadline, body); err != nil {
		return err
	}
	return admission.Acquire()
}

// growBody moves r.body, which is full, to a larger reservation.
func (r *request) growBody(transfers *budget, deadline time.Time, body *upload) error {
	if r.bodyReservation != nil {
		r.bodyReservation.pauseUpload()
	}
	// Only a wait releases the task, because each further admission takes a round of all flows.
	grown, err := transfers.reserveUpload(r.connection.ctx, time.Time{}, 2*len(r.body), body)
	if err != nil {
		// The request is incomplete, so its connection can be replaced like one that waits for the client.
		r.connection.beginClientWait()
		grown, err = transfers.reserveUpload(r.connection.ctx, deadline, 2*len(r.body), body)
		r.connection.endClientWait()
	}
	if err != nil {
		return err
	}
	r.body = append(make([]byte, 0, grown.byteCount), r.body...)
	r.bodyReservation.release()
	r.bodyReservation = grown
	return nil
}

// discardInput reads until the client closes the connection or the deadline passes. Closing a socket that
// has unread input resets the connection, which can destroy a refusal before the client has read it.
func (r *request) discardInput() {
	r.connection.leaveLoop()
	_, _ = r.reader.Discard(2 * api.MaxRequestBytes) // Every outcome closes the connection.
}
