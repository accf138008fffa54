package operations

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"
	frames "golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

type protocol string

const (
	plainHTTP1 protocol = "HTTP1"
	tlsHTTP1   protocol = "HTTP1+TLS"
	http2      protocol = "HTTP2"
	// framedHTTP2 has a client that costs as little as that of HTTP/1.1, and sends no frame that it can omit.
	framedHTTP2 protocol = "HTTP2-framed"
)

// oneCoreFixture is a fixture whose replica 0, at address, has one processor.
type oneCoreFixture struct {
	*fixture
	protocol  protocol
	address   string
	tlsConfig *tls.Config
}

// sendFunc posts body on one connection, and discards the body of the response.
type sendFunc func(path string, body []byte) (statusCode int, err error)

// openConnection returns a connection to replica 0 that closes when ctx ends.
func (f *oneCoreFixture) openConnection(ctx context.Context) sendFunc {
	if f.protocol == http2 {
		return f.openHTTP2Connection(ctx)
	}
	if f.protocol == framedHTTP2 {
		return f.openFramedConnection(ctx)
	}
	connection, err := net.Dial("tcp", f.address)
	requireNoError(f.t, err)
	if f.protocol == tlsHTTP1 {
		connection = tls.Client(connection, &tls.Config{RootCAs: f.tlsConfig.RootCAs, ServerName: "127.0.0.1"})
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	reader := bufio.NewReaderSize(connection, 512)
	var header fasthttp.ResponseHeader
	return func(path string, body []byte) (int, error) {
		if _, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body); err != nil {
			return 0, err
		}
		if err := header.Read(reader); err != nil {
			return 0, err
		}
		_, err := io.CopyN(io.Discard, reader, int64(header.ContentLength()))
		return header.StatusCode(), err
	}
}

func (f *oneCoreFixture) openHTTP2Connection(ctx context.Context) sendFunc {
	transport := &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	connection, err := transport.NewClientConn(ctx, "https", f.address)
	requireNoError(f.t, err)
	context.AfterFunc(ctx, func() { connection.Close() })
	return func(path string, body []byte) (int, error) {
		request, err := http.NewRequest(http.MethodPost, "https://"+f.address+path, bytes.NewReader(body))
		if err != nil {
			return 0, err
		}
		response, err := connection.RoundTrip(request)
		if err != nil {
			return 0, err
		}
		_, err = io.Copy(io.Discard, response.Body)
		return response.StatusCode, errors.Join(err, response.Body.Close())
	}
}

func (f *oneCoreFixture) openFramedConnection(ctx context.Context) sendFunc {
	const windowBytes = 1 << 30 // No connection of a benchmark receives more.
	connection, err := tls.Dial("tcp", f.address, &tls.Config{RootCAs: f.tlsConfig.RootCAs, NextProtos: []string{frames.NextProtoTLS}})
	requireNoError(f.t, err)
	context.AfterFunc(ctx, func() { connection.Close() })
	output, headerBlock := bytes.NewBufferString(frames.ClientPreface), new(bytes.Buffer)
	framer, encoder, streamID := frames.NewFramer(output, connection), hpack.NewEncoder(headerBlock), uint32(1)
	framer.ReadMetaHeaders = hpack.NewDecoder(4<<10, nil)
	requireNoError(f.t, errors.Join(framer.WriteSettings(frames.Setting{ID: frames.SettingInitialWindowSize, Val: windowBytes}), framer.WriteWindowUpdate(0, windowBytes)))
	return func(path string, body []byte) (statusCode int, err error) {
		streamID += 2
		headerBlock.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":path", path}, {"content-length", strconv.Itoa(len(body))}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // Writing to memory cannot fail.
		}
		_ = framer.WriteHeaders(frames.HeadersFrameParam{StreamID: streamID, BlockFragment: headerBlock.Bytes(), EndHeaders: true})
		_ = framer.WriteData(streamID, true, body)
		_, err = output.WriteTo(connection)
		for err == nil {
			var frame frames.Frame
			switch frame, err = framer.ReadFrame(); frame := frame.(type) {
			case *frames.MetaHeadersFrame:
				statusCode, err = strconv.Atoi(frame.PseudoValue("status"))
			case *frames.RSTStreamFrame:
				err = fmt.Errorf("the stream was reset with %s", frame.ErrCode)
			case *frames.DataFrame:
				if frame.StreamEnded() {
					return statusCode, nil
				}
			}
		}
		return 0, err
	}
}

