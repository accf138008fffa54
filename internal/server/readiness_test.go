package server

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A load balancer that assigns connections would otherwise keep a browser at this replica, which has no quorum.
func TestReplicaThatIsNotReadyEndsTheConnectionOfARefusal(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	settings.Memory = 512 << 20
	root := t.TempDir()
	requireNoError(t, cluster.Init(t.Context(), cluster.InitOptions{Directory: root, Replicas: 4, Settings: settings}))
	directory := cluster.ReplicaDirectory(root, 0)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := Run(t.Context(), Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Error(err)
		}
	})
	replicaConfig, err := config.Load(directory)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		if connection, err := net.Dial("tcp", replicaConfig.ClientListen); err == nil {
			connection.Close()
			break
		}
		requireNoError(t, ctx.Err())
	}

	body := new(api.QueryRequest).Append(nil)
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone()}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Post("https://"+replicaConfig.ClientListen+api.QueryPath, "", bytes.NewReader(body))
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || !response.Close {
		t.Errorf("HTTP/1.1 has status %d and Close %t, expected 503 and true", response.StatusCode, response.Close)
	}

	c := connectFrameClient(t, replicaConfig.ClientListen, tlsConfig)
	defer c.connection.Close()
	c.sendRequest(1, api.QueryPath, body)
	c.readUntil(func(frame http2.Frame) bool { return frame.Header().Type == http2.FrameGoAway })
	c.requireOutcome(1, "503")
}
