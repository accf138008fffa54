package operations

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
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
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	largeTransferMemory = 512 << 20
	// A query for largeRowCount blobs has a response of 33 MB.
	largeRowCount, blobBytes = 330, 100_000
	blobSchema               = `{"version":1,"collections":[{"name":"blobs","primary_key":["id"],"write":{"roles":["admin"]},
		"fields":[{"name":"id","type":"int"},{"name":"text","type":"string","max_bytes":100000}]}]}`
)

// largeTransferFixture is one replica that holds blobs. Its session makes one attempt for each call.
type largeTransferFixture struct {
	*fixture
	address string
}

func startLargeTransferFixture(t *testing.T, blobCount int) *largeTransferFixture {
	return startLargeTransferFixtureWithTLS(t, blobCount, "", nil)
}

// startLargeTransferFixtureWithTLS takes the results of clustertest.CreateTLSFile, or their zero values.
func startLargeTransferFixtureWithTLS(t *testing.T, blobCount int, tlsPath string, tlsConfig *tls.Config) *largeTransferFixture {
	generateBlobs := func(dataSchema *schema.Schema, _ ed25519.PrivateKey) ([]bulkload.Shard, error) {
		return []bulkload.Shard{func(yield func(schema.Document, error) bool) {
			for id := range blobCount {
				if !yield(dataSchema.Encode(schema.Record{Collection: "blobs", Fields: newBlob(id, blobBytes)})) {
					return
				}
			}
		}}, nil
	}
	running := clustertest.Start(t, cluster.InitOptions{
		Replicas: 1, SchemaJSON: []byte(blobSchema), Genesis: generateBlobs,
		Settings: config.Settings{Memory: largeTransferMemory, TLSCertificateFile: tlsPath, TLSKeyFile: tlsPath},
	})
	monitorMemory(t, running.Replicas[0])
	return &largeTransferFixture{newFixture(t, running, proofjoin.Options{MaxAttempts: 1, TLSConfig: tlsConfig}), loadConfig(t, running.Replicas[0]).ClientListen}
}

// monitorMemory fails the test if the replica exceeds its memory setting before the test ends.
func monitorMemory(t *testing.T, replica *cluster.Process) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		var peakBytes uint64
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			status, _ := replica.FetchStatus(t.Context()) // A failure shows in the other calls.
			peakBytes = max(peakBytes, status.ResidentBytes)
		}
		t.Logf("the replica had up to %d MiB resident", peakBytes>>20)
		if peakBytes == 0 || peakBytes > largeTransferMemory {
			t.Errorf("the replica had up to %d resident bytes, expected 1 to its memory setting of %d", peakBytes, largeTransferMemory)
		}
	})
}

func newBlob(id, textBytes int) proofjoin.Fields {
	return proofjoin.Fields{"id": id, "text": fmt.Sprintf("%08d", id) + strings.Repeat("x", textBytes-8)}
}

// writeBlobs writes ids that no query reaches.
func (f *largeTransferFixture) writeBlobs(count, textBytes int) error {
	const firstID = 1 << 20
	var operations []proofjoin.Operation
	for id := firstID; id < firstID+count; id++ {
		operations = append(operations, proofjoin.Put("blobs", newBlob(id, textBytes)))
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

// requireSmallerCalls makes reads and writes of up to 1 MB.
func (f *largeTransferFixture) requireSmallerCalls() {
	f.t.Helper()
	for range 3 {
		for name, call := range map[string]func() error{
			"write of 100 bytes": func() error { return f.writeBlobs(1, 100) },
			"write of 500 KB":    func() error { return f.writeBlobs(5, blobBytes) },
			"read of 100 KB":     func() error { return f.readBlobs(1) },
			"read of 1 MB":       func() error { return f.readBlobs(10) },
		} {
			if err := call(); err != nil {
				f.t.Fatalf("%s: %v", name, err)
			}
		}
	}
}

// startClients calls use with a new connection from each of count goroutines, again whenever it
// returns, until the test ends.
func (f *largeTransferFixture) startClients(count int, use func(net.Conn)) {
	ctx := f.t.Context()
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
	f.t.Cleanup(group.Wait)
}

func (f *largeTransferFixture) encodeQueryBody(firstID, rowCount int) []byte {
	arguments, err := query.Arguments{Limit: rowCount}.Append(nil)
	requireNoError(f.t, err)
	template := fmt.Appendf(nil, `{"collection":"blobs","where":[{"field":"id","op":"ge","value":%d}]}`, firstID)
	return (&api.QueryRequest{Template: template, Arguments: arguments}).Append(nil)
}

func (f *largeTransferFixture) encodeQuery(firstID, rowCount int) []byte {
	body := f.encodeQueryBody(firstID, rowCount)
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
	t.Run("from memory", func(t *testing.T) { testLargeQueries(t, largeRowCount, 128) })
	t.Run("from disk", func(t *testing.T) { testLargeQueries(t, 12*largeRowCount, 24) })
}

func testLargeQueries(t *testing.T, blobCount, connectionCount int) {
	f := startLargeTransferFixture(t, blobCount)
	var requests [][]byte
	for firstID := 0; firstID < blobCount; firstID += largeRowCount {
		requests = append(requests, f.encodeQuery(firstID, largeRowCount))
	}
	var requestCount, answerCount atomic.Int64
	f.startClients(connectionCount, func(connection net.Conn) {
		_, _ = connection.Write(requests[requestCount.Add(1)%int64(len(requests))]) // An error ends the read below.
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			return
		}
		defer response.Body.Close()
		if length, err := io.Copy(io.Discard, response.Body); err == nil && length > largeRowCount*blobBytes {
			answerCount.Add(1)
		}
	})
	f.waitForCount("large queries are answered", &answerCount, 3)
	f.requireSmallerCalls()
}

func TestSlowDownloadsDoNotFailSmallerCalls(t *testing.T) {
	f := startLargeTransferFixture(t, largeRowCount)
	// Responses of 33 MB and of 5 MB can together fill the memory of the transfers.
	var receivedBytes atomic.Int64
	for rowCount, connectionCount := range map[int]int{largeRowCount: 5, 50: 20} {
		request := f.encodeQuery(0, rowCount)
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
	f := startLargeTransferFixture(t, largeRowCount)
	// Each connection asks for more responses of 400 KB than the kernel buffers.
	const connectionCount = 200
	requests := []byte(strings.Repeat(string(f.encodeQuery(0, 4)), 20))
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
	f := startLargeTransferFixture(t, largeRowCount)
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
