package operations

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

const (
	largeTransferMemory = 512 << 20
	// A query for all blobs has a response of 33 MB.
	blobCount, blobBytes = 330, 100_000
	blobSchema           = `{"version":1,"collections":[{"name":"blobs","primary_key":["id"],"write":{"roles":["admin"]},
		"fields":[{"name":"id","type":"int"},{"name":"text","type":"string","max_bytes":100000}]}]}`
)

// largeTransferFixture is one replica that holds blobs. Its session makes one attempt for each call.
type largeTransferFixture struct {
	*fixture
	address string
}

func startLargeTransferFixture(t *testing.T) *largeTransferFixture {
	running := clustertest.Start(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(blobSchema), Settings: config.Settings{Memory: largeTransferMemory}})
	loader := &largeTransferFixture{fixture: newFixture(t, running, proofjoin.Options{})}
	var group sync.WaitGroup
	for first := 0; first < blobCount; first += 10 {
		group.Go(func() {
			if err := loader.writeBlobs(first, 10, blobBytes); err != nil {
				t.Errorf("load the blobs: %v", err)
			}
		})
	}
	group.Wait()
	return &largeTransferFixture{newFixture(t, running, proofjoin.Options{MaxAttempts: 1}), loadConfig(t, running.Replicas[0]).ClientListen}
}

func (f *largeTransferFixture) writeBlobs(firstID, count, textBytes int) error {
	var operations []proofjoin.Operation
	for id := firstID; id < firstID+count; id++ {
		text := fmt.Sprintf("%08d", id) + strings.Repeat("x", textBytes-8)
		operations = append(operations, proofjoin.Put("blobs", proofjoin.Fields{"id": id, "text": text}))
	}
	_, err := f.session.Write(f.t.Context(), f.key, operations...)
	return err
}

func (f *largeTransferFixture) readBlobs(count int) error {
	result, err := f.session.Query(f.t.Context(), proofjoin.From("blobs").Limit(count).Build())
	if err != nil {
		return err
	}
	defer result.Release()
	if result.Page().Len() != count {
		return fmt.Errorf("the page has %d rows, expected %d", result.Page().Len(), count)
	}
	return nil
}

// requireSmallerCalls makes reads and writes of up to 1 MB, and checks the replica's memory between them.
func (f *largeTransferFixture) requireSmallerCalls() {
	f.t.Helper()
	for range 3 {
		for name, call := range map[string]func() error{
			"write of 100 bytes": func() error { return f.writeBlobs(blobCount, 1, 100) },
			"write of 500 KB":    func() error { return f.writeBlobs(blobCount, 5, blobBytes) },
			"read of 100 KB":     func() error { return f.readBlobs(1) },
			"read of 1 MB":       func() error { return f.readBlobs(10) },
		} {
			if err := call(); err != nil {
				f.t.Fatalf("%s: %v", name, err)
			}
			status, err := f.Replicas[0].FetchStatus(f.t.Context())
			requireNoError(f.t, err)
			if status.ResidentBytes > largeTransferMemory {
				f.t.Fatalf("the replica has %d resident bytes, expected at most its memory setting of %d", status.ResidentBytes, largeTransferMemory)
			}
		}
	}
}

// startClients calls use with a new connection from each of count goroutines, again whenever it
// returns, until stop is called.
func (f *largeTransferFixture) startClients(count int, use func(net.Conn)) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			for ctx.Err() == nil {
				connection, err := net.Dial("tcp", f.address)
				if err != nil {
					f.t.Errorf("connect: %v", err)
					return
				}
				stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
				use(connection)
				stopClosing()
				connection.Close()
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *largeTransferFixture) encodeQuery(rowCount int) []byte {
	arguments, err := query.Arguments{Limit: rowCount}.Append(nil)
	requireNoError(f.t, err)
	body := (&api.QueryRequest{Template: []byte(`{"collection":"blobs"}`), Arguments: arguments}).Append(nil)
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.QueryPath, len(body), body)
}

func (f *largeTransferFixture) waitForCount(description string, count *atomic.Int64, expected int64) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, description, func() error {
		if actual := count.Load(); actual < expected {
			return fmt.Errorf("the count is %d, expected %d", actual, expected)
		}
		return nil
	})
}

func TestLargeQueriesLeaveMemoryAndProcessorsToSmallerCalls(t *testing.T) {
	f := startLargeTransferFixture(t)
	request := f.encodeQuery(blobCount)
	var answerCount atomic.Int64
	stop := f.startClients(128, func(connection net.Conn) {
		_, _ = connection.Write(request) // An error ends the read below.
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			return
		}
		defer response.Body.Close()
		if length, err := io.Copy(io.Discard, response.Body); err == nil && length > blobCount*blobBytes {
			answerCount.Add(1)
		}
	})
	f.waitForCount("large queries are answered", &answerCount, 3)
	f.requireSmallerCalls()
	stop()
}

func TestSlowDownloadsDoNotFailSmallerCalls(t *testing.T) {
	f := startLargeTransferFixture(t)
	// Responses of 33 MB and of 5 MB can together fill the memory of the transfers.
	var receivedBytes atomic.Int64
	for rowCount, connectionCount := range map[int]int{blobCount: 5, 50: 20} {
		request := f.encodeQuery(rowCount)
		f.startClients(connectionCount, func(connection net.Conn) {
			_, err := connection.Write(request)
			// The rate is 1 MB/s.
			for ; err == nil; time.Sleep(50 * time.Millisecond) {
				var count int64
				count, err = io.CopyN(io.Discard, connection, 50_000)
				receivedBytes.Add(count)
			}
		})
	}
	f.waitForCount("the downloads have started", &receivedBytes, 5_000_000)
	f.requireSmallerCalls()
}

func TestDownloadsThatAreNeverReadDoNotFailOtherCalls(t *testing.T) {
	f := startLargeTransferFixture(t)
	// Each connection asks for more responses of 400 KB than the kernel buffers.
	const connectionCount = 200
	requests := []byte(strings.Repeat(string(f.encodeQuery(4)), 20))
	var sentCount atomic.Int64
	f.startClients(connectionCount, func(connection net.Conn) {
		_, err := connection.Write(requests)
		sentCount.Add(1)
		// Writing fails once either side has closed the connection.
		for ; err == nil; time.Sleep(500 * time.Millisecond) {
			_, err = connection.Write([]byte("\r\n"))
		}
	})
	f.waitForCount("the requests are sent", &sentCount, connectionCount)
	f.requireSmallerCalls()
}

func TestStalledUploadsDoNotFailOtherCalls(t *testing.T) {
	f := startLargeTransferFixture(t)
	incomplete := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.WritePath, api.MaxRequestBytes, make([]byte, api.MaxRequestBytes-1))
	const connectionCount = 24
	var sentCount atomic.Int64
	f.startClients(connectionCount, func(connection net.Conn) {
		if _, err := connection.Write(incomplete); err == nil {
			sentCount.Add(1)
			_, _ = io.Copy(io.Discard, connection) // It ends when the replica closes the connection.
		}
	})
	f.waitForCount("the uploads have stalled", &sentCount, connectionCount)
	f.requireSmallerCalls()
	// A body of the same size gets its turn too.
	requireRefusal(t, f.getEndpoint(0)+api.WritePath, make([]byte, api.MaxRequestBytes), api.UpgradeRequired)
}
