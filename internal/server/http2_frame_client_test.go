package server

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// frameClient is an HTTP/2 connection whose frames a test chooses.
type frameClient struct {
	*http2.Framer
	t           testing.TB
	connection  *tls.Conn
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
}

func connectFrameClient(t testing.TB, address string, tlsConfig *tls.Config, settings ...http2.Setting) *frameClient {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	connection, err := tls.Dial("tcp", address, tlsConfig)
	requireNoError(t, err)
	requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	c := &frameClient{Framer: http2.NewFramer(connection, connection), t: t, connection: connection}
	c.encoder, c.ReadMetaHeaders = hpack.NewEncoder(&c.headerBlock), hpack.NewDecoder(4<<10, nil)
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireNoError(t, err)
	requireNoError(t, c.WriteSettings(settings...))
	return c
}

// encodeHeader takes further fields as names and values. The result is valid until the next call.
func (c *frameClient) encodeHeader(path string, contentLength int, fields ...string) []byte {
	c.headerBlock.Reset()
	fields = append([]string{":method", http.MethodPost, ":scheme", "https", ":authority", "test", ":path", path, "content-length", strconv.Itoa(contentLength)}, fields...)
	for index := 0; index < len(fields); index += 2 {
		requireNoError(c.t, c.encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1]}))
	}
	return c.headerBlock.Bytes()
}

func (c *frameClient) sendHeader(streamID uint32, path string, contentLength int, fields ...string) {
	requireNoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.encodeHeader(path, contentLength, fields...), EndHeaders: true}))
}

func (c *frameClient) sendRequest(streamID uint32, path string, body []byte, fields ...string) {
	c.sendHeader(streamID, path, len(body), fields...)
	requireNoError(c.t, c.WriteData(streamID, true, body))
}

// readUntil returns the first frame that matches.
func (c *frameClient) readUntil(matches func(http2.Frame) bool) http2.Frame {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		if requireNoError(c.t, err); matches(frame) {
			return frame
		}
	}
}

// readOutcome returns the status and the body of a stream, or the code of its reset in place of the status.
func (c *frameClient) readOutcome(streamID uint32) (status string, body []byte) {
	c.t.Helper()
	c.readUntil(func(frame http2.Frame) bool {
		if frame.Header().StreamID != streamID {
			return false
		}
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			status = frame.PseudoValue("status")
			return frame.StreamEnded()
		case *http2.DataFrame:
			body = append(body, frame.Data()...)
			return frame.StreamEnded()
		case *http2.RSTStreamFrame:
			status = frame.ErrCode.String()
			return true
		}
		return false
	})
	return status, body
}

func (c *frameClient) requireOutcome(streamID uint32, expectedStatus string) (body []byte) {
	c.t.Helper()
	status, body := c.readOutcome(streamID)
	if status != expectedStatus {
		c.t.Fatalf("stream %d ended with %s and body %.200q, expected %s", streamID, status, body, expectedStatus)
	}
	return body
}

// ping returns once the replica has handled all earlier frames, with the bytes of the DATA frames that preceded its answer.
func (c *frameClient) ping() (dataBytes int) {
	c.t.Helper()
	requireNoError(c.t, c.WritePing(false, [8]byte{}))
	c.readUntil(func(frame http2.Frame) bool {
		if frame.Header().Type == http2.FrameData {
			dataBytes += int(frame.Header().Length)
		}
		return frame.Header().Type == http2.FramePing
	})
	return dataBytes
}

// newLongWait returns the body of a wait for a change of feed, which stays parked for api.MaxWaitTimeout.
func newLongWait(t testing.TB, address string, tlsConfig *tls.Config, feed *api.QueryRequest) []byte {
	c := connectFrameClient(t, address, tlsConfig)
	defer c.connection.Close()
	readStatus := func(streamID uint32) (status api.Status) {
		c.sendRequest(streamID, api.StatusPath, nil)
		requireNoError(t, json.Unmarshal(c.requireOutcome(streamID, "200"), &status))
		return status
	}
	// Blocks record their keys only after a first wait, and a wait ends at any block without them. It cannot name a later
	// height instead, because a replica that is short of CPU time refuses that as lagging.
	c.sendRequest(1, api.WaitPath, (&api.WaitRequest{Root: api.RootSelector{MinHeight: 1}, Timeout: time.Millisecond}).Append(nil))
	c.requireOutcome(1, "200")
	status := readStatus(3)
	for streamID, committedHeight := uint32(5), status.CommittedHeight; status.CertifiedHeight < committedHeight; streamID += 2 {
		time.Sleep(10 * time.Millisecond)
		status = readStatus(streamID)
	}
	root := api.RootSelector{MinHeight: status.CertifiedHeight}
	return (&api.WaitRequest{Root: root, Timeout: api.MaxWaitTimeout, Template: feed.Template, Arguments: feed.Arguments}).Append(nil)
}