func TestStoppingReplicaFinishesItsHTTP2Streams(t *testing.T) {
	t.Parallel()
	path, tlsConfig := clustertest.CreateTLSFile(t)
	running := clustertest.Start(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TLSCertificateFile: path, TLSKeyFile: path}})
	f := &oneCoreFixture{newFixture(t, running, proofjoin.Options{TLSConfig: tlsConfig}), http2, loadConfig(t, running.Replicas[0]).ClientListen, tlsConfig}
	f.openConnection(t.Context()) // It stays idle.
	send := f.openConnection(t.Context())
	// The wait for an unsent write lasts api.WriteWaitSeconds.
	key := f.signDeletion("unsent").GetResultKey()
	var stream sync.WaitGroup
	defer stream.Wait()
	stream.Go(func() {
		if statusCode, err := send(api.ResultsPath, (&api.ResultsRequest{Keys: [][]byte{key[:]}, Waits: true}).Append(nil)); statusCode != http.StatusOK || err != nil {
			t.Errorf("the open stream has status %d and error %v", statusCode, err)
		}
	})
	adminURL, err := f.Replicas[0].AdminURL()
	requireNoError(t, err)
	clustertest.WaitUntil(t, "two connections and one stream are open", func() error {
		if metrics := sendRequest(t, http.MethodGet, adminURL+"/metrics", nil).body; !bytes.Contains(metrics, []byte("\nproofjoin_connections 2\n")) {
			return errors.New("proofjoin_connections is not 2")
		}
		return nil
	})
	requireNoError(t, f.Replicas[0].Stop())
	if log := f.Replicas[0].ReadLogTail(); strings.Contains(log, "still open") {
		t.Errorf("the log is %s", log)
	}
}

// measureWrites returns replica 0's CPU time for each write of 200 clients, which send one at a time.
func (f *oneCoreFixture) measureWrites(usesSubmit bool) time.Duration {
	const clientCount, writeCount = 200, 6000
	var requests [writeCount][2][]byte
	for index := range requests {
		signed := f.signDeletion(fmt.Sprint("absent", index))
		key := signed.GetResultKey()
		requests[index] = [2][]byte{(&api.WriteRequest{Writes: [][]byte{signed.Bytes}}).Append(nil), (&api.ResultsRequest{Keys: [][]byte{key[:]}, Waits: true}).Append(nil)}
	}
	paths := []string{api.WritePath}
	if usesSubmit {
		paths = []string{api.SubmitPath, api.ResultsPath}
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var senders [clientCount]sendFunc
	for index := range senders {
		senders[index] = f.openConnection(ctx)
		_, err := senders[index](api.EpochsPath, new(api.EpochsRequest).Append(nil)) // It completes the handshake.
		requireNoError(f.t, err)
	}
	first, err := f.Replicas[0].FetchStatus(ctx)
	requireNoError(f.t, err)
	var startedCount atomic.Int64
	var clients sync.WaitGroup
	for _, send := range senders {
		clients.Go(func() {
			for number := startedCount.Add(1); number <= writeCount; number = startedCount.Add(1) {
				for step, path := range paths {
					if statusCode, err := send(path, requests[number-1][step]); statusCode != http.StatusOK {
						f.t.Errorf("%s has status %d and error %v", path, statusCode, err)
					}
				}
			}
		})
	}
	clients.Wait()
	last, err := f.Replicas[0].FetchStatus(ctx)
	requireNoError(f.t, err)
	return time.Duration((last.CPUSeconds - first.CPUSeconds) / writeCount * float64(time.Second))
}

// BenchmarkProtocols reports the whole CPU time of a one-core replica for each request, its share of the blocks included.
func BenchmarkProtocols(b *testing.B) {
	for _, used := range []protocol{plainHTTP1, tlsHTTP1, http2, framedHTTP2} {
		b.Run(string(used), func(b *testing.B) {
			f := startOneCoreFixture(b, 0.05, used)
			for b.Loop() {
				b.ReportMetric(1e6/f.measureFlood(16, 0).answersPerCPUSecond, "feed-µs")
				b.ReportMetric(float64(f.measureWrites(false).Microseconds()), "write-µs")
				b.ReportMetric(float64(f.measureWrites(true).Microseconds()), "submit-µs")
			}
		})
	}
}
