package server

import (
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// The files http2_*.go serve HTTP/2 in the event loop. See journal/http2-server.md.

const (
	// maxStreamCount is for each connection, and above what browsers use. A client with more calls opens another.
	maxStreamCount = 256
	// streamWindowBytes lets the largest body arrive in 16 round trips. The connection's window is renewed as frames
	// arrive, so the uploads that wait for memory do not block the bodies of other streams.
	streamWindowBytes     = 256 << 10
	connectionWindowBytes = 4 * streamWindowBytes
	// The protocol defines these three. Every peer accepts frames of maxFrameBytes, which is also the replica's limit.
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4 << 10
	maxFrameBytes      = 16 << 10
	// closeDelay is the time that a client gets to close its connection after GOAWAY and the last response. Closing a
	// socket that still receives frames resets it, which can destroy that response.
	closeDelay = time.Second
)

// http2Connection is the state of a connection that has negotiated HTTP/2. Without a blocked transfer it has no goroutine
// and no buffer, so it takes about the memory of an HTTP/1.1 connection.
//
// Invariants:
//   - The owner of the socket reads the frames, and passes each stream on. So no request blocks the connection.
//   - Any goroutine may write frames while it holds mutex, and flushes them before it unlocks. Neither step waits.
//   - A holder of mutex may lock the connectionSet. So abort, which is called under that lock, never takes mutex.
//   - The connection's share of max_connections covers one request, as in HTTP/1.1. It stays in the connectionSet
//     until that request has ended.
type http2Connection struct {
	server  *server
	owner   *connection
	input   http2Input
	records recordQueue

	mutex sync.Mutex
	// streams holds those that are neither answered nor reset. busyStreamCount of them do not wait for the client.
	streams         map[uint32]*http2Stream
	busyStreamCount int
	lastStreamID    uint32
	// maxResetStreamID is the highest stream that the replica has reset, or ignored after GOAWAY. The client may not know
	// that yet, so the frames of closed streams up to this one are no error.
	maxResetStreamID uint32
	// coveredStream is nil, or the stream that the connection's share covers.
	coveredStream *http2Stream
	// sendWindow limits the bytes of DATA frames on the connection. Each stream starts with initialStreamWindow.
	sendWindow, initialStreamWindow int64
	// receivedBytes of DATA frames have arrived since the last WINDOW_UPDATE of the connection.
	receivedBytes uint32
	// isBlocked means that sendBacklog is running. backlog holds the records that it has not taken yet.
	isBlocked bool
	backlog   []byte
	// isGoingAway means that GOAWAY has been written. closeTimer is set once no response remains after that.
	isGoingAway, isClosed bool
	closeTimer            *time.Timer
}

// openHTTP2Connection takes over c after its handshake.
func (s *server) openHTTP2Connection(c *connection) {
	h := &http2Connection{
		server: s, owner: c, input: newHTTP2Input(), records: recordQueue{Conn: c.socket},
		streams: map[uint32]*http2Stream{}, sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes,
	}
	c.records.Conn, c.socket.isIdle = &h.records, true
	var settings []byte
	for _, setting := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		// A header within this limit fits in a unit. A longer one would end the other streams too.
		{ID: http2.SettingMaxHeaderListSize, Val: maxFrameBytes},
	} {
		settings = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(settings, uint16(setting.ID)), setting.Val)
	}
	h.mutex.Lock()
	h.writeFrame(http2.FrameSettings, 0, 0, settings)
	h.writeIntegerFrame(http2.FrameWindowUpdate, 0, connectionWindowBytes-initialWindowBytes)
	c.http2.Store(h)
	h.flushAndUnlock()
	h.readFrames()
}

// flushAndUnlock ends every change of the connection's state.
func (h *http2Connection) flushAndUnlock() {
	defer h.mutex.Unlock()
	if !h.isClosed {
		h.flush()
		h.updateWaitState()
	}
}

// updateWaitState needs the mutex. The connection waits for its client, and so can be replaced, while no stream is busy.
func (h *http2Connection) updateWaitState() {
	c := h.owner
	if h.busyStreamCount > 0 {
		c.waitStart.Store(0)
	} else if c.waitStart.Load() == 0 {
		c.waitStart.Store(time.Now().UnixNano())
	}
	isIdle := len(h.streams) == 0 && !h.isBlocked
	if !isIdle || h.isGoingAway {
		c.idleDeadline.Store(0)
	} else if c.idleDeadline.Load() == 0 {
		c.markIdle(idleTimeout)
	}
	if isIdle && h.isGoingAway && h.closeTimer == nil {
		h.closeTimer = time.AfterFunc(closeDelay, c.abort)
	}
}

// writeGoAway needs the mutex. The open streams continue, and later ones are ignored.
func (h *http2Connection) writeGoAway(code http2.ErrCode) {
	if !h.isGoingAway {
		h.isGoingAway = true
		h.writeIntegerFrame(http2.FrameGoAway, 0, h.lastStreamID, uint32(code))
	}
}

// stop closes the connection after its open streams. It does not wait for that.
func (h *http2Connection) stop() {
	h.mutex.Lock()
	defer h.flushAndUnlock()
	h.writeGoAway(http2.ErrCodeNo)
}

// checkTimeouts stops an idle connection, and starts the streams whose small bodies are overdue, which refuses them.
func (h *http2Connection) checkTimeouts(now time.Time) {
	h.mutex.Lock()
	defer h.flushAndUnlock()
	if h.owner.hasIdleTimedOut(now) {
		h.writeGoAway(http2.ErrCodeNo)
	}
	for _, stream := range h.streams {
		if !stream.isStarted && now.After(stream.readDeadline) {
			stream.start(nil)
		}
	}
}

// notifyStreams needs the mutex.
func (h *http2Connection) notifyStreams() {
	for _, stream := range h.streams {
		stream.notify()
	}
}

// close is for the owner of the socket.
func (h *http2Connection) close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, stream := range h.streams {
		stream.close()
	}
	h.isClosed = true
	h.owner.close()
	if h.coveredStream == nil {
		h.server.connections.remove(h.owner)
	}
}

// listHTTP2Connections omits those that are still in their handshakes.
func (s *connectionSet) listHTTP2Connections() (listed []*http2Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if h := c.http2.Load(); h != nil {
			listed = append(listed, h)
		}
	}
	return listed
}
