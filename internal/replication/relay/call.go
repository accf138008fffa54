package relay

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A call has a connection to itself. The request frame is the channel and the request. The response
// frame is callSucceeded and the response, or callFailed and the text of the error.
const (
	callSucceeded = iota
	callFailed
)

const maxIdleCallsPerPeer = 8

// ErrCallFailed is wrapped by the error of a call that the peer's handler refused.
var ErrCallFailed = errors.New("peer returned an error")

// CallHandler answers a call. It runs concurrently with other calls, may run twice for one call,
// and must return when ctx ends.
type CallHandler func(ctx context.Context, from uint32, request []byte) ([]byte, error)

func (t *transport) call(ctx context.Context, id uint32, channel Channel, request []byte) ([]byte, error) {
	peer, err := t.findPeer(id)
	if err != nil {
		return nil, err
	}
	if len(request) > MaxMessageBytes {
		return nil, fmt.Errorf("request has %d bytes, expected at most %d", len(request), MaxMessageBytes)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(peer.ctx, cancel)()
	var frame []byte
	exchange := func(c *connection) error {
		return runExchange(ctx, c, func() (err error) {
			if err = c.writeFrames([][]byte{{byte(channel)}, request}); err == nil {
				frame, err = c.readFrame(maxFrameBytes)
			}
			return err
		})
	}
	// The peer may have closed an idle connection, so a failure on one is followed by a dial.
	c := t.takeIdleCall(peer)
	if c == nil || exchange(c) != nil {
		if c, err = t.dial(ctx, peer.Peer, laneCall); err != nil {
			return nil, err
		}
		if err := exchange(c); err != nil {
			return nil, err
		}
	}
	t.keepIdleCall(peer, c)
	t.sentBytes.Add(uint64(len(request)))
	t.receivedBytes.Add(uint64(len(frame)))
	if len(frame) == 0 || frame[0] != callSucceeded {
		return nil, fmt.Errorf("%w: %.1000q", ErrCallFailed, frame[min(1, len(frame)):])
	}
	return frame[1:], nil
}

func (t *transport) takeIdleCall(peer *peerState) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(peer.idleCalls) == 0 {
		return nil
	}
	c := peer.idleCalls[len(peer.idleCalls)-1]
	peer.idleCalls = peer.idleCalls[:len(peer.idleCalls)-1]
	return c
}

func (t *transport) keepIdleCall(peer *peerState, c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer.ctx.Err() != nil || len(peer.idleCalls) == maxIdleCallsPerPeer {
		c.close()
		return
	}
	peer.idleCalls = append(peer.idleCalls, c)
}

func (t *transport) closeIdleCalls(peer *peerState) {
	for c := t.takeIdleCall(peer); c != nil; c = t.takeIdleCall(peer) {
		c.close()
	}
}

func (t *transport) serveCalls(ctx context.Context, c *connection) {
	for c.socket.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		frame, err := c.readFrame(maxFrameBytes)
		if err != nil || len(frame) == 0 {
			return
		}
		outcome := byte(callSucceeded)
		response, err := t.handleCall(ctx, c.peer, Channel(frame[0]), frame[1:])
		if err != nil {
			outcome, response = callFailed, []byte(err.Error())
		}
		t.receivedBytes.Add(uint64(len(frame)))
		t.sentBytes.Add(uint64(len(response)))
		if c.socket.SetDeadline(time.Now().Add(writeTimeout)) != nil || c.writeFrames([][]byte{{outcome}, response}) != nil {
			return
		}
	}
}

func (t *transport) handleCall(ctx context.Context, from uint32, channel Channel, request []byte) ([]byte, error) {
	handler := t.config.CallHandlers[channel]
	if handler == nil {
		return nil, fmt.Errorf("channel %d has no call handler", channel)
	}
	response, err := handler(ctx, from, request)
	if len(response) > MaxMessageBytes {
		return nil, fmt.Errorf("response has %d bytes, expected at most %d", len(response), MaxMessageBytes)
	}
	return response, err
}
