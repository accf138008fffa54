package server

import (
	"context"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
)

// http2Stream is a request on an http2Connection, whose mutex guards it.
//
// Invariants:
//   - A request with a small body starts once that is complete, so it needs no goroutine to wait for it.
//   - A started request keeps its share of max_connections until its last stage, so resets admit no further work.
type http2Stream struct {
	connection connection
	parent     *http2Connection
	id         uint32
	// request belongs to the stages once isStarted is set. headerErr is the refusal of its header, or nil.
	request   *request
	headerErr error
	// isClosed means that the stream is answered or reset, and isReleased that it has no share of max_connections.
	isStarted, isBusy, isClosed, isReleased bool
	// changes wakes the request when input arrives, or when it may be able to send.
	changes chan struct{}

	// input[inputStart:] is the unread part of the body. receivedBytes of it have arrived, and contentLength are declared.
	input                        []byte
	inputStart                   int
	receivedBytes, contentLength int
	hasInputEnded                bool
	// consumedBytes have been read since the last WINDOW_UPDATE of the stream.
	consumedBytes int
	readDeadline  time.Time

	// sendWindowOffset is the stream's window minus the initial one, which the client may change.
	sendWindowOffset int64
	hasSentHeader    bool
	// responseBytes is the content length of the response. unsentBytes of its body remain.
	responseBytes, unsentBytes int
}

// openStream needs the mutex. It resets a stream beyond a limit, because a refusal could wait for the client.
func (h *http2Connection) openStream(frame *http2.MetaHeadersFrame) {
	contentLength, isValid := getContentLength(frame)
	if !isValid || hasMalformedFields(frame) {
		h.resetStream(frame.StreamID, http2.ErrCodeProtocol)
		return
	}
	if len(h.streams) == maxStreamCount {
		h.resetStream(frame.StreamID, http2.ErrCodeRefusedStream)
		return
	}
	arrival := time.Now()
	stream := &http2Stream{parent: h, id: frame.StreamID, contentLength: contentLength, readDeadline: arrival.Add(readTimeout), changes: make(chan struct{}, 1)}
	c := &stream.connection
	c.http2Stream, c.beforeWait = stream, c.leaveLoop
	c.peer, c.client = h.owner.peer, h.owner.client
	c.waitStart.Store(arrival.UnixNano())
	if !stream.acquireShare(arrival) {
		// Clients repeat a REFUSED_STREAM on the same connection, where they should try another replica.
		h.resetStream(stream.id, http2.ErrCodeEnhanceYourCalm)
		return
	}
	h.streams[stream.id] = stream
	r := acquireRequest(c)
	r.reader.Reset(stream)
	r.arrival = arrival
	stream.request, stream.headerErr = r, r.copyHeader(frame, contentLength)
	if frame.StreamEnded() {
		stream.receiveData(nil, true)
		return
	}
	if r.expectsContinue() {
		stream.writeContinue()
	}
	if contentLength == unknownLength || contentLength > smallBodyBytes || stream.headerErr != nil {
		stream.start(h.owner.worker)
	}
}

// hasMalformedFields applies the rules of RFC 9113, sections 8.2.2 and 8.3.1, that http2.Framer does not check.
func hasMalformedFields(frame *http2.MetaHeadersFrame) bool {
	if frame.PseudoValue("method") == "" || !frame.Truncated && (frame.PseudoValue("path") == "" || frame.PseudoValue("scheme") == "") {
		return true
	}
	return slices.ContainsFunc(frame.RegularFields(), func(field hpack.HeaderField) bool {
		switch field.Name {
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return true
		}
		return field.Name == "te" && !strings.EqualFold(field.Value, "trailers")
	})
}

// getContentLength returns unknownLength for a body that declares none.
func getContentLength(frame *http2.MetaHeadersFrame) (length int, isValid bool) {
	for _, field := range frame.RegularFields() {
		if field.Name == "content-length" {
			parsed, err := strconv.ParseUint(field.Value, 10, strconv.IntSize-1)
			return int(parsed), err == nil
		}
	}
	if frame.StreamEnded() {
		return 0, true
	}
	return unknownLength, true
}

// copyHeader takes the place of readHeader.
func (r *request) copyHeader(frame *http2.MetaHeadersFrame, contentLength int) error {
	r.header.Reset()
	r.header.SetMethod(frame.PseudoValue("method"))
	headerBytes := 0
	for _, field := range frame.Fields {
		if headerBytes += len(field.Name) + len(field.Value) + len(": \r\n"); headerBytes > smallBodyBytes || frame.Truncated {
			return errLargeHeader
		}
		if !strings.HasPrefix(field.Name, ":") {
			r.header.Add(field.Name, field.Value)
		}
	}
	r.header.SetContentLength(contentLength)
	if r.uri.Parse(nil, []byte(frame.PseudoValue("path"))) != nil {
		return api.Refusef(api.BadRequest, "the path is not valid")
	}
	return nil
}

// resetStream needs the mutex.
func (h *http2Connection) resetStream(streamID uint32, code http2.ErrCode) {
	h.writeIntegerFrame(http2.FrameRSTStream, streamID, uint32(code))
	h.maxResetStreamID = max(h.maxResetStreamID, streamID)
	if stream := h.streams[streamID]; stream != nil {
		stream.close()
	}
}

// getInputCapacity returns the most that the client may send of the body before the request reads any.
func (h *http2Stream) getInputCapacity() int {
	if h.contentLength == unknownLength {
		return streamWindowBytes
	}
	return min(h.contentLength, streamWindowBytes)
}

