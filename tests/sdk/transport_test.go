package sdk

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestCompressedResponseEndsAtTheLimitOfAResponse(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Accept-Encoding") != "gzip" {
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed) // The level is valid.
		for zeros, err := make([]byte, 1<<20), error(nil); err == nil && request.Context().Err() == nil; {
			_, err = compressor.Write(zeros)
		}
	}))
	defer server.Close()
	cluster := manifest.New(certificate.ClusterID{7}, certificatetest.NewVoters(t, 0, 1).Set, []string{server.URL})
	client, err := proofjoin.NewClient(cluster.Marshal(), proofjoin.Options{MaxAttempts: 1, TrustWallClock: true, Timeout: time.Minute})
	requireSuccess(t, err)
	defer client.Close()
	if _, err := client.NewSession().FetchSchema(t.Context()); err == nil || !strings.Contains(err.Error(), "response exceeds 67108864 bytes") {
		t.Errorf("the error is %v, expected the limit of a response", err)
	}
}

// statefulFirewall carries HTTP connections to cluster. It discards the traffic of those that precede its generation.
type statefulFirewall struct {
	cluster               *fakeCluster
	generation, dialCount atomic.Int32
}

func (f *statefulFirewall) dialConnection(context.Context, string, string) (net.Conn, error) {
	f.dialCount.Add(1)
	client, server := net.Pipe()
	go f.serveConnection(server, f.generation.Load())
	return client, nil
}

func (f *statefulFirewall) serveConnection(connection net.Conn, generation int32) {
	defer connection.Close()
	for reader := bufio.NewReader(connection); ; {
		request, err := http.ReadRequest(reader)
		if err != nil || generation != f.generation.Load() {
			_, _ = io.Copy(io.Discard, reader) // It ends when the client closes the connection.
			return
		}
		time.Sleep(5 * time.Millisecond) // Concurrent requests each need a connection.
		request.URL.Host = request.Host
		if f.serveRequest(connection, request) != nil {
			return
		}
	}
}

func (f *statefulFirewall) serveRequest(connection net.Conn, request *http.Request) error {
	response, err := f.cluster.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	response.ContentLength, response.TransferEncoding = -1, []string{"chunked"}
	return response.Write(connection)
}

func TestCallsSucceedAfterAFirewallDropsIdleConnections(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		firewall := &statefulFirewall{cluster: cluster}
		transport := &http.Transport{DialContext: firewall.dialConnection, MaxIdleConnsPerHost: 320}
		defer transport.CloseIdleConnections()
		client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: transport})
		requireSuccess(t, err)
		defer client.Close()
		session := client.NewSession()
		readConcurrently := func(readCount int) {
			var reads sync.WaitGroup
			for range readCount {
				reads.Go(func() {
					if _, _, err := readName(t.Context(), session); err != nil {
						t.Errorf("one of %d reads failed: %v", readCount, err)
					}
				})
			}
			reads.Wait()
			time.Sleep(5 * time.Second)
		}
		readConcurrently(300)
		dialCount := firewall.dialCount.Load()
		if readConcurrently(1); dialCount < 100 || firewall.dialCount.Load() != dialCount {
			t.Errorf("dialCount rose from %d to %d without a fault, expected at least 100 reused connections", dialCount, firewall.dialCount.Load())
		}
		for _, readCount := range []int{1, 300} {
			firewall.generation.Add(1)
			readConcurrently(readCount)
			readConcurrently(300)
		}
		firewall.generation.Add(1)
		_, err = session.Write(t.Context(), cluster.admin, createPostsOfSize(250)...)
		requireSuccess(t, err)
	})
}

func refuseConnection(exchange) ([]byte, error) { return nil, errors.New("connection refused") }

// The nonce exchange that all reads wait for starts during the outage, and fails at the live endpoints.
func TestReadsSucceedAfterAnOutageWhileMostEndpointsStayDead(t *testing.T) {
	for name, test := range map[string]struct {
		serveDead interceptor
		liveCount int
	}{"refusing": {refuseConnection, 1}, "silent": {hang, 2}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const outage, interval = 2 * time.Second, 250 * time.Millisecond
				hosts, endpoints := listHosts(14)
				cluster.intercept(refuseConnection, hosts...)
				var sessions []*proofjoin.Session
				for range 20 {
					sessions = append(sessions, cluster.openSession(proofjoin.Options{Endpoints: endpoints}))
				}
				var calls sync.WaitGroup
				for elapsed := time.Duration(0); elapsed < 2*outage; elapsed += interval {
					if elapsed == outage {
						cluster.intercept(nil, hosts[:test.liveCount]...)
						cluster.intercept(test.serveDead, hosts[test.liveCount:]...)
					}
					for _, session := range sessions {
						calls.Go(func() {
							if _, _, err := readName(t.Context(), session); err != nil && elapsed >= outage {
								t.Errorf("a read that started %v after the outage failed: %v", elapsed-outage, err)
							}
						})
					}
					time.Sleep(interval)
				}
				calls.Wait()
			})
		})
	}
}

// The steady reads use half of the slots. The burst needs the other half.
func TestQueuedReadsUseTheFreeSlots(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{Endpoints: []string{"http://r0"}, MaxInFlight: 8})
		cluster.delayQueries(func() time.Duration { return 400 * time.Millisecond })
		requireName(t, session, "")
		var readers sync.WaitGroup
		var failedCount atomic.Int32
		readProfile := func() {
			if _, _, err := readName(t.Context(), session); err != nil {
				failedCount.Add(1)
			}
		}
		for range 40 {
			readers.Go(readProfile)
		}
		for range 110 {
			readers.Go(readProfile)
			time.Sleep(100 * time.Millisecond)
		}
		if readers.Wait(); failedCount.Load() > 0 {
			t.Errorf("%d reads failed, expected none", failedCount.Load())
		}
	})
}
