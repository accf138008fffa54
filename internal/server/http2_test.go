package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// http2Client is one HTTP/2 connection.
type http2Client struct {
	*http.ClientConn
	t *testing.T
}

func connectHTTP2(t *testing.T, address string, tlsConfig *tls.Config, http2Config *http.HTTP2Config) http2Client {
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), Protocols: new(http.Protocols), HTTP2: http2Config}
	transport.Protocols.SetHTTP2(true)
	connection, err := transport.NewClientConn(t.Context(), "https", address)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return http2Client{connection, t}
}

// send takes headers as names and values, and leaves the response's body unread.
func (c http2Client) send(ctx context.Context, method, path string, body io.Reader, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://test"+path, body)
	if err != nil {
		return nil, err
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return c.RoundTrip(request)
}

// fetch reports a status other than expectedStatus as a failure of the test. Any goroutine may call it.
func (c http2Client) fetch(expectedStatus int, method, path string, body io.Reader, headers ...string) (http.Header, []byte) {
	c.t.Helper()
	response, err := c.send(c.t.Context(), method, path, body, headers...)
	if err != nil {
		c.t.Errorf("%s %s: %v", method, path, err)
		return nil, nil
	}
	content, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode != expectedStatus {
		c.t.Errorf("%s %s has status %d, body %.200q and error %v, expected status %d", method, path, response.StatusCode, content, err, expectedStatus)
	}
	return response.Header, content
}

func TestHTTP2AnswersAsHTTP1Does(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	address, dataSchema := startReplica(t, settings)
	feed := newFeedRequest(t, dataSchema)
	first := connect(t, address, tlsConfig)
	first.send(encodeQuery(feed, ""))
	expected := first.requireProof()

	// The least window makes each response wait for the client several times.
	for _, http2Config := range []*http.HTTP2Config{nil, {MaxReceiveBufferPerStream: 4 << 10}} {
		c := connectHTTP2(t, address, tlsConfig, http2Config)
		var streams sync.WaitGroup
		for index := range 20 {
			var body io.Reader = bytes.NewReader(feed.Append(nil))
			if index%2 == 1 {
				body = io.MultiReader(body) // Its length is not declared.
			}
			streams.Go(func() {
				_, content := c.fetch(http.StatusOK, http.MethodPost, api.QueryPath+"?route=1", body, "Expect", "100-continue")
				if response := new(api.ProofResponse); response.Decode(content) != nil || !bytes.Equal(response.Proof, expected) {
					t.Errorf("the proof of stream %d differs from that of HTTP/1.1", index)
				}
			})
		}
		streams.Wait()
	}

	c := connectHTTP2(t, address, tlsConfig, nil)
	if header, _ := c.fetch(http.StatusNoContent, http.MethodOptions, api.QueryPath, nil, "Origin", "https://app.test"); header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("the preflight has the headers %v", header)
	}
	c.fetch(http.StatusOK, http.MethodHead, api.ReadyPath, nil)
	c.fetch(http.StatusMethodNotAllowed, http.MethodGet, api.QueryPath, nil)
	c.fetch(http.StatusBadRequest, http.MethodPost, api.SubmitPath, bytes.NewReader(append([]byte{api.Version}, make([]byte, api.MaxRequestBytes-1)...)))
	oversized := make([]byte, api.MaxRequestBytes+1)
	c.fetch(http.StatusRequestEntityTooLarge, http.MethodPost, api.QueryPath, bytes.NewReader(oversized))
	c.fetch(http.StatusRequestEntityTooLarge, http.MethodPost, api.QueryPath, io.MultiReader(bytes.NewReader(oversized)))
	leased := &api.QueryRequest{Root: api.RootSelector{Lease: true}}
	c.fetch(http.StatusBadRequest, http.MethodPost, api.QueryPath, bytes.NewReader(leased.Append(nil)), "Proofjoin-Credential", "invalid")
}

func TestHTTP2StreamsCountAgainstTheConnectionLimit(t *testing.T) {
	const streamCount = 10
	settings, tlsConfig := newTLSSettings(t)
	settings.MaxConnections = streamCount
	address, dataSchema := startReplica(t, settings)
	feed := newFeedRequest(t, dataSchema).Append(nil)
	// A stream whose response the client does not read stays open.
	c := connectHTTP2(t, address, tlsConfig, &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10})
	var open []io.Reader
	for len(open) < 2*streamCount {
		response, err := c.send(t.Context(), http.MethodPost, api.QueryPath, bytes.NewReader(feed))
		if err != nil {
			requireNoError(t, c.Err())
			time.Sleep(refusalDelay) // The stream was reset. After stallTimeout, a new one replaces a stalled one.
			continue
		}
		defer response.Body.Close()
		open = append(open, response.Body)
	}
	completeCount := 0
	for _, body := range open {
		if _, err := io.Copy(io.Discard, body); err == nil {
			completeCount++
		}
	}
	if completeCount == 0 || completeCount > streamCount {
		t.Errorf("%d of %d responses were kept, expected 1 to %d", completeCount, len(open), streamCount)
	}
}

func TestResetWaitsDoNotBlockTheirHTTP2Connection(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	settings.MaxConnections = 4096
	address, dataSchema := startReplica(t, settings)
	c := connectHTTP2(t, address, tlsConfig, nil)
	feed := newFeedRequest(t, dataSchema)
	getHeight := func() uint64 {
		var status api.Status
		_, content := c.fetch(http.StatusOK, http.MethodGet, api.StatusPath, nil)
		requireNoError(t, json.Unmarshal(content, &status))
		return status.CertifiedHeight
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var waits sync.WaitGroup
	wait := &api.WaitRequest{Root: api.RootSelector{MinHeight: getHeight() + 2}, Timeout: api.MaxWaitTimeout, Template: feed.Template, Arguments: feed.Arguments}
	for range maxStreamCount {
		waits.Go(func() {
			for ctx.Err() == nil {
				if response, err := c.send(ctx, http.MethodPost, api.WaitPath, bytes.NewReader(wait.Append(nil))); err == nil {
					response.Body.Close()
				}
			}
		})
	}
	waits.Wait()
	ctx, cancel = context.WithTimeout(t.Context(), api.MaxWaitTimeout/2)
	defer cancel()
	response, err := c.send(ctx, http.MethodGet, api.ReadyPath, nil)
	requireNoError(t, err)
	response.Body.Close()
}

func TestHTTP2RequestOfATrustedProxyNamesItsClient(t *testing.T) {
	proxies, err := clientaddress.ParseTrustedProxies([]string{"127.0.0.1"})
	requireNoError(t, err)
	frame := &http2.MetaHeadersFrame{Fields: []hpack.HeaderField{
		{Name: ":method", Value: http.MethodPost}, {Name: ":path", Value: api.QueryPath},
		{Name: "x-forwarded-for", Value: "192.0.2.1"}, {Name: "x-forwarded-for", Value: "192.0.2.9, 127.0.0.1"},
	}}
	r := &request{connection: &connection{peer: netip.MustParseAddr("127.0.0.1")}}
	requireNoError(t, r.copyHeader(frame, 0))
	if r.identifyClient(proxies); r.client.Address.String() != "192.0.2.9" {
		t.Errorf("the client is %s, expected 192.0.2.9", r.client.Address)
	}
}
