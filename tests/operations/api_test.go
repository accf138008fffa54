package operations

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func requireRefusal(t *testing.T, url string, body []byte, expected api.Code) {
	t.Helper()
	requireRefusalIn(t, sendRequest(t, http.MethodPost, url, bytes.NewReader(body)), expected)
}

func requireRefusalIn(t *testing.T, response httpResult, expected api.Code) {
	t.Helper()
	var refusal api.Refusal
	if err := refusal.Decode(response.body); err != nil || refusal.Code != expected || response.statusCode != expected.HTTPStatus() {
		t.Fatalf("response has status %d and refusal %v (%v), expected %s", response.statusCode, &refusal, err, expected)
	}
}

func TestBadRequestsGetTypedRefusals(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{SnapshotRetention: config.Duration(time.Millisecond)}})
	f.waitForStatus(0, "has dropped height 1", func(status api.Status) bool { return status.OldestHeight > 1 })
	endpoint := f.getEndpoint(0)
	unsigned := &write.Write{
		Account: f.key.Account, Expiry: time.Now().Add(time.Second).UnixMicro(),
		Operations: []write.Operation{f.encodeProfileOperation(write.Delete, "a")},
	}
	foreign, err := write.Sign(unsigned, make([]byte, 32), f.key.PrivateKey)
	requireNoError(t, err)
	unsigned.Operations[0].Layout = nil
	withoutLayout, err := write.Sign(unsigned, f.loadManifest().ClusterID[:], f.key.PrivateKey)
	requireNoError(t, err)
	encodeSelector := func(selector api.RootSelector) []byte { return (&api.QueryRequest{Root: selector}).Append(nil) }
	encodeWrite := func(data []byte) []byte { return (&api.WriteRequest{Writes: [][]byte{data}}).Append(nil) }
	for name, test := range map[string]struct {
		path     string
		body     []byte
		expected api.Code
	}{
		"invalid template":          {api.QueryPath, (&api.QueryRequest{Template: []byte("{")}).Append(nil), api.BadRequest},
		"unknown collection":        {api.QueryPath, (&api.QueryRequest{Template: []byte(`{"collection":"none"}`)}).Append(nil), api.BadRequest},
		"future height":             {api.QueryPath, encodeSelector(api.RootSelector{MinHeight: 1 << 63}), api.Lagging},
		"future time":               {api.QueryPath, encodeSelector(api.RootSelector{MinTimestamp: 1<<63 - 1}), api.Lagging},
		"dropped height":            {api.QueryPath, encodeSelector(api.RootSelector{Height: 1}), api.NotRetained},
		"malformed write":           {api.WritePath, encodeWrite([]byte{write.Version, 0xff}), api.BadRequest},
		"empty write":               {api.WritePath, encodeWrite(nil), api.BadRequest},
		"unknown write version":     {api.WritePath, encodeWrite([]byte{write.P256Version + 1}), api.UpgradeRequired},
		"write without a layout":    {api.WritePath, encodeWrite(withoutLayout.Bytes), api.UpgradeRequired},
		"write for another cluster": {api.WritePath, encodeWrite(foreign.Bytes), api.BadRequest},
		"malformed submission":      {api.SubmitPath, encodeWrite([]byte{write.Version, 0xff}), api.BadRequest},
		"foreign submission":        {api.SubmitPath, encodeWrite(foreign.Bytes), api.BadRequest},
		"wait at a fixed height":    {api.ResultsPath, (&api.ResultsRequest{Root: api.RootSelector{Height: 1}, Waits: true}).Append(nil), api.BadRequest},
		"short result key":          {api.ResultsPath, (&api.ResultsRequest{Keys: [][]byte{{1}}}).Append(nil), api.BadRequest},
	} {
		t.Run(name, func(t *testing.T) { requireRefusal(t, endpoint+test.path, test.body, test.expected) })
	}
	for _, path := range []string{api.QueryPath, api.WritePath, api.ResultsPath, api.NoncePath, api.EpochsPath} {
		requireRefusal(t, endpoint+path, nil, api.BadRequest)
		requireRefusal(t, endpoint+path, []byte{api.Version + 1}, api.UpgradeRequired)
		requireRefusal(t, endpoint+path, append([]byte{api.Version}, bytes.Repeat([]byte{0xff}, 100_000)...), api.BadRequest)
	}
	f.requireAcknowledged(0)
}

func TestRequestBodyLimits(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 128 << 20}})
	url := f.getEndpoint(0) + api.QueryPath
	// A reader of unknown length is sent in chunks.
	if response := sendRequest(t, http.MethodPost, url, io.MultiReader(bytes.NewReader(new(api.QueryRequest).Append(nil)))); response.statusCode != http.StatusOK {
		t.Errorf("chunked request has status %d, expected 200", response.statusCode)
	}
	requireRefusalIn(t, sendRequest(t, http.MethodPost, url, io.MultiReader(bytes.NewReader(make([]byte, api.MaxRequestBytes+1)))), api.TooLarge)

	// startUpload declares a body and sends only its start.
	startUpload := func(length int) net.Conn {
		connection, err := net.Dial("tcp", loadConfig(t, f.Replicas[0]).ClientListen)
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.QueryPath, length, make([]byte, 16<<10))
		requireNoError(t, errors.Join(err, connection.SetReadDeadline(time.Now().Add(clustertest.ReadyTimeout))))
		return connection
	}
	statusLine, err := bufio.NewReader(startUpload(1 << 40)).ReadString('\n')
	requireNoError(t, err)
	requireContains(t, statusLine, "413")

	// A stalled upload ends with its timeout.
	stalled := startUpload(api.MaxRequestBytes)
	statusLine, err = bufio.NewReader(stalled).ReadString('\n')
	requireNoError(t, err)
	requireContains(t, statusLine, "503")
	f.mustWriteProfiles(1000)
}

