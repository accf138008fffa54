package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

var largeWindow = http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}

// frameFixture is a replica with TLS, the body of a request for a feed, and the proof that answers it.
type frameFixture struct {
	address     string
	tlsConfig   *tls.Config
	feed, proof []byte
	longWait    []byte
}

func startFrameFixture(t *testing.T, maxConnections int) *frameFixture {
	settings, tlsConfig := newTLSSettings(t)
	settings.MaxConnections = maxConnections
	address, dataSchema := startReplica(t, settings)
	feed := newFeedRequest(t, dataSchema)
	first := connect(t, address, tlsConfig)
	defer first.Close()
	first.send(encodeQuery(feed, ""))
	return &frameFixture{address, tlsConfig, feed.Append(nil), first.requireProof(), newLongWait(t, address, tlsConfig, feed)}
}

func (f *frameFixture) connect(t *testing.T, settings ...http2.Setting) *frameClient {
	c := connectFrameClient(t, f.address, f.tlsConfig, settings...)
	t.Cleanup(func() { c.connection.Close() })
	return c
}

func (f *frameFixture) requireProof(t *testing.T, body []byte) {
	t.Helper()
	if response := new(api.ProofResponse); response.Decode(body) != nil || !bytes.Equal(response.Proof, f.proof) {
		t.Fatalf("the response of %d bytes differs from that of HTTP/1.1", len(body))
	}
}

func (f *frameFixture) requireFeed(t *testing.T, c *frameClient, streamID uint32) {
	t.Helper()
	c.sendRequest(streamID, api.QueryPath, f.feed)
	f.requireProof(t, c.requireOutcome(streamID, "200"))
}

// The cases share one replica, because its start takes longer than they do.
func TestHTTP2Frames(t *testing.T) {
	f := startFrameFixture(t, 0)
	overdue := f.connect(t)
	overdue.sendHeader(1, api.QueryPath, len(f.feed))
	t.Run("canceled waits", f.testCanceledWaits)
	t.Run("any division of the input", f.testAnyDivisionOfTheInput)
	t.Run("send windows", f.testSendWindows)
	t.Run("blocked socket", f.testBlockedSocket)
	t.Run("stream errors", f.testStreamErrors)
	t.Run("connection errors", f.testConnectionErrors)
	t.Run("header of a closed stream", f.testHeaderOfAClosedStream)
	t.Run("stream limit", f.testStreamLimit)
	t.Run("unread pings", f.testUnreadPings)
	t.Run("random frames", f.testRandomFrames)
	t.Run("random windows", f.testRandomWindows)
	t.Run("concurrent uploads", f.testConcurrentUploads)
	t.Run("oversized header", f.testOversizedHeader)
	t.Run("header amplification", f.testHeaderAmplification)
	overdue.requireOutcome(1, "503") // Its body does not arrive within readTimeout.
	overdue.connection.Close()
	f.waitForGauges(t, "connections 0", "transfer_bytes 0", "queued_reads 0")
}

func (f *frameFixture) testAnyDivisionOfTheInput(t *testing.T) {
	c := f.connect(t)
	requireNoError(t, c.WriteWindowUpdate(0, 1<<30))
	for index, recordBytes := range []int{1, 7, 100, maxFrameBytes} {
		var input bytes.Buffer
		framer, streamID := http2.NewFramer(&input, nil), uint32(1+2*index)
		header := c.encodeHeader(api.QueryPath, len(f.feed))
		requireNoError(t, errors.Join(
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: header[:2], PadLength: 3, Priority: http2.PriorityParam{Weight: 1}}),
			framer.WriteContinuation(streamID, false, nil), framer.WriteContinuation(streamID, true, header[2:]),
			framer.WriteRawFrame(0xfa, 0, 0, make([]byte, maxFrameBytes)),
			framer.WriteDataPadded(streamID, false, f.feed[:5], make([]byte, 9)), framer.WriteData(streamID, false, f.feed[5:]),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte{0, 1, 'a', 1, 'b'}, EndHeaders: true, EndStream: true}),
		))
		for record := range slices.Chunk(input.Bytes(), recordBytes) {
			_, err := c.connection.Write(record)
			requireNoError(t, err)
		}
		f.requireProof(t, c.requireOutcome(streamID, "200"))
	}
}

// requireData fails unless DATA frames of exactly expectedBytes arrive.
func (c *frameClient) requireData(expectedBytes int) {
	c.t.Helper()
	dataBytes := 0
	for dataBytes < expectedBytes {
		dataBytes += int(c.readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FrameData }).Header().Length)
	}
	if dataBytes += c.ping(); dataBytes != expectedBytes {
		c.t.Fatalf("%d bytes of data arrived, expected %d", dataBytes, expectedBytes)
	}
}

