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

// startNarrowFixture starts 4 voters, each with an uplink of 10 Mbit/s to the others.
func startNarrowFixture(t *testing.T) *fixture {
	const uplinkBytesPerSecond = 1_250_000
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
	return newFixture(t, running, proofjoin.Options{})
}

// listLargeOperations returns a write of 1 MB for key. A second execution would fail its conditions.
func listLargeOperations(key *proofjoin.Key) []proofjoin.Operation {
	const postCount, textBytes = 62, 16_000
	var posts []proofjoin.Operation
	for number := range postCount {
		posts = append(posts, social.PutPost(social.Draft{ID: fmt.Sprint(number), Owner: key.Account, Topic: "t", Text: strings.Repeat("x", textBytes)}).IfAbsent())
	}
	return posts
}

// The leader's uplink of 10 Mbit/s needs 2.4 s for the three copies of the write, and its followers wait 1.4 s for a commit.
func TestLargeWriteOnNarrowUplinksCausesNoElection(t *testing.T) {
	t.Parallel()
	f := startNarrowFixture(t)
	key := f.createAccounts(1)[0]
	hasLeader := func(status api.Status) bool { return status.Leader != nil }
	term := f.waitForStatus(0, "knows a leader", hasLeader).Term

	posts := listLargeOperations(key)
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

// The replica that received the write has acknowledged its upload before the first segment.
func TestSplitWriteAppliesOnceIfAReplicaFailsBetweenItsSegments(t *testing.T) {
	t.Parallel()
	for name, killsLeader := range map[string]bool{"leader": true, "receiver": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startNarrowFixture(t)
			key := f.createAccounts(1)[0]
			leader := f.findLeader()
			receiver, other := (leader+1)%len(f.Replicas), (leader+2)%len(f.Replicas)
			client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: []string{f.getEndpoint(receiver), f.getEndpoint(other)}, Timeout: 25 * time.Second})
			forwardedCount := f.fetchCounter(receiver, "writes_forwarded_total")
			pending, err := client.NewSession().Submit(t.Context(), key, listLargeOperations(key)...)
			requireNoError(t, err)
			clustertest.WaitUntil(t, "two segments are stored", func() error {
				// Each segment counts as a write, and so does the creation of the account.
				if count := f.fetchCounter(other, "writes_executed_total"); count < 3 {
					return fmt.Errorf("%d writes have executed, expected at least 3", count)
				}
				return nil
			})
			killed := receiver
			if killsLeader {
				killed = leader
			} else if f.fetchCounter(receiver, "writes_forwarded_total") == forwardedCount {
				killed = other
			}
			f.Replicas[killed].Kill()
			_, err = pending.Wait(t.Context())
			requireNoError(t, err)

			// The killed replica replays all segments, and stops if its root differs.
			f.startReplicas(killed)
			f.mustWriteProfiles(1)
			f.requireAcknowledged(killed)
		})
	}
}

// The follower's uplink would need 24 s for the flood.
func TestFloodThroughAFollowerDoesNotBlockOtherAccounts(t *testing.T) {
	t.Parallel()
	const floodCount = 30
	f := startNarrowFixture(t)
	keys, follower := f.createAccounts(2), (f.findLeader()+1)%len(f.Replicas)
	endpoints := []string{f.getEndpoint(follower)}
	flooder, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: endpoints, Timeout: 25 * time.Second})
	var flood sync.WaitGroup
	defer flood.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range floodCount {
		flood.Go(func() { _, _ = flooder.NewSession().Write(ctx, keys[0], listLargeOperations(keys[0])...) }) // Most are refused.
	}
	clustertest.WaitUntil(t, "the follower has the flood", func() error {
		if count := f.fetchCounter(follower, "writes_forwarded_total"); count < floodCount*2/3 {
			return fmt.Errorf("%d writes were forwarded, expected at least %d", count, floodCount*2/3)
		}
		return nil
	})
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Endpoints: endpoints, Timeout: 12 * time.Second})
	_, err := client.NewSession().Write(t.Context(), keys[1], social.PutProfile(keys[1].Account, "", ""))
	requireNoError(t, err)
}
