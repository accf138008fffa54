package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func measureLiveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkConnectionMemory reports the heap and the stacks of a TLS connection that has received a feed, and then has
// waitCount parked waits. config.ConnectionBytes and the shares of HTTP/2 streams rest on it.
func BenchmarkConnectionMemory(b *testing.B) {
	const connectionCount = 1000
	for _, load := range []struct {
		usesHTTP2 bool
		waitCount int
	}{{false, 0}, {false, 1}, {true, 0}, {true, 1}, {true, 2}} {
		b.Run(fmt.Sprintf("http2=%t/waits=%d", load.usesHTTP2, load.waitCount), func(b *testing.B) {
			settings, tlsConfig := newTLSSettings(b)
			settings.MaxConnections = 100 * connectionCount
			address, dataSchema := startReplica(b, settings)
			feed := newFeedRequest(b, dataSchema)
			wait := newLongWait(b, address, tlsConfig, feed)
			openConnection := func() *tls.Conn {
				if load.usesHTTP2 {
					c := connectFrameClient(b, address, tlsConfig)
					c.sendRequest(1, api.QueryPath, feed.Append(nil))
					c.requireOutcome(1, "200")
					for index := range uint32(load.waitCount) {
						c.sendRequest(3+2*index, api.WaitPath, wait)
					}
					return c.connection
				}
				connection, err := tls.Dial("tcp", address, tlsConfig)
				requireNoError(b, err)
				fmt.Fprint(connection, encodeQuery(feed, ""))
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				requireNoError(b, err)
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
				if requireNoError(b, err); load.waitCount > 0 {
					fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.WaitPath, len(wait), wait)
				}
				return connection
			}
			for b.Loop() {
				startBytes := measureLiveBytes()
				// Only a duplicate of each descriptor remains of the clients, so their memory is not counted.
				var files [connectionCount]*os.File
				for index := range files {
					socket := openConnection().NetConn().(*net.TCPConn)
					var err error
					files[index], err = socket.File()
					requireNoError(b, err)
					socket.Close()
				}
				time.Sleep(time.Second) // The last waits are parked by then.
				b.ReportMetric((measureLiveBytes()-startBytes)/connectionCount, "bytes/connection")
				for _, file := range files {
					file.Close()
				}
			}
		})
	}
}