func (f *frameFixture) testSendWindows(t *testing.T) {
	c := f.connect(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
	c.sendRequest(1, api.QueryPath, f.feed)
	c.requireData(100)
	requireNoError(t, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})) // The window is now -100.
	requireNoError(t, c.WriteWindowUpdate(1, 130))
	c.requireData(30)
	requireNoError(t, c.WriteSettings(largeWindow))
	for index := range uint32(initialWindowBytes/len(f.proof) + 1) {
		c.sendRequest(3+2*index, api.QueryPath, f.feed)
	}
	c.requireData(initialWindowBytes - 130)
	requireNoError(t, c.WriteWindowUpdate(0, 7))
	c.requireData(7)
}

// The responses exceed the kernel's buffers, and the resets arrive while the socket is blocked.
func (f *frameFixture) testBlockedSocket(t *testing.T) {
	const streamCount = 200
	c := f.connect(t, largeWindow)
	requireNoError(t, c.WriteWindowUpdate(0, 1<<30))
	for index := range uint32(streamCount) {
		c.sendRequest(1+2*index, api.QueryPath, f.feed)
	}
	f.requireFeed(t, f.connect(t), 1)
	for index := range uint32(streamCount / 2) {
		requireNoError(t, c.WriteRSTStream(3+4*index, http2.ErrCodeCancel))
	}
	bodies := map[uint32][]byte{}
	for range streamCount / 2 {
		last := c.readUntil(func(frame http2.Frame) bool {
			data, isData := frame.(*http2.DataFrame)
			if isData {
				bodies[data.StreamID] = append(bodies[data.StreamID], data.Data()...)
			}
			return isData && data.StreamEnded() && data.StreamID%4 == 1
		})
		f.requireProof(t, bodies[last.Header().StreamID])
	}
	f.requireFeed(t, c, 1+2*streamCount)
}

func (f *frameFixture) testStreamErrors(t *testing.T) {
	const indexedGet, indexedRootPath = 0x82, 0x84 // These are fields of HPACK's static table.
	for name, test := range map[string]struct {
		send           func(c *frameClient) error
		expectedStatus string
	}{
		"long body":  {func(c *frameClient) error { c.sendHeader(1, api.QueryPath, 1); return c.WriteData(1, false, f.feed) }, "PROTOCOL_ERROR"},
		"short body": {func(c *frameClient) error { c.sendHeader(1, api.QueryPath, 2); return c.WriteData(1, true, []byte{1}) }, "PROTOCOL_ERROR"},
		"data after the end": {func(c *frameClient) error {
			c.sendRequest(1, api.WaitPath, f.longWait)
			return c.WriteData(1, true, nil)
		}, "STREAM_CLOSED"},
		"window overflow": {func(c *frameClient) error {
			c.sendHeader(1, api.QueryPath, 1)
			return c.WriteWindowUpdate(1, math.MaxInt32)
		}, "FLOW_CONTROL_ERROR"},
		"negative length": {func(c *frameClient) error { c.sendHeader(1, api.QueryPath, -1); return nil }, "PROTOCOL_ERROR"},
		"invalid field":   {func(c *frameClient) error { c.sendRequest(1, api.QueryPath, f.feed, "name", "a\r\nb"); return nil }, "PROTOCOL_ERROR"},
		"field of a connection": {func(c *frameClient) error {
			c.sendRequest(1, api.QueryPath, f.feed, "transfer-encoding", "chunked")
			return nil
		}, "PROTOCOL_ERROR"},
		"transfer coding": {func(c *frameClient) error { c.sendRequest(1, api.QueryPath, f.feed, "te", "gzip"); return nil }, "PROTOCOL_ERROR"},
		"trailers coding": {func(c *frameClient) error { c.sendRequest(1, api.QueryPath, f.feed, "te", "trailers"); return nil }, "200"},
		"no scheme": {func(c *frameClient) error {
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{indexedGet, indexedRootPath}, EndHeaders: true, EndStream: true})
		}, "PROTOCOL_ERROR"},
		"data after the response": {func(c *frameClient) error {
			c.sendRequest(1, api.QueryPath, f.feed)
			c.requireOutcome(1, "200")
			return c.WriteData(1, true, nil)
		}, "STREAM_CLOSED"},
		"data after the client's reset": {func(c *frameClient) error {
			c.sendHeader(1, api.QueryPath, 1)
			return errors.Join(c.WriteRSTStream(1, http2.ErrCodeCancel), c.WriteData(1, true, []byte{1}))
		}, "STREAM_CLOSED"},
		"trailers after the replica's reset": {func(c *frameClient) error {
			c.sendHeader(1, api.QueryPath, -1)
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0, 1, 'a', 1, 'b'}, EndHeaders: true, EndStream: true})
		}, "PROTOCOL_ERROR"},
		"large header": {func(c *frameClient) error {
			c.sendRequest(1, api.QueryPath, f.feed, "name", strings.Repeat("a", smallBodyBytes))
			return nil
		}, "413"},
		"expectation without a body": {func(c *frameClient) error {
			header := c.encodeHeader(api.QueryPath, 0, "expect", "100-continue")
			return c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header, EndHeaders: true, EndStream: true})
		}, "400"},
		"large body": {func(c *frameClient) error { c.sendHeader(1, api.QueryPath, api.MaxRequestBytes+1); return nil }, "413"},
	} {
		t.Run(name, func(t *testing.T) {
			c := f.connect(t)
			requireNoError(t, c.WriteWindowUpdate(0, 1<<30))
			requireNoError(t, test.send(c))
			c.requireOutcome(1, test.expectedStatus)
			f.requireFeed(t, c, 3)
		})
	}
}

