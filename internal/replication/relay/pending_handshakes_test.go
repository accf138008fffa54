package relay

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestUnfinishedHandshakesAreLimitedAndKeepNoPeerOut(t *testing.T) {
	c := newTestCluster(t, 2)
	c.start(0)
	start := time.Now()
	var strangers []net.Conn
	for range 3 * spareHandshakeCount {
		stranger, err := net.Dial("tcp", c.configs[0].Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer stranger.Close()
		strangers = append(strangers, stranger)
	}
	for index, stranger := range strangers[:spareHandshakeCount] {
		deadlineErr := stranger.SetReadDeadline(start.Add(handshakeTimeout))
		if _, err := stranger.Read(make([]byte, 1)); deadlineErr != nil || !errors.Is(err, io.EOF) {
			t.Fatalf("handshake %d ended with %v, expected io.EOF before its timeout", index, errors.Join(deadlineErr, err))
		}
	}
	c.start(1)
	c.expectDelivery(1, Message{To: 0, Channel: ChannelConsensus, Payload: []byte("hello")})
}

type addressedSocket struct {
	net.Conn
	lastByte byte
	isClosed bool
}

func (s *addressedSocket) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, s.lastByte)}
}

func (s *addressedSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestHandshakesOfOneAddressReplaceOnlyEachOther(t *testing.T) {
	var pending pendingHandshakes
	sockets := []*addressedSocket{{lastByte: 1}, {lastByte: 2}, {lastByte: 2}, {lastByte: 2}, {lastByte: 2}}
	for _, socket := range sockets {
		pending.add(socket, 3)
	}
	for index, expected := range []bool{false, true, true, false, false} {
		if pending.remove(sockets[index]); sockets[index].isClosed != expected {
			t.Errorf("socket %d is closed: %v, expected %v", index, !expected, expected)
		}
	}
	if len(pending.sockets)+len(pending.clientCounts) > 0 {
		t.Errorf("%d sockets and the counts %v remain, expected none", len(pending.sockets), pending.clientCounts)
	}
}
