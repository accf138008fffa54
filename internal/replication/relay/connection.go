package relay

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"
)

// maxFrameBytes allows a largest message at the end of a packet that is almost full.
const maxFrameBytes = MaxMessageBytes + 4*targetPacketBytes

// lane is the purpose of a connection. Each lane has its own connections, so that a control message
// never waits behind bulk data. Packets flow only from the side that dialed.
type lane uint8

const (
	laneControl lane = iota
	laneBulk
	laneCall
)

// connection carries frames: a 32-bit big-endian length, then that many bytes.
type connection struct {
	socket   net.Conn
	tls      *tls.Conn
	writer   *bufio.Writer
	openedAt time.Time
	// peer and lane are set by the handshake.
	peer uint32
	lane lane
}

func newConnection(socket net.Conn, secured *tls.Conn) *connection {
	// A write that is larger than the buffer bypasses it.
	return &connection{socket: socket, tls: secured, writer: bufio.NewWriterSize(secured, 4096)}
}

// close skips the TLS closing alert, which would block on a peer that does not read.
func (c *connection) close() { c.socket.Close() }

// writeFrames sends each element of frames, which is a list of segments, as one frame.
func (c *connection) writeFrames(frames ...[][]byte) error {
	for _, segments := range frames {
		// A bufio.Writer keeps its first error, which Flush returns.
		_, _ = c.writer.Write(binary.BigEndian.AppendUint32(nil, uint32(countSegmentBytes(segments))))
		for _, segment := range segments {
			_, _ = c.writer.Write(segment)
		}
	}
	return c.writer.Flush()
}

// readFrame returns the next frame in new memory.
func (c *connection) readFrame(limit uint32) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(c.tls, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > limit {
		return nil, fmt.Errorf("frame has %d bytes, expected at most %d", length, limit)
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(c.tls, frame)
	return frame, err
}
