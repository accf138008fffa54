package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// startServer is startReplica for a test that changes the server.
func startServer(t *testing.T, settings config.Settings) (_ *server, address string, dataSchema *schema.Schema) {
	started := make(chan *server, 1)
	address, dataSchema = startReplicaWith(t, settings, func(ctx context.Context, options Options) error {
		replicaConfig, err := config.Load(options.Directory)
		if err != nil {
			return err
		}
		replicaConfig.Settings = replicaConfig.WithDefaults()
		certificate, certificateErr := loadTLSCertificate(options.Directory, replicaConfig.Settings)
		clients, clientErr := listenForClients(replicaConfig.ClientListen, certificate.newConfig())
		peers, peerErr := net.Listen("tcp", replicaConfig.PeerListen)
		admins, adminErr := net.Listen("tcp", replicaConfig.AdminListen)
		polled, pollerErr := newPoller()
		if err := errors.Join(certificateErr, clientErr, peerErr, adminErr, pollerErr); err != nil {
			return err
		}
		defer polled.close()
		metrics := newMetrics()
		served, err := replica.New(replica.Options{Directory: options.Directory, Config: replicaConfig, PeerListener: peers, Logger: options.Logger, Metrics: metrics.registerer})
		if err != nil {
			return err
		}
		s := newServer(served, replicaConfig.Settings, options.Logger, metrics, polled)
		started <- s
		return s.run(ctx, clients, admins)
	})
	return <-started, address, dataSchema
}

// addActiveTasks changes the count of the active tasks of each class.
func (l *eventLoop) addActiveTasks(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, class := range l.queue.classes {
		class.activeCount += count
		l.queue.activeCount += count
	}
}

func TestNoRequestBypassesTheAdmission(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	s, address, _ := startServer(t, settings)
	encodePost := func(path string, body []byte) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	expiredLookup := api.ResultsRequest{Waits: true, Keys: [][]byte{make([]byte, write.ResultKeyBytes)}}
	requests := []string{encodePost(api.ResultsPath, expiredLookup.Append(nil))}
	for path := range s.routes {
		requests = append(requests, encodePost(path, nil))
	}
	for _, path := range []string{api.StatusPath, api.MembersPath, "/none"} {
		requests = append(requests, "GET "+path+" HTTP/1.1\r\nHost: test\r\n\r\n")
	}
	var clients []*testClient
	for range requests {
		client := connect(t, address, tlsConfig)
		client.send(requests[0])
		client.requireProof()
		clients = append(clients, client)
	}

	s.loop.addActiveTasks(math.MaxInt16)
	for index, client := range clients {
		client.send(requests[index])
	}
	if err := connect(t, address, tlsConfig).Conn.(*tls.Conn).Handshake(); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a handshake without admission has error %v, expected the end of the connection", err)
	}
	for _, client := range clients {
		client.requireResponse(http.MethodPost, http.StatusTooManyRequests)
	}
	s.loop.addActiveTasks(-math.MaxInt16)
}

func TestClientThatStallsItsHandshakeHoldsNoAdmission(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	s, address, _ := startServer(t, settings)
	for range 2 * s.loop.maxActiveCount {
		// The client has the server's first flight when it verifies the certificate.
		stalling, hasReply := tlsConfig.Clone(), make(chan struct{})
		stalling.VerifyConnection = func(tls.ConnectionState) error {
			close(hasReply)
			<-t.Context().Done()
			return context.Canceled
		}
		outcome, client := make(chan error, 1), connect(t, address, stalling).Conn.(*tls.Conn)
		go func() { outcome <- client.Handshake() }()
		select {
		case <-hasReply:
		case err := <-outcome:
			t.Fatalf("a handshake beside stalled ones has error %v, expected a reply", err)
		}
	}
}

func TestWriteOutlastsTheQueueTimeoutOfARead(t *testing.T) {
	s, _, _ := startServer(t, config.Settings{})
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	for path, expected := range map[string]bool{api.QueryPath: true, api.WritePath: false, api.SubmitPath: false, api.ResultsPath: false} {
		queue := admissionQueue{processorCount: 1}
		queued := &task{class: queue.addClass()}
		queued.class.minTimeout = s.routes[path].class.minTimeout
		later := &task{class: queued.class, enqueueTime: queued.enqueueTime.Add(4 * minQueueTimeout)}
		queue.push(queued)
		queue.push(later)
		if _, hasTimedOut := queue.pop(later.enqueueTime, true, 0); hasTimedOut != expected {
			t.Errorf("a request to %s has timed out after %s: %v, expected %v", path, 4*minQueueTimeout, hasTimedOut, expected)
		}
	}
}

func TestClientThatStallsItsBodyHoldsNoAdmission(t *testing.T) {
	s, address, _ := startServer(t, config.Settings{})
	connect(t, address, nil).send(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: 900000\r\n\r\n%s", api.WritePath, make([]byte, 3*smallBodyBytes)))
	isReleased := func() bool {
		s.loop.mutex.Lock()
		defer s.loop.mutex.Unlock()
		return s.transfers.getUsedBytes() == 4*smallBodyBytes && s.loop.queue.length == 0 && s.routes[api.WritePath].uploadClass.activeCount == 0
	}
	// The request's own timeout would release it too, and also its memory.
	for start := time.Now(); !isReleased(); time.Sleep(time.Millisecond) {
		if time.Since(start) > 2*readTimeout {
			t.Fatal("the upload was active for as long as it had memory, expected a release while it waits for its client")
		}
	}
}

func TestQueuedUploadHasNoBodyAndLeavesSmallRequestsTheirClass(t *testing.T) {
	const bodyBytes = 3 * smallBodyBytes
	s, address, _ := startServer(t, config.Settings{})
	route, client := s.routes[api.WritePath], connect(t, address, nil)
	s.loop.addActiveTasks(math.MaxInt16)
	upload := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", api.WritePath, bodyBytes, make([]byte, bodyBytes))
	client.send(upload)
	for start := time.Now(); s.loop.getQueueLength() == 0 && time.Since(start) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	s.loop.mutex.Lock()
	var queued *task
	for _, flow := range route.uploadClass.flows {
		queued = cmp.Or(queued, flow.arrivals.oldest)
	}
	if queued == nil || queued.request == nil || queued.request.body != nil || route.class.queuedFlows != 0 {
		t.Errorf("the task of the uploadClass is %+v, expected one without a goroutine or a body, and no other", queued)
	} else {
		queued.enqueueTime = queued.enqueueTime.Add(-maxQueueTimeout)
	}
	s.loop.mutex.Unlock()
	s.loop.wake()
	client.requireResponse(http.MethodPost, http.StatusTooManyRequests)
	s.loop.addActiveTasks(-math.MaxInt16)
	client.send(upload)
	client.requireResponse(http.MethodPost, api.UpgradeRequired.HTTPStatus()) // The body has version 0.
}
