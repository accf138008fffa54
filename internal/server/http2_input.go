package server

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes = 9
	// maxUnitBytes limits a unit, which is a frame with its CONTINUATION frames.
	maxUnitBytes = frameHeaderBytes + maxFrameBytes
	// maxHeaderListBytes is above the advertised limit, because a longer field fails the whole connection, and not only its request.
	maxHeaderListBytes = 2 * maxFrameBytes
	// A connection leaves the worker once it has had maxWorkerInputBytes of input in one turn. A TLS record counts as a full
	// one, and a header also with its decoded length, which can be 2,000 times that of its frame.
	maxWorkerInputBytes = 16 * maxFrameBytes
)

// http2Input is what a connection keeps of its input while it is parked. It belongs to the owner of the socket.
type http2Input struct {
	headerDecoder *hpack.Decoder
	hasPreface    bool
	// partialUnit is the start of a unit whose end has not arrived.
	partialUnit []byte
	// turnBytes is what counts against maxWorkerInputBytes.
	turnBytes int
}

func newHTTP2Input() http2Input {
	return http2Input{headerDecoder: hpack.NewDecoder(headerTableBytes, nil)}
}

// frameParser gets only whole units, so it never waits, keeps no state between them, and can serve any connection.
type frameParser struct {
	framer *http2.Framer
	unit   bytes.Reader
	buffer [2 * maxUnitBytes]byte
}

var frameParsers = sync.Pool{New: func() any {
	parser := new(frameParser)
	parser.resetFramer()
	return parser
}}

func (p *frameParser) resetFramer() {
	p.framer = http2.NewFramer(nil, &p.unit)
	p.framer.SetReuseFrames()
	p.framer.MaxHeaderListSize = maxHeaderListBytes
}

// parse returns a frame that is valid until the next call.
func (p *frameParser) parse(unit []byte, headerDecoder *hpack.Decoder) (http2.Frame, error) {
	p.unit.Reset(unit)
	p.framer.ReadMetaHeaders = headerDecoder
	frame, err := p.framer.ReadFrame()
	if p.framer.ReadMetaHeaders = nil; err != nil {
		p.resetFramer() // It may expect a CONTINUATION frame.
	}
	return frame, err
}

