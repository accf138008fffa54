package server

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// testClient is one connection on which a test writes raw HTTP.
type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func connect(t *testing.T, address string, tlsConfig *tls.Config) *testClient {
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	if tlsConfig != nil {
		connection = tls.Client(connection, tlsConfig)
	}
	return &testClient{connection, t, bufio.NewReader(connection)}
}

func (c *testClient) send(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	requireNoError(c.t, err)
}

// requireResponse returns the body of the next response.
func (c *testClient) requireResponse(method string, expectedStatus int) []byte {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	requireNoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("the response has status %d, body %.200q and error %v, expected status %d", response.StatusCode, body, err, expectedStatus)
	}
	return body
}

// requireProof returns the proof of the next response, without its certificate.
func (c *testClient) requireProof() []byte {
	c.t.Helper()
	var response api.ProofResponse
	requireNoError(c.t, response.Decode(c.requireResponse(http.MethodPost, http.StatusOK)))
	return response.Proof
}

func (c *testClient) requireSameProof(expected []byte) {
	c.t.Helper()
	if actual := c.requireProof(); !bytes.Equal(actual, expected) {
		c.t.Fatalf("the proof has %d bytes and differs from the expected one of %d", len(actual), len(expected))
	}
}

func (c *testClient) requireEnd() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); err != nil || len(rest) > 0 {
		c.t.Fatalf("read %.200q and error %v, expected the end of the connection", rest, err)
	}
}

func TestHTTP(t *testing.T) {
	t.Run("plain", func(t *testing.T) { testHTTP(t, config.Settings{}, nil) })
	settings, tlsConfig := newTLSSettings(t)
	t.Run("TLS", func(t *testing.T) { testHTTP(t, settings, tlsConfig) })
}

