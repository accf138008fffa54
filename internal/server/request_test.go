package server

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httputil"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// startTestPoller returns a poller whose events reach its sockets.
func startTestPoller(t *testing.T) *poller {
	polled, err := newPoller()
	requireNoError(t, err)
	t.Cleanup(polled.close)
	go func() {
		for isOpen := true; isOpen; {
			_, isOpen = polled.appendReady(nil, true)
		}
	}()
	return polled
}

// openTestConnection returns both ends of a connection.
func openTestConnection(t *testing.T, polled *poller) (served *connection, client net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	served, err = newConnection(accepted, polled, nil)
	requireNoError(t, err)
	t.Cleanup(func() { client.Close(); served.close() })
	return served, client
}

// newUploadRequest returns a request whose header has been read, and whose body comes from input.
func newUploadRequest(t *testing.T, c *connection, lengthHeader string, input io.Reader) *request {
	header := bytes.NewBufferString("POST / HTTP/1.1\r\nHost: test\r\n" + lengthHeader + "\r\n\r\n")
	r := &request{connection: c, arrival: time.Now(), reader: bufio.NewReaderSize(io.MultiReader(header, input), smallBodyBytes)}
	requireNoError(t, r.readHeader())
	return r
}

const chunkedHeader = "Transfer-Encoding: chunked"

func encodeChunks(body []byte) []byte {
	var encoded bytes.Buffer
	writer := httputil.NewChunkedWriter(&encoded)
	_, _ = writer.Write(body) // Writing to memory cannot fail.
	writer.Close()
	return append(encoded.Bytes(), "\r\n"...)
}

func TestBodyReservesAtMostTwiceWhatHasArrived(t *testing.T) {
	c, _ := openTestConnection(t, startTestPoller(t))
	body := make([]byte, 900_000)
	for header, input := range map[string][]byte{fmt.Sprint("Content-Length: ", len(body)): body, chunkedHeader: encodeChunks(body)} {
		for _, sentBytes := range []int{0, 100, 20_000, 300_000} {
			transfers := newBudget(4 * api.MaxRequestBytes)
			err := newUploadRequest(t, c, header, bytes.NewReader(input[:sentBytes])).readBody(transfers, &stubAdmission{})
			if usedBytes := transfers.getUsedBytes(); err == nil || usedBytes > 2*int64(sentBytes) {
				t.Errorf("%s: %d bytes reserved %d with error %v, expected at most twice as many and an error", header, sentBytes, usedBytes, err)
			}
		}
	}
}

func TestConcurrentUploadsBeyondTheBudgetAllArrive(t *testing.T) {
	polled, transfers := startTestPoller(t), newBudget(4*api.MaxRequestBytes)
	content := bytes.Repeat([]byte("0123456"), api.MaxRequestBytes/7+1)
	var group sync.WaitGroup
	for _, length := range []int{smallBodyBytes, smallBodyBytes + 1, 2 * transferChunkBytes, api.MaxRequestBytes - 1, api.MaxRequestBytes} {
		body := content[:length]
		for header, input := range map[string][]byte{fmt.Sprint("Content-Length: ", length): body, chunkedHeader: encodeChunks(body)} {
			for range 3 {
				c, _ := openTestConnection(t, polled)
				r := newUploadRequest(t, c, header, bytes.NewReader(input))
				group.Go(func() {
					defer r.releaseBody()
					if err := r.readBody(transfers, &stubAdmission{}); err != nil || !bytes.Equal(r.body, body) {
						t.Errorf("%s: read %d bytes with error %v, expected the %d that were sent", header, len(r.body), err, length)
					}
				})
			}
		}
	}
	if group.Wait(); transfers.usedBytes != 0 || transfers.partialBytes != 0 {
		t.Errorf("%d bytes remain reserved, %d of them partial, expected none", transfers.usedBytes, transfers.partialBytes)
	}
}

func TestUploadThatWaitsForMemoryCanBeReplacedAtTheConnectionLimit(t *testing.T) {
	const address = "192.0.2.1"
	limit, connections := newReachedLimit(t, time.Now(), []openConnection{{address, 0}})
	r, done := newUploadRequest(t, connections[0], "Content-Length: 900000", bytes.NewReader(make([]byte, 900_000))), make(chan error, 1)
	go func() { done <- r.readBody(newBudget(0), &stubAdmission{}) }()
	for !limit.admit(time.Now().Add(refusalDelay), parseClient(address)) {
		select {
		case err := <-done:
			t.Fatalf("the upload ended with %v, expected its replacement before that", err)
		case <-time.After(time.Millisecond):
		}
	}
	if err := <-done; err == nil {
		t.Error("the replaced upload succeeded, expected a refusal")
	}
}

// stubAdmission returns err from each Acquire.
type stubAdmission struct {
	err          error
	releaseCount int
}

func (a *stubAdmission) Acquire() error { return a.err }

func (a *stubAdmission) Release() { a.releaseCount++ }

func TestUploadKeepsItsAdmissionUntilItWaits(t *testing.T) {
	c, _ := openTestConnection(t, startTestPoller(t))
	admission, r := &stubAdmission{}, newUploadRequest(t, c, "Content-Length: 900000", bytes.NewReader(make([]byte, 900_000)))
	if err := r.readBody(newBudget(4*api.MaxRequestBytes), admission); err != nil || admission.releaseCount != 0 {
		t.Errorf("an upload without a wait has error %v after %d releases, expected no error and none", err, admission.releaseCount)
	}
}

func TestLargeBodyIsNeitherKeptNorReservedBeforeItsAdmission(t *testing.T) {
	c, _ := openTestConnection(t, startTestPoller(t))
	body := make([]byte, 900_000)
	for header, input := range map[string][]byte{fmt.Sprint("Content-Length: ", len(body)): body, chunkedHeader: encodeChunks(body)} {
		transfers, r := newBudget(4*api.MaxRequestBytes), newUploadRequest(t, c, header, bytes.NewReader(input))
		err := r.readBody(transfers, &stubAdmission{err: errQueueTimeout})
		if !errors.Is(err, errQueueTimeout) || len(r.body) > smallBodyBytes || transfers.getUsedBytes() > 0 {
			t.Errorf("%s: kept %d bytes and reserved %d with error %v, expected at most %d, none and a timeout", header, len(r.body), transfers.getUsedBytes(), err, smallBodyBytes)
		}
		if keepsConnection := !r.hasUnreadInput && r.awaitStart() != nil; keepsConnection != (header != chunkedHeader) {
			t.Errorf("%s: the connection is ready for another request: %v, expected that after a body of known length", header, keepsConnection)
		}
	}
}