func (f *frameFixture) testConnectionErrors(t *testing.T) {
	for name, test := range map[string]struct {
		frameType    http2.FrameType
		flags        http2.Flags
		streamID     uint32
		payload      []byte
		expectedCode http2.ErrCode
	}{
		"large frame":          {http2.FrameData, 0, 1, make([]byte, maxFrameBytes+1), http2.ErrCodeFrameSize},
		"data without header":  {http2.FrameData, 0, 1, nil, http2.ErrCodeProtocol},
		"even stream":          {http2.FrameHeaders, http2.FlagHeadersEndHeaders, 2, nil, http2.ErrCodeProtocol},
		"idle stream's reset":  {http2.FrameRSTStream, 0, 1, make([]byte, 4), http2.ErrCodeProtocol},
		"idle stream's window": {http2.FrameWindowUpdate, 0, 1, []byte{0, 0, 0, 1}, http2.ErrCodeProtocol},
		"cyclic priority":      {http2.FramePriority, 0, 1, []byte{0, 0, 0, 1, 0}, http2.ErrCodeProtocol},
		"cyclic header":        {http2.FrameHeaders, http2.FlagHeadersEndHeaders | http2.FlagHeadersPriority, 1, []byte{0, 0, 0, 1, 0}, http2.ErrCodeProtocol},
		"unknown table index":  {http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, []byte{0xfe}, http2.ErrCodeCompression},
		"lone continuation":    {http2.FrameContinuation, http2.FlagContinuationEndHeaders, 1, nil, http2.ErrCodeProtocol},
		"window overflow":      {http2.FrameWindowUpdate, 0, 0, []byte{0x7f, 0xff, 0xff, 0xff}, http2.ErrCodeFlowControl},
		"invalid setting":      {http2.FrameSettings, 0, 0, []byte{0, byte(http2.SettingEnablePush), 0, 0, 0, 2}, http2.ErrCodeProtocol},
	} {
		t.Run(name, func(t *testing.T) {
			c := f.connect(t)
			// The replica closes the connection at the header of a large frame, which would fail a longer write.
			frame := appendFrame(nil, test.frameType, test.flags, test.streamID, test.payload)
			_, err := c.connection.Write(frame[:min(len(frame), 100)])
			requireNoError(t, err)
			if code := c.readGoAway().ErrCode; code != test.expectedCode {
				t.Errorf("GOAWAY has the code %s, expected %s", code, test.expectedCode)
			}
			f.requireFeed(t, f.connect(t), 1)
		})
	}
}

func (f *frameFixture) testHeaderOfAClosedStream(t *testing.T) {
	for _, streamID := range []uint32{1, 3} {
		c := f.connect(t)
		f.requireFeed(t, c, 3)
		c.sendHeader(streamID, api.QueryPath, 0)
		if code := c.readGoAway().ErrCode; code != http2.ErrCodeProtocol {
			t.Errorf("after a header of stream %d, GOAWAY has the code %s, expected %s", streamID, code, http2.ErrCodeProtocol)
		}
	}
}

func (c *frameClient) readGoAway() *http2.GoAwayFrame {
	return c.readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FrameGoAway }).(*http2.GoAwayFrame)
}