func testHTTP(t *testing.T, settings config.Settings, tlsConfig *tls.Config) {
	address, dataSchema := startReplica(t, settings)
	feed := newFeedRequest(t, dataSchema)
	request, body := encodeQuery(feed, ""), string(feed.Append(nil))
	const ready = "GET /ready HTTP/1.1\r\nHost: test\r\n\r\n"
	// The state does not change, so every answer to request has this proof.
	first := connect(t, address, tlsConfig)
	first.send(request)
	expected := first.requireProof()

	for name, run := range map[string]func(c *testClient){
		"pipelined requests whose responses exceed the socket's buffer": func(c *testClient) {
			const count = 100
			c.send(strings.Repeat(request+ready, count))
			time.Sleep(100 * time.Millisecond)
			for range count {
				c.requireSameProof(expected)
				c.requireResponse(http.MethodGet, http.StatusOK)
			}
		},
		"a request in pieces": func(c *testClient) {
			for piece := range slices.Chunk([]byte(request+request), 97) {
				c.send(string(piece))
				time.Sleep(time.Millisecond)
			}
			c.requireSameProof(expected)
			c.requireSameProof(expected)
		},
		"a body that arrives later than a queued read times out": func(c *testClient) {
			c.send(strings.TrimSuffix(request, body))
			time.Sleep(minQueueTimeout + 10*time.Millisecond)
			c.send(body)
			c.requireSameProof(expected)
		},
		"a chunked body with a trailer": func(c *testClient) {
			c.send(fmt.Sprintf("POST /v1/query HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n%s\r\n%x\r\n%s\r\n0\r\nNote: a\r\n\r\n%s",
				body[:1], len(body)-1, body[1:], request))
			c.requireSameProof(expected)
			c.requireSameProof(expected)
		},
		"100-continue": func(c *testClient) {
			c.send(strings.TrimSuffix(encodeQuery(feed, "Expect: 100-continue\r\n"), body))
			c.requireResponse(http.MethodPost, http.StatusContinue)
			c.send(body)
			c.requireSameProof(expected)
		},
		"HEAD, OPTIONS, a wrong method and an unknown path with a body": func(c *testClient) {
			c.send("HEAD /ready HTTP/1.1\r\nHost: test\r\n\r\nOPTIONS /v1/query HTTP/1.1\r\nHost: test\r\n\r\nGET /v1/query HTTP/1.1\r\nHost: test\r\n\r\n" +
				"POST /none HTTP/1.1\r\nHost: test\r\nContent-Length: 3\r\n\r\nabc" + request)
			c.requireResponse(http.MethodHead, http.StatusOK)
			c.requireResponse(http.MethodOptions, http.StatusNoContent)
			c.requireResponse(http.MethodGet, http.StatusMethodNotAllowed)
			c.requireResponse(http.MethodPost, http.StatusNotFound)
			c.requireSameProof(expected)
		},
		"HTTP/1.0 and an absolute URL": func(c *testClient) {
			c.send("GET http://test/ready HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /ready HTTP/1.0\r\n\r\n")
			c.requireResponse(http.MethodGet, http.StatusOK)
			c.requireResponse(http.MethodGet, http.StatusOK)
			c.requireEnd()
		},
		"Connection: close": func(c *testClient) {
			c.send(encodeQuery(feed, "Connection: close\r\n"))
			c.requireSameProof(expected)
			c.requireEnd()
		},
		"a client that closes its side after the request": func(c *testClient) {
			c.send(request)
			requireNoError(c.t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			c.requireSameProof(expected)
			c.requireEnd()
		},
		"input that is not HTTP": func(c *testClient) {
			c.send("hello\r\n\r\n" + request)
			c.requireResponse(http.MethodGet, http.StatusBadRequest)
		},
		"malformed input is not quoted": func(c *testClient) {
			const secret = "Proxy-Secret: swordfish\r\n"
			for _, input := range []string{
				encodeQuery(feed, secret+"Content-Length: x\r\n"), "GET /ready HTTP/1.1\r\n" + secret + "\r\n", "GET /ready HTTP/x\r\n" + secret + "\r\n",
				"POST /v1/query HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + secret + "Content-Length: 1\r\n\r\n",
			} {
				c.send(input)
				if refusal := c.requireResponse(http.MethodPost, http.StatusBadRequest); bytes.Contains(refusal, []byte("swordfish")) {
					c.t.Errorf("the refusal is %q, expected no part of the request", refusal)
				}
				c = connect(c.t, address, tlsConfig)
			}
		},
		"line ends after a request": func(c *testClient) {
			c.send(request + "\r\n")
			c.requireSameProof(expected)
			c.send(strings.Repeat("\r\n", 20) + request + "\r\n")
			c.requireSameProof(expected)
			requireNoError(c.t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
			c.requireEnd()
		},
		"a preflight for headers that a page adds": func(c *testClient) {
			c.send("OPTIONS /v1/query HTTP/1.1\r\nHost: test\r\nOrigin: https://app.example\r\nAccess-Control-Request-Headers: authorization,traceparent\r\n\r\n")
			response, err := http.ReadResponse(c.reader, nil)
			requireNoError(c.t, err)
			defer response.Body.Close()
			if allowed := response.Header.Get("Access-Control-Allow-Headers"); allowed != "*, Authorization" {
				c.t.Errorf("the allowed headers are %q, expected the wildcard and Authorization", allowed)
			}
		},
		"two lengths": func(c *testClient) {
			c.send(encodeQuery(feed, "Content-Length: 1\r\n"))
			c.requireResponse(http.MethodPost, http.StatusBadRequest)
		},
		"headers above the limit": func(c *testClient) {
			c.send(encodeQuery(feed, "Note: "+strings.Repeat("a", smallBodyBytes)+"\r\n"))
			c.requireResponse(http.MethodPost, http.StatusRequestEntityTooLarge)
		},
		"a large body and a large cost": func(c *testClient) {
			padded := *feed
			padded.Template = append(bytes.Repeat([]byte(" "), 2*smallBodyBytes), feed.Template...)
			c.send(encodeQuery(&padded, ""))
			c.requireSameProof(expected)
			padded.Template = feed.Template
			padded.Arguments, _ = query.Arguments{Limit: 1000, Parameters: []query.Parameter{{Name: "subject", Value: "none"}, {Name: "viewer"}}}.Append(nil)
			c.send(encodeQuery(&padded, "") + request)
			c.requireProof()
			c.requireSameProof(expected)
		},
		// Each of these holds a worker forever, or for seconds, unless it leaves the event loop.
		"requests that wait for their clients, a root or a block": func(c *testClient) {
			future := *feed
			future.Root.MinTimestamp = time.Now().Add(time.Second / 2).UnixMicro()
			for _, input := range []string{
				request[:20], request[:len(request)-1], strings.Repeat(request, 100), encodeQuery(&future, ""), "hello\r\n\r\n",
				"POST /v1/write HTTP/1.1\r\nHost: test\r\nContent-Length: 100000\r\n\r\n",
				"POST /v1/write HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n",
			} {
				for range 2 * runtime.GOMAXPROCS(0) {
					waiting := connect(c.t, address, tlsConfig)
					waiting.send(ready) // A connection reaches the loop after it has been idle.
					waiting.requireResponse(http.MethodGet, http.StatusOK)
					time.Sleep(time.Millisecond)
					waiting.send(input)
				}
			}
			requireNoError(c.t, c.SetDeadline(time.Now().Add(readTimeout-time.Second)))
			for range 10 {
				time.Sleep(time.Millisecond)
				c.send(request)
				c.requireSameProof(expected)
			}
		},
		// Without rounds, a slow machine sees a lasting overload, in which readQueue lets the oldest reads time out.
		"many connections": func(c *testClient) {
			others := make([]*testClient, 50)
			for index := range others {
				others[index] = connect(c.t, address, tlsConfig)
			}
			for range 10 {
				var round sync.WaitGroup
				for _, other := range others {
					round.Go(func() {
						other.send(request)
						other.requireSameProof(expected)
					})
				}
				round.Wait()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The first request of a connection can have its own goroutine. A later one starts on the event loop.
			run(connect(t, address, tlsConfig))
			used := connect(t, address, tlsConfig)
			used.send(request)
			used.requireSameProof(expected)
			time.Sleep(5 * time.Millisecond)
			run(used)
		})
	}
}