// acquireShare needs the mutex. A stream counts as one connection unless its parent covers it, and its input in addition.
func (h *http2Stream) acquireShare(now time.Time) (isAdmitted bool) {
	c, parent := &h.connection, h.parent
	isCovered := parent.coveredStream == nil
	if c.extraWeight = h.getInputCapacity() / config.ConnectionBytes; isCovered {
		c.extraWeight--
	}
	// The parent no longer waits for its client, or the stream could evict it. flushAndUnlock corrects this if it still does.
	parent.owner.waitStart.Store(0)
	if c.getWeight() > 0 && !parent.server.limit.admitStream(now, c.client) {
		return false
	}
	c.ctx, c.cancel = context.WithCancel(parent.owner.ctx)
	if c.getWeight() > 0 {
		parent.server.connections.add(c)
	}
	if isCovered {
		parent.coveredStream = h
	}
	return true
}

// releaseShare needs the mutex, and may be repeated.
func (h *http2Stream) releaseShare() {
	parent := h.parent
	if h.isReleased {
		return
	}
	if h.isReleased = true; h.connection.getWeight() > 0 {
		parent.server.connections.remove(&h.connection)
	}
	if parent.coveredStream == h {
		if parent.coveredStream = nil; parent.isClosed {
			parent.server.connections.remove(parent.owner)
		}
	}
}

// start needs the mutex. It passes the request to current, which is the caller's worker, or else to a new goroutine.
func (h *http2Stream) start(current *worker) {
	h.isStarted = true
	h.connection.waitStart.Store(0)
	h.setBusyLocked(true)
	if current != nil {
		current.ready = append(current.ready, &h.connection)
	} else {
		go h.parent.server.serveConnection(&h.connection)
	}
}

// close needs the mutex. It ends the waits of a started request, which then goes to its last stage.
func (h *http2Stream) close() {
	h.setBusyLocked(false)
	h.isClosed, h.input, h.inputStart = true, nil, 0
	delete(h.parent.streams, h.id)
	h.connection.cancel()
	if !h.isStarted {
		h.request.release()
		h.releaseShare()
	}
}

// reset accepts a closed stream.
func (h *http2Stream) reset() {
	h.parent.mutex.Lock()
	defer h.parent.flushAndUnlock()
	if !h.isClosed {
		h.parent.resetStream(h.id, http2.ErrCodeInternal)
	}
}

func (h *http2Stream) setBusy(isBusy bool) {
	h.parent.mutex.Lock()
	defer h.parent.flushAndUnlock()
	h.setBusyLocked(isBusy)
}

func (h *http2Stream) setBusyLocked(isBusy bool) {
	if h.isClosed || h.isBusy == isBusy {
		return
	}
	if h.isBusy = isBusy; isBusy {
		h.parent.busyStreamCount++
	} else {
		h.parent.busyStreamCount--
	}
}

func (h *http2Stream) notify() {
	select {
	case h.changes <- struct{}{}:
	default:
	}
}

// waitForChange may return without one.
func (h *http2Stream) waitForChange(deadline time.Time) error {
	h.connection.beginClientWait()
	defer h.connection.endClientWait()
	return waitForSignal(h.connection.ctx, h.changes, deadline)
}

// receiveData needs the mutex, and is for the owner of the socket.
func (h *http2Stream) receiveData(data []byte, isLast bool) {
	h.receivedBytes += len(data)
	hasWrongLength := h.contentLength != unknownLength && (h.receivedBytes > h.contentLength || isLast && h.receivedBytes < h.contentLength)
	switch {
	case h.hasInputEnded:
		h.parent.resetStream(h.id, http2.ErrCodeStreamClosed)
		return
	case hasWrongLength:
		h.parent.resetStream(h.id, http2.ErrCodeProtocol)
		return
	case len(h.input)-h.inputStart+len(data) > streamWindowBytes:
		h.parent.resetStream(h.id, http2.ErrCodeFlowControl)
		return
	case h.input == nil && len(data) > 0:
		h.input = make([]byte, 0, h.getInputCapacity())
	case len(h.input)+len(data) > cap(h.input):
		h.input, h.inputStart = append(h.input[:0], h.input[h.inputStart:]...), 0
	}
	h.input, h.hasInputEnded = append(h.input, data...), isLast
	if h.isStarted {
		h.notify()
	} else if isLast {
		h.start(h.parent.owner.worker)
	}
}

// renewReceiveWindow needs the mutex.
func (h *http2Stream) renewReceiveWindow(consumedBytes int) {
	if h.consumedBytes += consumedBytes; h.consumedBytes >= streamWindowBytes/8 && !h.hasInputEnded {
		h.parent.writeIntegerFrame(http2.FrameWindowUpdate, h.id, uint32(h.consumedBytes))
		h.consumedBytes = 0
	}
}

// Read reads the body of the request.
func (h *http2Stream) Read(buffer []byte) (int, error) {
	for {
		if count, err := h.tryRead(buffer); count > 0 || err != nil {
			return count, err
		}
		if err := h.waitForChange(h.readDeadline); err != nil {
			return 0, err
		}
	}
}

func (h *http2Stream) tryRead(buffer []byte) (int, error) {
	h.parent.mutex.Lock()
	defer h.parent.flushAndUnlock()
	if h.isClosed {
		return 0, net.ErrClosed
	}
	count := copy(buffer, h.input[h.inputStart:])
	h.inputStart += count
	h.renewReceiveWindow(count)
	if h.inputStart < len(h.input) || !h.hasInputEnded {
		return count, nil
	}
	h.input, h.inputStart = nil, 0
	return count, io.EOF
}
