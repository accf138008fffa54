package server

import (
	"errors"
	"net"
	"time"
)

// handshakeConnection is the socket as crypto/tls sees it during a handshake. The library computes only after a read, so each read
// returns with task active. That covers every version, and a client that splits or repeats its hello.
type handshakeConnection struct {
	net.Conn
	task task
}

// runHandshake must not run on the event loop. It fails if the handshake times out in the admission queue.
func (s *server) runHandshake(c *connection) error {
	admitted := &handshakeConnection{Conn: c.socket, task: task{loop: s.loop, connection: c, class: s.handshakeClass, flowKey: getFlowKey(c.peer, 0)}}
	defer admitted.task.Release()
	c.records.Conn = admitted
	err := errors.Join(c.socket.SetDeadline(time.Now().Add(readTimeout)), c.tlsConnection.Handshake())
	c.records.Conn = c.socket
	return err
}

// Read implements net.Conn.
func (h *handshakeConnection) Read(buffer []byte) (int, error) {
	h.task.Release()
	count, err := h.Conn.Read(buffer)
	if err != nil {
		return count, err
	}
	if err := h.task.Acquire(); err != nil {
		return 0, err
	}
	if h.task.connection.ctx.Err() != nil { // The connection was evicted while it waited.
		return 0, net.ErrClosed
	}
	return count, nil
}

// Write implements net.Conn.
func (h *handshakeConnection) Write(data []byte) (int, error) {
	h.task.Release()
	return h.Conn.Write(data)
}
