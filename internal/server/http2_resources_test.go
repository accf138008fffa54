package server

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
)

// waitForGauges returns once the replica's metrics have each of lines.
func (f *frameFixture) waitForGauges(t *testing.T, lines ...string) {
	t.Helper()
	const adminPortOffset = 2
	clientAddress := netip.MustParseAddrPort(f.address)
	for deadline := time.Now().Add(readTimeout); ; time.Sleep(10 * time.Millisecond) {
		response, err := http.Get(fmt.Sprintf("http://%s/metrics", netip.AddrPortFrom(clientAddress.Addr(), clientAddress.Port()+adminPortOffset)))
		requireNoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		response.Body.Close()
		requireNoError(t, err)
		missing := slices.IndexFunc(lines, func(line string) bool { return !bytes.Contains(metrics, []byte("\nproofjoin_"+line+"\n")) })
		if missing < 0 {
			return
		} else if time.Now().After(deadline) {
			name, _, _ := strings.Cut(lines[missing], " ")
			t.Fatalf("the metrics have %q, expected %q", regexp.MustCompile(`(?m)^proofjoin_`+name+` .*`).Find(metrics), lines[missing])
		}
	}
}

// windowedStream is what a client of testRandomWindows knows of a stream.
type windowedStream struct {
	window int
	body   []byte
}

// Each connection grants small random windows only when one is used up, so a lost wake-up stalls it. Some end abruptly.
func (f *frameFixture) testRandomWindows(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			initialWindow, connectionWindow := random.IntN(1<<random.IntN(18)), initialWindowBytes
			c := f.connect(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(initialWindow)})
			streams := map[uint32]*windowedStream{}
			grantIfUsed := func(streamID uint32, window *int) {
				if *window < 0 {
					t.Fatalf("the window of stream %d is %d, expected at least 0", streamID, *window)
				} else if *window == 0 {
					*window = 1 + random.IntN(1<<random.IntN(18))
					requireNoError(t, c.WriteWindowUpdate(streamID, uint32(*window)))
				}
			}
			for index := range uint32(30) {
				streams[1+2*index] = &windowedStream{window: initialWindow}
				c.sendRequest(1+2*index, api.QueryPath, f.feed)
				grantIfUsed(1+2*index, &streams[1+2*index].window)
			}
			for len(streams) > int(seed%3)*10 {
				frame := c.readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FrameData }).(*http2.DataFrame)
				connectionWindow -= len(frame.Data())
				grantIfUsed(0, &connectionWindow)
				stream := streams[frame.StreamID]
				if stream == nil {
					continue
				}
				stream.body, stream.window = append(stream.body, frame.Data()...), stream.window-len(frame.Data())
				if grantIfUsed(frame.StreamID, &stream.window); frame.StreamEnded() {
					if delete(streams, frame.StreamID); !bytes.Equal(stream.body, errQueueTimeout.Append(nil)) {
						f.requireProof(t, stream.body)
					}
				} else if random.IntN(40) == 0 {
					delete(streams, frame.StreamID)
					requireNoError(t, c.WriteRSTStream(frame.StreamID, http2.ErrCodeCancel))
				}
			}
		})
	}
}

// Together the uploads exceed the window of the connection several times, and each exceeds that of its stream.
func (f *frameFixture) testConcurrentUploads(t *testing.T) {
	c := connectHTTP2(t, f.address, f.tlsConfig, nil)
	var uploads sync.WaitGroup
	for index := range 8 {
		var body io.Reader = bytes.NewReader(append([]byte{api.Version}, make([]byte, 2*streamWindowBytes+index)...))
		if index%2 == 1 {
			body = io.MultiReader(body) // Its length is not declared.
		}
		uploads.Go(func() { c.fetch(http.StatusBadRequest, http.MethodPost, api.NoncePath, body) })
	}
	uploads.Wait()
}

// A proxy multiplexes many clients, so the header of one must not end the requests of the others.
func (f *frameFixture) testOversizedHeader(t *testing.T) {
	c := connectHTTP2(t, f.address, f.tlsConfig, nil)
	c.fetch(http.StatusOK, http.MethodPost, api.QueryPath, bytes.NewReader(f.feed))
	if response, err := c.send(t.Context(), http.MethodPost, api.QueryPath, bytes.NewReader(f.feed), "Cookie", strings.Repeat("~", maxFrameBytes)); err == nil {
		response.Body.Close()
		t.Errorf("the request has status %d, expected the client to refuse it", response.StatusCode)
	}
	c.fetch(http.StatusOK, http.MethodPost, api.QueryPath, bytes.NewReader(f.feed))
}

// Each frame of 17 bytes decodes to 32 KB of header fields. The other client's request follows the first of them, and must
// not wait for the last.
func (f *frameFixture) testHeaderAmplification(t *testing.T) {
	const firstDynamicIndex, indexedField = 62, 0x80
	amplifier, other := f.connect(t), f.connect(t)
	other.ping()
	amplifier.sendHeader(1, api.QueryPath, -1, "name", strings.Repeat("a", 4000))
	amplifier.requireOutcome(1, "PROTOCOL_ERROR")
	// The frames belong to a stream that the replica has reset, so only the pings have answers.
	ping := appendFrame(nil, http2.FramePing, 0, 0, make([]byte, 8))
	headers := appendFrame(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, bytes.Repeat([]byte{indexedField | firstDynamicIndex}, 8))
	// One write lets the replica find all records at once.
	input := slices.Concat(ping, bytes.Repeat(headers, 15*maxFrameBytes/len(headers)), ping)
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { _, _ = amplifier.connection.Write(input) }) // An error fails the reads too.
	isPing := func(frame http2.Frame) bool { return frame.Header().Type == http2.FramePing }
	amplifier.readUntil(isPing)
	other.ping()
	requireNoError(t, amplifier.connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if frame, err := amplifier.ReadFrame(); err == nil {
		t.Errorf("the frame %v preceded the answers to the other client", frame)
	}
}

// A client cancels its watch whenever it leaves a screen.
func (f *frameFixture) testCanceledWaits(t *testing.T) {
	c := f.connect(t)
	var feed api.QueryRequest
	requireNoError(t, feed.Decode(f.feed))
	wait := newLongWait(t, f.address, f.tlsConfig, &feed)
	c.sendRequest(3, api.WaitPath, wait)
	c.sendRequest(5, api.WaitPath, wait)
	f.waitForGauges(t, "waiting_requests 2")
	requireNoError(t, c.WriteRSTStream(3, http2.ErrCodeCancel))
	f.waitForGauges(t, "waiting_requests 1")
	c.connection.Close()
	f.waitForGauges(t, "waiting_requests 0")
}

func TestHTTP2StreamNeverEvictsItsOwnConnection(t *testing.T) {
	f := startFrameFixture(t, 2)
	f.waitForGauges(t, "connections 0")
	uploader, idle := f.connect(t), f.connect(t)
	f.requireFeed(t, uploader, 1)
	f.requireFeed(t, idle, 1)
	time.Sleep(2 * refusalDelay) // Both are now evictable, and the uploader has waited longer.
	uploader.sendRequest(3, api.NoncePath, append([]byte{api.Version}, make([]byte, config.ConnectionBytes-1)...))
	uploader.requireOutcome(3, "400")
}
