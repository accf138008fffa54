package server

import (
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// maxControlBacklogBytes limits the frames that a client can cause while it reads nothing, such as the answers to pings.
const maxControlBacklogBytes = 16 << 10

// recordQueue is the net.Conn below the TLS of an HTTP/2 connection. It collects the records for one system call. It has its
// own mutex, because crypto/tls also writes during a read.
type recordQueue struct {
	net.Conn
	mutex sync.Mutex
	// records is nil or from recordBuffers.
	records *[]byte
}

// Write implements net.Conn.
func (q *recordQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.records == nil {
		q.records = recordBuffers.Get().(*[]byte)
		*q.records = (*q.records)[:0]
	}
	*q.records = append(*q.records, record...)
	return len(record), nil
}

// takeRecords returns nil or a buffer from recordBuffers.
func (q *recordQueue) takeRecords() *[]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	records := q.records
	q.records = nil
	return records
}

func appendFrame(output []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) []byte {
	output = append(output, byte(len(payload)>>16), byte(len(payload)>>8), byte(len(payload)), byte(frameType), byte(flags))
	return append(binary.BigEndian.AppendUint32(output, streamID), payload...)
}

// writeFrames needs the mutex, as do writeFrame, writeIntegerFrame and flush.
func (h *http2Connection) writeFrames(frames []byte) {
	if h.isClosed {
		return
	}
	if _, err := h.owner.tlsConnection.Write(frames); err != nil {
		h.owner.abort()
	}
}

func (h *http2Connection) writeFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	h.writeFrames(appendFrame(nil, frameType, flags, streamID, payload))
}

func (h *http2Connection) writeIntegerFrame(frameType http2.FrameType, streamID uint32, integers ...uint32) {
	var payload []byte
	for _, integer := range integers {
		payload = binary.BigEndian.AppendUint32(payload, integer)
	}
	h.writeFrame(frameType, 0, streamID, payload)
}

// flush leaves what the kernel does not take to sendBacklog. No stream writes a response until that has ended.
func (h *http2Connection) flush() {
	records := h.records.takeRecords()
	if records == nil {
		return
	}
	defer recordBuffers.Put(records)
	if h.isBlocked {
		if len(h.backlog)+len(*records) > maxControlBacklogBytes {
			h.owner.abort()
		} else {
			h.backlog = append(h.backlog, *records...)
		}
		return
	}
	sentBytes, err := h.owner.socket.trySend(*records, nil)
	if err != nil {
		h.owner.abort()
	} else if sentBytes < len(*records) {
		h.isBlocked = true
		go h.sendBacklog(append([]byte(nil), (*records)[sentBytes:]...))
	}
}

// sendBacklog sends unsent and then the backlog. They have their own reservation, because a reset of their stream
// cannot recall them.
func (h *http2Connection) sendBacklog(unsent []byte) {
	c := h.owner
	defer time.AfterFunc(writeTimeout, c.abort).Stop()
	for ; len(unsent) > 0; unsent = h.takeBacklog() {
		reserved, err := h.server.unsentResponses.reserve(c.ctx, time.Time{}, len(unsent), transferUsage, c.abort)
		if err == nil {
			err = reserved.transfer(unsent, h.sendRecords)
		}
		if reserved.release(); err != nil {
			c.abort()
			return
		}
	}
}

// takeBacklog unblocks the connection if the backlog is empty.
func (h *http2Connection) takeBacklog() []byte {
	h.mutex.Lock()
	defer h.flushAndUnlock()
	backlog := h.backlog
	if h.backlog = nil; len(backlog) == 0 {
		h.isBlocked = false
		h.notifyStreams()
	}
	return backlog
}

// sendRecords waits until the kernel has taken records.
func (h *http2Connection) sendRecords(records []byte) (sentBytes int, err error) {
	for count := 0; sentBytes < len(records) && err == nil; sentBytes += count {
		if count, err = h.trySendRecords(records[sentBytes:]); count == 0 && err == nil {
			err = h.owner.socket.waitUntilWritable()
		}
	}
	return sentBytes, err
}

// trySendRecords locks the mutex, because the descriptor of a closed socket may belong to another client.
func (h *http2Connection) trySendRecords(records []byte) (sentBytes int, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return 0, net.ErrClosed
	}
	return h.owner.socket.trySend(records, nil)
}
