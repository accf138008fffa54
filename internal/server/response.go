package server

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// response is the answer to one request.
type response struct {
	statusCode  int
	contentType string
	// header is the buffer of all that precedes the body in HTTP/1.1.
	extraHeaders []headerField
	header, body []byte
	// A small proof is in the buffer of exchange. A large one is in mapping, which reservation covers.
	exchange    *exchange
	mapping     []byte
	reservation *reservation
}

type headerField struct{ name, value string }

// recordBuffers holds buffers of type *[]byte.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (r *response) addHeader(name, value string) {
	r.extraHeaders = append(r.extraHeaders, headerField{name, value})
}

func (r *response) setText(statusCode int, text string) {
	r.statusCode, r.contentType, r.body = statusCode, "text/plain; charset=utf-8", []byte(text+"\n")
}

func (r *response) releaseBody() {
	if r.exchange != nil {
		r.exchange.release()
	}
	if r.mapping != nil {
		_ = unix.Munmap(r.mapping) // It fails only for memory that is not a mapping.
	}
	r.reservation.release()
	r.body, r.exchange, r.mapping, r.reservation = nil, nil, nil, nil
}

func (r *response) reset() {
	r.releaseBody()
	r.extraHeaders = r.extraHeaders[:0]
}

func (r *response) buildHeader() {
	header := append(strconv.AppendInt(append(r.header[:0], "HTTP/1.1 "...), int64(r.statusCode), 10), ' ')
	header = append(append(header, http.StatusText(r.statusCode)...), "\r\n"...)
	if r.statusCode != http.StatusNoContent {
		r.addHeader("Content-Type", r.contentType)
		header = append(strconv.AppendInt(append(header, "Content-Length: "...), int64(len(r.body)), 10), "\r\n"...)
	}
	for _, field := range r.extraHeaders {
		header = append(append(append(append(header, field.name...), ": "...), field.value...), "\r\n"...)
	}
	header = append(header, "\r\n"...)
	r.header = header
}

// sendResponse sends a small response with one system call if the socket's buffer has room for it. What has
// to wait for the client is always covered by a reservation, and holds no snapshot.
func (s *server) sendResponse(r *request) (err error) {
	c, response := r.connection, &r.response
	if response.buildHeader(); r.header.IsHead() {
		response.releaseBody()
	}
	if response.reservation == nil && len(response.body) <= smallResponseBytes {
		return s.sendSmallResponse(r)
	}
	if c.leaveLoop(); response.reservation == nil {
		if response.reservation, err = s.transfers.reserve(c.ctx, time.Time{}, len(response.body), transferUsage, c.abort); err != nil {
			return err
		}
	}
	deadlineErr := c.socket.SetDeadline(time.Now().Add(writeTimeout))
	_, headerErr := c.stream.Write(response.header)
	return errors.Join(deadlineErr, headerErr, response.reservation.transfer(response.body, c.stream.Write))
}

func (s *server) sendSmallResponse(r *request) error {
	c, response := r.connection, &r.response
	unsent, err := c.trySend(response.header, response.body)
	if response.releaseBody(); err != nil || len(unsent) == 0 {
		return err
	}
	if response.reservation, err = s.unsentResponses.reserve(c.ctx, time.Time{}, len(unsent), transferUsage, c.abort); err != nil {
		return err
	}
	return errors.Join(c.socket.SetDeadline(time.Now().Add(writeTimeout)), response.reservation.transfer(unsent, c.socket.Write))
}

// trySend returns a copy of the bytes that the socket has not taken, which are encrypted if c is.
func (c *connection) trySend(header, body []byte) (unsent []byte, err error) {
	if c.tlsConnection != nil {
		records := recordBuffers.Get().(*[]byte)
		defer recordBuffers.Put(records)
		*records = (*records)[:0]
		if err := c.appendRecords(records, header, body); err != nil {
			return nil, err
		}
		header, body = *records, nil
	}
	sentBytes, err := c.socket.trySend(header, body)
	if err != nil || sentBytes == len(header)+len(body) {
		return nil, err
	}
	return slices.Concat(header[min(sentBytes, len(header)):], body[max(0, sentBytes-len(header)):]), nil
}
