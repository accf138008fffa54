package operations

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// natProxy relays TCP connections. It stops reading those that precede its generation, without closing them.
type natProxy struct {
	t                           *testing.T
	generation, connectionCount atomic.Int32
}

// natWriter is one direction of a connection of natProxy.
type natWriter struct {
	proxy      *natProxy
	target     net.Conn
	generation int32
}

func (w natWriter) Write(data []byte) (int, error) {
	if w.generation != w.proxy.generation.Load() {
		<-w.proxy.t.Context().Done()
		return 0, net.ErrClosed
	}
	return w.target.Write(data)
}

func (p *natProxy) relayConnections(listener net.Listener, address string) {
	relay := func(target, source net.Conn, generation int32) {
		defer target.Close()
		_, _ = io.Copy(natWriter{p, target, generation}, source) // Any error ends the connection.
	}
	for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
		if replica, err := net.Dial("tcp", address); err == nil {
			p.connectionCount.Add(1)
			go relay(replica, client, p.generation.Load())
			go relay(client, replica, p.generation.Load())
		}
	}
}

func TestGoClientSharesOneHTTP2ConnectionAndReplacesADroppedOne(t *testing.T) {
	t.Parallel()
	path, tlsConfig := clustertest.CreateTLSFile(t)
	running := clustertest.Start(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{TLSCertificateFile: path, TLSKeyFile: path}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	proxy := &natProxy{t: t}
	go proxy.relayConnections(listener, loadConfig(t, running.Replicas[0]).ClientListen)
	f := newFixture(t, running, proofjoin.Options{TLSConfig: tlsConfig, Endpoints: []string{"https://" + listener.Addr().String()}})
	f.mustWriteProfiles(1)

	const callCount = 50
	earlierCount := proxy.connectionCount.Load()
	readConcurrently := func() {
		var reads sync.WaitGroup
		for range callCount {
			reads.Go(func() {
				if _, err := f.client.NewSession().FetchSchema(t.Context()); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	}
	if readConcurrently(); proxy.connectionCount.Load() > earlierCount+1 {
		t.Errorf("%d concurrent reads opened %d connections, expected at most 1", callCount, proxy.connectionCount.Load()-earlierCount)
	}
	proxy.generation.Add(1)
	readConcurrently()
	proxy.generation.Add(1)
	f.mustWriteProfiles(200) // This write is large enough to be uploaded by itself.
}
