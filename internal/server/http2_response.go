package server

import (
	"bytes"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// emptyTableUpdate starts each header block. It sets the size of the header table to 0, which satisfies any client's setting.
const emptyTableUpdate = 0x20

// responseEncoder builds the frames of a response. It indexes no header field, so it can serve any connection.
type responseEncoder struct {
	fieldEncoder *hpack.Encoder
	headerBlock  bytes.Buffer
	frames       []byte
}

var responseEncoders = sync.Pool{New: func() any {
	encoder := new(responseEncoder)
	encoder.fieldEncoder = hpack.NewEncoder(&encoder.headerBlock)
	return encoder
}}

func (e *responseEncoder) addField(name, value string) {
	_ = e.fieldEncoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true}) // Writing to memory cannot fail.
}

func (e *responseEncoder) startHeaderBlock(statusCode int) {
	e.headerBlock.Reset()
	e.headerBlock.WriteByte(emptyTableUpdate)
	e.addField(":status", strconv.Itoa(statusCode))
}

func (e *responseEncoder) encodeHeader(response *response, contentLength int) []byte {
	if e.startHeaderBlock(response.statusCode); response.statusCode != http.StatusNoContent {
		e.addField("content-type", response.contentType)
		e.addField("content-length", strconv.Itoa(contentLength))
	}
	for _, field := range response.extraHeaders {
		e.addField(strings.ToLower(field.name), field.value)
	}
	return e.headerBlock.Bytes()
}

// writeContinue needs the mutex.
func (h *http2Stream) writeContinue() {
	encoder := responseEncoders.Get().(*responseEncoder)
	defer responseEncoders.Put(encoder)
	encoder.startHeaderBlock(http.StatusContinue)
	h.parent.writeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, h.id, encoder.headerBlock.Bytes())
}

// finishHTTP2Request sends a response of up to transferChunkBytes with one system call, if the windows and the socket's
// buffer have room for it. It does not block.
func (s *server) finishHTTP2Request(r *request) {
	c, stream, response := r.connection, r.connection.http2Stream, &r.response
	if r.releaseBody(); s.endsConnection(r) {
		stream.parent.stop()
	}
	if stream.responseBytes = len(response.body); r.header.IsHead() {
		response.releaseBody()
	}
	stream.unsentBytes = len(response.body)
	var err error
	for isWritable := len(response.body) <= smallResponseBytes; isWritable && !stream.hasSentResponse(); {
		var count int
		count, err = stream.trySend(response.body)
		response.body, isWritable = response.body[count:], count > 0
	}
	if err == nil && !stream.hasSentResponse() {
		if err = s.retainResponse(r); err == nil {
			c.worker = nil
			go stream.sendRemainder()
			return
		}
	}
	stream.releaseRequest()
}

// retainResponse moves the unsent body out of its exchange, and covers one above smallBodyBytes with a reservation.
func (s *server) retainResponse(r *request) (err error) {
	c, response := r.connection, &r.response
	if response.reservation != nil {
		return nil
	}
	body := bytes.Clone(response.body)
	response.releaseBody()
	switch response.body = body; {
	case len(body) > smallResponseBytes:
		response.reservation, err = s.transfers.reserve(c.ctx, time.Time{}, len(body), transferUsage, c.abort)
	case len(body) > smallBodyBytes:
		response.reservation, err = s.unsentResponses.reserve(c.ctx, time.Time{}, len(body), transferUsage, c.abort)
	}
	return err
}

// sendRemainder waits for the client.
func (h *http2Stream) sendRemainder() {
	defer h.releaseRequest() // It resets the stream after an error.
	deadline := time.Now().Add(writeTimeout)
	sendChunk := func(chunk []byte) (sentBytes int, err error) {
		for count := 0; err == nil && (sentBytes < len(chunk) || !h.hasSentHeader); sentBytes += count {
			if count, err = h.trySend(chunk[sentBytes:]); count == 0 && err == nil && !h.hasSentResponse() {
				err = h.waitForChange(deadline)
			}
		}
		return sentBytes, err
	}
	if response := &h.request.response; response.reservation != nil && len(response.body) > 0 {
		_ = response.reservation.transfer(response.body, sendChunk)
	} else {
		_, _ = sendChunk(response.body)
	}
}

// releaseRequest is the last stage of a request. It resets a stream whose response is incomplete.
func (h *http2Stream) releaseRequest() {
	if h.request.release(); h.hasSentResponse() {
		return
	}
	h.reset()
	h.parent.mutex.Lock()
	defer h.parent.mutex.Unlock()
	h.releaseShare()
}

// hasSentResponse is for the owner of the request, which alone changes the result.
func (h *http2Stream) hasSentResponse() bool { return h.hasSentHeader && h.unsentBytes == 0 }

func (h *http2Stream) getSendWindow() int64 { return h.parent.initialStreamWindow + h.sendWindowOffset }

// A client sees nothing of a TLS record or a frame until that is complete, and hedges a response that it cannot see arrive. So the
// header of a body above one packet has its own record, and a frame of maxDataBytes fills exactly one.
const (
	maxJoinedBodyBytes = 1400
	maxDataBytes       = maxFrameBytes - 9
)

// trySend sends the header if that is unsent, and as much of body as is possible without a wait, up to transferChunkBytes.
func (h *http2Stream) trySend(body []byte) (sentBytes int, err error) {
	parent := h.parent
	parent.mutex.Lock()
	defer parent.flushAndUnlock()
	if h.connection.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	body = body[:max(0, min(int64(len(body)), transferChunkBytes, parent.sendWindow, h.getSendWindow()))]
	if parent.isBlocked || h.hasSentHeader && len(body) == 0 {
		return 0, nil
	}
	encoder := responseEncoders.Get().(*responseEncoder)
	defer responseEncoders.Put(encoder)
	encoder.frames = encoder.frames[:0]
	if !h.hasSentHeader {
		h.hasSentHeader = true
		header := encoder.encodeHeader(&h.request.response, h.responseBytes)
		encoder.frames = appendFrame(encoder.frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders|h.getEndFlag(), h.id, header)
		if h.responseBytes > maxJoinedBodyBytes {
			parent.writeFrames(encoder.frames)
			encoder.frames = encoder.frames[:0]
		}
	}
	for payload := range slices.Chunk(body, maxDataBytes) {
		h.unsentBytes -= len(payload)
		encoder.frames = appendFrame(encoder.frames, http2.FrameData, h.getEndFlag(), h.id, payload)
	}
	parent.sendWindow -= int64(len(body))
	h.sendWindowOffset -= int64(len(body))
	if parent.writeFrames(encoder.frames); h.unsentBytes == 0 {
		h.completeResponse()
	}
	return len(body), nil
}

// getEndFlag returns END_STREAM, which has the same value in HEADERS and DATA, if no byte of the body follows.
func (h *http2Stream) getEndFlag() http2.Flags {
	if h.unsentBytes == 0 {
		return http2.FlagDataEndStream
	}
	return 0
}

// completeResponse needs the mutex. It frees the stream's share before the client can send its next request.
func (h *http2Stream) completeResponse() {
	if h.hasInputEnded {
		h.close()
	} else {
		h.parent.resetStream(h.id, http2.ErrCodeNo) // The client can stop its upload.
	}
	h.releaseShare()
	h.parent.owner.hasResponded.Store(true)
}
