package operations

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// startHAProxy runs deploy/haproxy.cfg before running, and returns its URL. A smaller cluster's replicas repeat.
func startHAProxy(t *testing.T, running *cluster.Cluster, environment ...string) string {
	var addresses []string
	for _, process := range running.Replicas {
		addresses = append(addresses, loadConfig(t, process).ClientListen)
	}
	return startHAProxyBefore(t, addresses, environment...)
}

const haproxyConfigPath = "../../deploy/haproxy.cfg"

func startHAProxyBefore(t *testing.T, addresses []string, environment ...string) string {
	return "http://" + startConfiguredHAProxy(t, haproxyConfigPath, addresses, environment...)
}

// startConfiguredHAProxy returns the address at which it listens.
func startConfiguredHAProxy(t *testing.T, configPath string, addresses []string, environment ...string) string {
	executable, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("haproxy is not installed")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	requireNoError(t, err)
	defer socket.Close()
	balancer := exec.Command(executable, "-db", "-f", configPath)
	balancer.ExtraFiles = []*os.File{socket}
	balancer.Env = append([]string{"LISTEN_ADDRESS=fd@3"}, environment...)
	for index := range 4 {
		balancer.Env = append(balancer.Env, fmt.Sprintf("REPLICA_%d=%s", index, addresses[index%len(addresses)]))
	}
	requireNoError(t, balancer.Start())
	t.Cleanup(func() {
		_ = balancer.Process.Kill()
		_ = balancer.Wait() // It reports the signal.
	})
	return listener.Addr().String()
}

// deferPortChoice leaves the source port to connect. A port that bind chooses stays reserved during TIME_WAIT, so a client
// with many short connections would use up the ephemeral ports of all tests, and each bind would search them all.
func deferPortChoice(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}

// newSourceClient returns a client whose connections come from 127.0.0.host.
func newSourceClient(t *testing.T, host byte, usesHTTP2 bool) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}, Control: deferPortChoice}
	transport := &http.Transport{DialContext: dialer.DialContext, Protocols: &http.Protocols{}}
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestHAProxyKeepsAReplicaWhoseChecksOutlastTheirInterval(t *testing.T) {
	t.Parallel()
	var checkCount atomic.Int64
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ready" {
			time.Sleep(400 * time.Millisecond)
			checkCount.Add(1)
		}
	}))
	t.Cleanup(replica.Close)
	endpoint := startHAProxyBefore(t, []string{replica.Listener.Addr().String()})
	clustertest.WaitUntil(t, "a request passes after four checks of each of the eight servers", func() error {
		if count := checkCount.Load(); count < 32 {
			return fmt.Errorf("there were %d checks", count)
		}
		if status := sendRequest(t, http.MethodGet, endpoint, nil).statusCode; status != http.StatusOK {
			return fmt.Errorf("the status is %d", status)
		}
		return nil
	})
}

// A client hedges a response whose headers it cannot see yet. crypto/tls returns one record from each Read, unless an alert follows.
func TestHAProxyStartsAResponseWithASmallTLSRecord(t *testing.T) {
	t.Parallel()
	const maxRecordBytes = 1400
	handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 42<<10)) })
	replica, certificateSource := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	t.Cleanup(replica.Close)
	t.Cleanup(certificateSource.Close)
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw})
	pemPath, configPath := filepath.Join(t.TempDir(), "tls.pem"), filepath.Join(t.TempDir(), "haproxy.cfg")
	requireNoError(t, os.WriteFile(pemPath, append(certificatePEM, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	configText, err := os.ReadFile(haproxyConfigPath)
	requireNoError(t, err)
	const bindLine = `bind "$LISTEN_ADDRESS"`
	requireNoError(t, os.WriteFile(configPath, bytes.Replace(configText, []byte(bindLine), fmt.Appendf(nil, "%s ssl crt %q", bindLine, pemPath), 1), 0o600))
	address := startConfiguredHAProxy(t, configPath, []string{replica.Listener.Addr().String()})

	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", address, &tls.Config{RootCAs: roots})
	requireNoError(t, err)
	defer connection.Close()
	requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: replica\r\n\r\n")
	requireNoError(t, err)
	record := make([]byte, 1<<16)
	recordBytes, err := connection.Read(record)
	requireNoError(t, err)
	if recordBytes > maxRecordBytes || !bytes.HasPrefix(record, []byte("HTTP/1.1 200")) {
		t.Errorf("the first record has %d bytes and starts with %q, expected at most %d and status 200", recordBytes, record[:12], maxRecordBytes)
	}
}

func TestRollingRestartAndCrashBehindHAProxy(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{Settings: config.Settings{DrainDelay: config.Duration(750 * time.Millisecond)}})
	f := newFixture(t, running, proofjoin.Options{Endpoints: []string{startHAProxy(t, running)}})
	stopLoad := f.startLoad()
	for _, process := range f.Replicas {
		requireNoError(t, process.Stop())
		clustertest.StartAll(t, f.Cluster)
		f.mustWriteProfiles(10)
	}
	leader := f.waitForStatus(0, "knows the leader", func(status api.Status) bool { return status.Leader != nil }).Leader
	f.Replicas[*leader].Kill()
	f.mustWriteProfiles(10)
	stopLoad()
	f.requireAcknowledged(int(*leader+1) % len(f.Replicas))
}

func TestHAProxyPassesReadsWithALongBoundWithoutAQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	endpoint := startHAProxy(t, f.Cluster)
	f.mustWriteProfiles(1)
	f.Replicas[2].Kill()
	f.Replicas[3].Kill()
	for index := range 2 {
		clustertest.WaitUntil(t, "the replica is not ready", func() error {
			if sendRequest(t, http.MethodGet, f.getEndpoint(index)+api.ReadyPath, nil).statusCode == http.StatusOK {
				return errors.New("it is")
			}
			return nil
		})
	}
	// The default bound fails, which outlasts the health checks.
	read := []string{"schema", "show", "--cluster", f.ManifestPath(), "--endpoints", endpoint, "--trust-clock"}
	requireCommandError(t, "", append(read, "--max-age", "1s", "--timeout", "2s")...)
	requireContains(t, mustRunCommand(t, append(read, "--max-age", "1h")...), "profiles")
}