// measureUnit returns the length of the first unit of input, or 0 if that is incomplete.
func measureUnit(input []byte) (unitBytes int, err error) {
	for len(input) >= unitBytes+frameHeaderBytes {
		header := input[unitBytes:]
		unitBytes += frameHeaderBytes + int(header[0])<<16 + int(header[1])<<8 + int(header[2])
		if unitBytes > maxUnitBytes {
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		frameType, flags := http2.FrameType(header[3]), http2.Flags(header[4])
		isContinued := (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
		if !isContinued && unitBytes <= len(input) {
			return unitBytes, nil
		}
	}
	return 0, nil
}

// readFrames takes over the socket, and parks or closes it.
func (h *http2Connection) readFrames() {
	c := h.owner
	parser := frameParsers.Get().(*frameParser)
	defer frameParsers.Put(parser)
	input := append(parser.buffer[:0], h.input.partialUnit...)
	for h.input.turnBytes = 0; ; h.countInput(maxFrameBytes) {
		count, readErr := c.tlsConnection.Read(input[len(input):cap(input)])
		remainder, err := h.handleInput(parser, input[:len(input)+count])
		isIdle := errors.Is(readErr, errIdle)
		if err != nil || readErr != nil && !isIdle {
			c.worker = nil
			h.close()
			return
		}
		if input = append(input[:0], remainder...); !isIdle {
			continue
		}
		// The next owner may run as soon as the socket is parked.
		current := c.worker
		h.input.partialUnit, c.worker = append([]byte(nil), input...), nil
		if c.socket.park() {
			return
		}
		c.worker = current
	}
}

// countInput keeps one connection from delaying the others of its worker.
func (h *http2Connection) countInput(byteCount int) {
	if h.input.turnBytes += byteCount; h.input.turnBytes >= maxWorkerInputBytes {
		h.owner.leaveLoop()
	}
}

// handleInput returns the incomplete unit at the end of input. After an error, the connection must be closed.
func (h *http2Connection) handleInput(parser *frameParser, input []byte) (remainder []byte, err error) {
	h.mutex.Lock()
	defer h.flushAndUnlock()
	if remainder, err = h.handleUnits(parser, input); err != nil {
		code := http2.ErrCodeProtocol
		if connectionErr, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
			code = http2.ErrCode(connectionErr)
		}
		h.writeGoAway(code)
		h.server.logger.Debug("an HTTP/2 client violated the protocol", "code", code)
	}
	return remainder, err
}

// handleUnits needs the mutex, as do the methods that it calls.
func (h *http2Connection) handleUnits(parser *frameParser, input []byte) (remainder []byte, err error) {
	if !h.input.hasPreface {
		if len(input) < len(http2.ClientPreface) {
			return input, nil
		}
		if input, h.input.hasPreface = bytes.CutPrefix(input, []byte(http2.ClientPreface)); !h.input.hasPreface {
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	previousSendWindow, previousStreamWindow := h.sendWindow, h.initialStreamWindow
	for {
		unitBytes, err := measureUnit(input)
		if err != nil {
			return nil, err
		}
		if unitBytes == 0 {
			break
		}
		frame, err := parser.parse(input[:unitBytes], h.input.headerDecoder)
		if err == nil {
			err = h.handleFrame(frame)
		} else if streamErr, isStreamErr := errors.AsType[http2.StreamError](err); isStreamErr && streamErr.Cause != nil {
			// Only an invalid header field has a cause. Its block has been decoded, so the other streams can continue.
			err, h.lastStreamID = nil, max(h.lastStreamID, streamErr.StreamID)
			h.resetStream(streamErr.StreamID, streamErr.Code)
			h.countInput(maxHeaderListBytes)
		}
		if err != nil {
			return nil, err
		}
		input = input[unitBytes:]
	}
	if previousSendWindow <= 0 && h.sendWindow > 0 || h.initialStreamWindow > previousStreamWindow {
		h.notifyStreams()
	}
	return input, nil
}

// handleFrame ignores valid priorities and unknown types.
func (h *http2Connection) handleFrame(frame http2.Frame) error {
	streamID := frame.Header().StreamID
	stream := h.streams[streamID]
	switch frame.(type) {
	case *http2.DataFrame, *http2.WindowUpdateFrame, *http2.RSTStreamFrame:
		if h.isStreamIdle(streamID) {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return h.handleHeaders(frame, stream)
	case *http2.DataFrame:
		h.handleData(frame, stream)
	case *http2.WindowUpdateFrame:
		return h.handleWindowUpdate(frame, stream)
	case *http2.SettingsFrame:
		return h.handleSettings(frame)
	case *http2.RSTStreamFrame:
		if stream != nil {
			stream.close()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			h.writeFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == streamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

// isStreamIdle reports whether no HEADERS frame has opened streamID. The replica opens no stream, and 0 is the connection.
func (h *http2Connection) isStreamIdle(streamID uint32) bool {
	return streamID > h.lastStreamID || streamID != 0 && streamID%2 == 0
}

func (h *http2Connection) handleHeaders(frame *http2.MetaHeadersFrame, stream *http2Stream) error {
	for _, field := range frame.Fields {
		h.countInput(int(field.Size()))
	}
	switch streamID := frame.StreamID; {
	case streamID%2 == 0, frame.Priority.StreamDep == streamID:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case stream != nil && frame.StreamEnded():
		stream.receiveData(nil, true) // No proxy has checked the trailers, so they are dropped.
	case stream != nil:
		h.resetStream(streamID, http2.ErrCodeProtocol)
	case streamID > h.lastStreamID:
		if h.lastStreamID = streamID; h.isGoingAway {
			h.maxResetStreamID = streamID
		} else {
			h.openStream(frame)
		}
	case streamID > h.maxResetStreamID:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (h *http2Connection) handleData(frame *http2.DataFrame, stream *http2Stream) {
	if h.receivedBytes += frame.Length; h.receivedBytes >= connectionWindowBytes/4 {
		h.writeIntegerFrame(http2.FrameWindowUpdate, 0, h.receivedBytes)
		h.receivedBytes = 0
	}
	if stream != nil {
		paddingBytes := int(frame.Length) - len(frame.Data())
		stream.renewReceiveWindow(paddingBytes)
		stream.receiveData(frame.Data(), frame.StreamEnded())
	} else if frame.StreamID > h.maxResetStreamID {
		h.resetStream(frame.StreamID, http2.ErrCodeStreamClosed)
	}
}

func (h *http2Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame, stream *http2Stream) error {
	if frame.StreamID == 0 {
		if h.sendWindow += int64(frame.Increment); h.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream != nil {
		if stream.sendWindowOffset += int64(frame.Increment); stream.getSendWindow() > math.MaxInt32 {
			h.resetStream(stream.id, http2.ErrCodeFlowControl)
		}
		stream.notify()
	}
	return nil
}

// handleSettings needs only the window: responses use the least frame size and no header table.
func (h *http2Connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			h.initialStreamWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err == nil {
		h.writeFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	}
	return err
}