func TestIdleAndStalledConnectionsAtTheLimitAreReplaced(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{MaxConnections: maxConnections}})
	const ready = "GET " + api.ReadyPath + " HTTP/1.1\r\nHost: test\r\n\r\n"
	// After its first response, a connection is idle for longer than this test, or stalls in the next request.
	for _, nextRequest := range []string{"", "POST /v1/wri", "POST /v1/write HTTP/1.1\r\nHost: test\r\nContent-Length: 100000\r\n\r\n"} {
		var open []net.Conn
		for range 2 * maxConnections {
			clustertest.WaitUntil(t, "a new connection is answered", func() error {
				connection, err := net.Dial("tcp", loadConfig(t, f.Replicas[0]).ClientListen)
				if err != nil {
					return err
				}
				t.Cleanup(func() { connection.Close() })
				open = append(open, connection)
				_, writeErr := io.WriteString(connection, ready+nextRequest)
				deadlineErr := connection.SetReadDeadline(time.Now().Add(clustertest.ReadyTimeout))
				_, readErr := connection.Read(make([]byte, 1))
				return errors.Join(writeErr, deadlineErr, readErr)
			})
		}
		clustertest.WaitUntil(t, "the connections beyond the limit are closed", func() error {
			open = slices.DeleteFunc(open, func(connection net.Conn) bool {
				requireNoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
				rest, err := io.ReadAll(connection)
				if bytes.Contains(rest, []byte("did not arrive")) {
					t.Fatalf("a connection ended with %q, expected its replacement before the timeout", rest)
				}
				return !errors.Is(err, os.ErrDeadlineExceeded)
			})
			if len(open) > maxConnections {
				return fmt.Errorf("%d are open", len(open))
			}
			return nil
		})
	}
	requireNoError(t, f.Stop())
}

func TestLeaseOutlivesTheWindow(t *testing.T) {
	t.Parallel()
	options := withFrequentCheckpoints()
	options.Replicas, options.Settings.SnapshotRetention = 1, config.Duration(time.Second)
	f := startFixture(t, options)
	f.mustWriteProfiles(1000)
	unleased, expected := f.client.AtHeight(f.session.Height()), slices.Clone(f.acknowledged)
	f.mustWriteProfiles(1)
	expected = append(expected, f.acknowledged[len(expected):]...)
	leased, err := f.session.LeaseSnapshot(t.Context())
	requireNoError(t, err)
	f.mustWriteProfiles(1000)
	f.waitForStatus(0, "has dropped the leased height", func(status api.Status) bool {
		return status.OldestHeight > leased.Height() && status.CheckpointHeight >= f.session.Height()
	})
	if owners, err := listOwners(t.Context(), leased); err != nil || !slices.Equal(owners, expected) {
		t.Errorf("the leased height has %d profiles (%v), expected %d", len(owners), err, len(expected))
	}
	if _, err := listOwners(t.Context(), unleased); !errors.Is(err, proofjoin.ErrNotRetained) {
		t.Errorf("read at a dropped height returned %v, expected ErrNotRetained", err)
	}
}

func TestClientsWithWrongClocksUseTheNonceExchange(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	var group sync.WaitGroup
	for _, offset := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Clock: clustertest.NewOffsetClock(offset)})
		group.Go(func() {
			session := client.NewSession()
			_, err := listOwners(t.Context(), session)
			if err = errors.Join(err, f.writeProfiles(session, 1)); err != nil {
				t.Errorf("client whose clock is wrong by %s: %v", offset, err)
			}
		})
	}
	group.Wait()
}

func TestCrossOriginHeaders(t *testing.T) {
	t.Parallel()
	const allowed, other = "https://app.example", "https://other.example"
	for _, test := range []struct {
		allowedOrigins []string
		expected       map[string]string
	}{
		{nil, map[string]string{allowed: "*", other: "*"}},
		{[]string{allowed}, map[string]string{allowed: allowed, other: ""}},
	} {
		f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{AllowedOrigins: test.allowedOrigins}})
		for origin, expected := range test.expected {
			// The POST is refused, and a page must be able to read the refusal.
			for _, method := range []string{http.MethodOptions, http.MethodPost} {
				response := sendRequest(t, method, f.getEndpoint(0)+api.QueryPath, strings.NewReader(""), "Origin", origin)
				if actual := response.header.Get("Access-Control-Allow-Origin"); actual != expected {
					t.Errorf("%s from %s with allowed_origins %v allows %q, expected %q", method, origin, test.allowedOrigins, actual, expected)
				}
			}
		}
	}
}