func TestHAProxyNamesTheClientWhateverThatSends(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TrustedProxies: []string{"127.0.0.1"}}})
	endpoint := startHAProxy(t, f.Cluster)
	_, refusal := f.takeLeases(newSourceClient(t, 2, false), endpoint, forwardDistinctAddresses)
	requireContains(t, refusal.Message, "address holds 24 leases")
	if count, _ := f.takeLeases(newSourceClient(t, 2, false), f.getEndpoint(0), forwardDistinctAddresses); count != 0 {
		t.Errorf("the same client got %d more leases past the proxy, expected none", count)
	}
	_, refusal = f.takeLeases(newSourceClient(t, 3, false), endpoint, forwardDistinctAddresses)
	requireContains(t, refusal.Message, "clients hold 32 leases")
}

// A replica works on a request until it has the answer, so the request must count for its source until then.
func TestHAProxyCountsARequestThatItsClientHasCanceled(t *testing.T) {
	t.Parallel()
	const maxRequestCount = 4
	for name, usesHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			var cancelRequest atomic.Pointer[context.CancelFunc]
			replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if request.URL.Path != api.NoncePath {
					return
				}
				if source := request.Header.Get("X-Forwarded-For"); source != "127.0.0.2" {
					t.Errorf("the forwarded address is %q, expected 127.0.0.2", source)
				}
				requestCount.Add(1)
				(*cancelRequest.Load())()
				<-t.Context().Done()
			}))
			t.Cleanup(replica.Close)
			endpoint := startHAProxyBefore(t, []string{replica.Listener.Addr().String()}, fmt.Sprint("MAX_CONNECTIONS_PER_SOURCE=", maxRequestCount))
			client := newSourceClient(t, 2, usesHTTP2)
			for range 5 * maxRequestCount {
				ctx, cancel := context.WithCancel(t.Context())
				cancelRequest.Store(&cancel)
				request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+api.NoncePath, nil)
				requireNoError(t, err)
				if response, err := client.Do(request); err == nil {
					response.Body.Close()
				}
				cancel()
			}
			if count := requestCount.Load(); count == 0 || count > maxRequestCount {
				t.Errorf("the replica holds %d requests of one source, expected 1 to %d", count, maxRequestCount)
			}
		})
	}
}

// A request in HTTP/2 needs a second connection within HAProxy.
func TestHAProxyServesHTTP2AtItsConnectionLimit(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	replica := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(replica.Close)
	endpoint := startHAProxyBefore(t, []string{replica.Listener.Addr().String()},
		fmt.Sprint("MAX_CONNECTIONS=", maxConnections), fmt.Sprint("MAX_CLIENT_CONNECTIONS=", maxConnections/2))
	connect := func() net.Conn {
		connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	// HAProxy accepts in order, and its timeout for a request has closed none of the silent connections after 8 s.
	first := connect()
	for range 2 * maxConnections {
		connect()
	}
	client := newSourceClient(t, 2, true)
	client.Timeout = 8 * time.Second
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return first, nil }
	response, err := client.Get(endpoint + api.NoncePath)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Errorf("the status is %d, expected 200", response.StatusCode)
	}
}

func TestHAProxyKeepsConnectionsForOthersBesideABusyClient(t *testing.T) {
	t.Parallel()
	const maxConnections = 32
	for name, test := range map[string]struct {
		usesHTTP2 bool
		timeout   time.Duration
	}{
		"HTTP/1.1": {}, "HTTP/2": {usesHTTP2: true},
		// The replica still works on a request that its client has abandoned.
		"abandoned in HTTP/1.1": {timeout: 5 * time.Millisecond}, "abandoned in HTTP/2": {usesHTTP2: true, timeout: 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running := clustertest.Start(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{MaxConnections: maxConnections}})
			endpoint := startHAProxy(t, running, "MAX_CONNECTIONS_PER_SOURCE=4")
			sendNonce := func(client *http.Client) error {
				response, err := client.Post(endpoint+api.NoncePath, "", bytes.NewReader(new(api.NonceRequest).Append(nil)))
				if err != nil {
					return err
				}
				if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
					err = fmt.Errorf("the status is %d", response.StatusCode)
				}
				return errors.Join(err, response.Body.Close())
			}
			var senders sync.WaitGroup
			var refusalCount atomic.Int64
			t.Cleanup(senders.Wait)
			busy := newSourceClient(t, 2, test.usesHTTP2)
			busy.Timeout = test.timeout
			// A dial outlives its abandoned request. Without a limit, thousands pile up on busy cores and starve this process.
			busy.Transport.(*http.Transport).MaxConnsPerHost = 2 * maxConnections
			for range 2 * maxConnections {
				senders.Go(func() {
					for t.Context().Err() == nil {
						if sendNonce(busy) != nil {
							refusalCount.Add(1)
							time.Sleep(10 * time.Millisecond)
						}
					}
				})
			}
			clustertest.WaitUntil(t, "the busy client has reached a limit", func() error {
				if refusalCount.Load() < maxConnections {
					return errors.New("it has few refusals")
				}
				return nil
			})
			for host := range byte(20) {
				requireNoError(t, sendNonce(newSourceClient(t, 3+host, false)))
			}
		})
	}
}