func (f *frameFixture) testStreamLimit(t *testing.T) {
	c := f.connect(t)
	for index := range uint32(maxStreamCount + 1) {
		c.sendHeader(1+2*index, api.QueryPath, len(f.feed))
	}
	c.requireOutcome(1+2*maxStreamCount, "REFUSED_STREAM")
	requireNoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
	f.requireFeed(t, c, 3+2*maxStreamCount)
}

// The answers would otherwise accumulate until writeTimeout.
func (f *frameFixture) testUnreadPings(t *testing.T) {
	c := f.connect(t)
	requireNoError(t, c.connection.SetDeadline(time.Now().Add(writeTimeout/2)))
	pings := bytes.Repeat(appendFrame(nil, http2.FramePing, 0, 0, make([]byte, 8)), 900)
	var err error
	for err == nil {
		_, err = c.connection.Write(pings)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stayed open")
	}
}

func (f *frameFixture) testRandomFrames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	fields := [][]string{
		nil, {"expect", "100-continue"}, {"transfer-encoding", "chunked"}, {"connection", "close"}, {"content-length", "7"},
		{"trailer", "a,,b"}, {"cookie", "=;"}, {"host", ""}, {"origin", "null"}, {":path", "/"}, {"Name", ""},
	}
	for range 200 {
		c := f.connect(t)
		var input []byte
		for index := range uint32(40) {
			streamID, flags := 1+2*random.Uint32N(index+1), http2.Flags(random.IntN(2))
			switch choice := random.IntN(40); {
			case choice < 14 || index == 0:
				length := []int{0, len(f.feed), len(f.feed), 1 << 20}[random.IntN(4)]
				input = appendFrame(input, http2.FrameHeaders, flags|http2.FlagHeadersEndHeaders, 1+2*index, c.encodeHeader(api.QueryPath, length, fields[random.IntN(len(fields))]...))
				if length == len(f.feed) && random.IntN(2) == 0 {
					input = appendFrame(input, http2.FrameData, http2.FlagDataEndStream, 1+2*index, f.feed)
				}
			case choice < 18:
				input = appendFrame(input, http2.FrameData, flags, 1+2*random.Uint32N(index/4+1), f.feed)
			case choice < 30:
				input = appendFrame(input, http2.FrameRSTStream, 0, streamID, make([]byte, 4))
			case choice < 39:
				input = appendFrame(input, http2.FrameWindowUpdate, 0, streamID*uint32(flags), []byte{0, 1, 0, 0})
			default:
				input = appendFrame(input, http2.FrameType(random.IntN(11)), http2.Flags(random.Uint32()), streamID, f.feed[:random.IntN(12)])
			}
		}
		// The replica may close the connection at any frame, and must close it at the end of the input.
		_, _ = c.connection.Write(input)
		_ = c.connection.NetConn().(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, c.connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the connection stayed open")
		}
	}
	f.requireFeed(t, f.connect(t), 1)
}

// An upgrade from HTTP/1.1 must not reduce the number of clients.
func TestHTTP2ServesMaxConnectionsClients(t *testing.T) {
	const clientCount = 40
	f := startFrameFixture(t, clientCount)
	var clients []*frameClient
	for range clientCount {
		c := f.connect(t)
		requireNoError(t, c.WriteWindowUpdate(0, 1<<30))
		c.sendHeader(1, api.QueryPath, len(f.feed))
		c.ping()
		clients = append(clients, c)
	}
	for _, c := range clients {
		requireNoError(t, c.WriteData(1, true, f.feed))
		f.requireProof(t, c.requireOutcome(1, "200"))
		f.requireFeed(t, c, 3)
	}
}

func TestResetHTTP2StreamsKeepTheirShareUntilTheirRequestsEnd(t *testing.T) {
	const maxConnections = 8
	f := startFrameFixture(t, maxConnections)
	c := f.connect(t)
	// A receipt for an unsent write takes api.WriteWaitSeconds.
	wait := (&api.ResultsRequest{Keys: [][]byte{make([]byte, write.ResultKeyBytes)}, Waits: true}).Append(nil)
	var input []byte
	for index := range uint32(maxConnections) {
		input = appendFrame(input, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1+2*index, c.encodeHeader(api.ResultsPath, len(wait)))
		input = appendFrame(input, http2.FrameData, http2.FlagDataEndStream, 1+2*index, wait)
		input = appendFrame(input, http2.FrameRSTStream, 0, 1+2*index, make([]byte, 4))
	}
	_, err := c.connection.Write(appendFrame(input, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1+2*maxConnections, c.encodeHeader(api.QueryPath, 1)))
	requireNoError(t, err)
	c.requireOutcome(1+2*maxConnections, "ENHANCE_YOUR_CALM")
}
