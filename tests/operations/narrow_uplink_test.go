package operations

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

const uplinkPacketBytes = 4 << 10

// throttledReader shares the bandwidth of uplink with the other connections of a replica.
type throttledReader struct {
	ctx    context.Context
	source io.Reader
	uplink *rate.Limiter
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), uplinkPacketBytes)])
	if err != nil {
		return count, err
	}
	return count, r.uplink.WaitN(r.ctx, count)
}

// startThrottledProxy returns an address that forwards connections to target. What the dialer sends passes uplink.
func startThrottledProxy(t *testing.T, target string, uplink *rate.Limiter) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	context.AfterFunc(t.Context(), func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				accepted.Close()
				continue
			}
			copyUntilClosed := func(destination net.Conn, source io.Reader) {
				_, _ = io.Copy(destination, source) // The replicas dial again after any error.
				destination.Close()
			}
			go copyUntilClosed(accepted, dialed)
			go copyUntilClosed(dialed, throttledReader{t.Context(), accepted, uplink})
		}
	}()
	return listener.Addr().String()
}

// The leader's uplink of 10 Mbit/s needs 2.4 s for the three copies of the write, and its followers wait 1.4 s for a commit.
func TestLargeWriteOnNarrowUplinksCausesNoElection(t *testing.T) {
	t.Parallel()
	const uplinkBytesPerSecond, postCount, textBytes = 1_250_000, 62, 16_000
	running := clustertest.Init(t, cluster.InitOptions{Replicas: 4})
	for _, process := range running.Replicas {
		loaded, uplink := loadConfig(t, process), rate.NewLimiter(uplinkBytesPerSecond, 4*uplinkPacketBytes)
		loaded.Peers = nil
		for _, peer := range running.Replicas {
			loaded.Peers = append(loaded.Peers, startThrottledProxy(t, loadConfig(t, peer).PeerListen, uplink))
		}
		requireNoError(t, loaded.Save(process.Directory))
	}
	clustertest.StartAll(t, running)
	f := newFixture(t, running, proofjoin.Options{})
	key := f.createAccounts(1)[0]
	hasLeader := func(status api.Status) bool { return status.Leader != nil }
	term := f.waitForStatus(0, "knows a leader", hasLeader).Term

	var posts []proofjoin.Operation
	for number := range postCount {
		posts = append(posts, social.PutPost(social.Draft{ID: fmt.Sprint(number), Owner: key.Account, Topic: "t", Text: strings.Repeat("x", textBytes)}).IfAbsent())
	}
	var largeWrite sync.WaitGroup
	ctx, finish := context.WithCancel(t.Context())
	start := time.Now()
	largeWrite.Go(func() {
		defer finish()
		if _, err := f.client.NewSession().Write(t.Context(), key, posts...); err != nil {
			t.Errorf("the large write: %v", err)
		}
	})
	smallCount := 0
	for ; ctx.Err() == nil; smallCount++ {
		if err := f.writeProfiles(f.session, 1); err != nil {
			t.Errorf("a small write: %v", err)
		}
	}
	largeWrite.Wait()
	t.Logf("the large write took %v, beside %d small ones", time.Since(start), smallCount)
	if finalTerm := f.waitForStatus(0, "knows a leader", hasLeader).Term; finalTerm != term {
		t.Errorf("the term is %d, expected %d", finalTerm, term)
	}
}
