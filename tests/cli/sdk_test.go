package cli_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/social"
)

// postAndRead writes a post and requires it at the top of the session's next feeds.
func postAndRead(t *testing.T, session *proofjoin.Session, key *proofjoin.Key, id string) {
	t.Helper()
	_, err := session.Write(t.Context(), key, social.PutPost(social.Draft{ID: id, Owner: "ada", Topic: "go", Text: "text of " + id}))
	requireSuccess(t, err)
	for range 20 {
		feed, err := social.ReadFeed(t.Context(), session, social.FeedQuery{Topic: "go"})
		requireSuccess(t, err)
		if feed.Len() == 0 || feed.GetEntry(0).ID() != id {
			t.Fatalf("the feed at height %d is %+v, expected it to start with post %s", feed.Height, feed.Posts(), id)
		}
	}
}

func TestSessionOutlastsTheFailureOfEachReplica(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{})
	client, key := clustertest.OpenClient(t, running, proofjoin.Options{})
	session := client.NewSession()
	for index, replica := range running.Replicas {
		if index%2 == 0 {
			replica.Pause()
		} else {
			replica.Kill()
		}
		postAndRead(t, session, key, fmt.Sprint("p", index))
		replica.Resume()
		clustertest.StartAll(t, running)
	}
}

func TestWriteWithoutAQuorumHasOneFinalOutcome(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{})
	client, key := clustertest.OpenClient(t, running, proofjoin.Options{Timeout: 2 * time.Second, WriteLifetime: 6 * time.Second})
	session := client.NewSession()
	_, err := session.FetchSchema(t.Context())
	requireSuccess(t, err)
	running.Replicas[0].Pause()
	running.Replicas[1].Pause()
	_, err = session.Write(t.Context(), key, social.PutPost(social.Draft{ID: "p", Owner: "ada", Topic: "go"}))
	unknown, isUnknown := errors.AsType[*proofjoin.UnknownOutcomeError](err)
	if !isUnknown {
		t.Fatalf("error is %v, expected an unknown outcome", err)
	}
	session.SetMaxAge(time.Second)
	if _, err := session.FetchSchema(t.Context()); !errors.Is(err, proofjoin.ErrStaleRoot) {
		t.Errorf("error is %v, expected a stale root", err)
	}
	running.Replicas[0].Resume()
	running.Replicas[1].Resume()
	later, _ := clustertest.OpenClient(t, running, proofjoin.Options{})
	session = later.NewSession()
	_, resolveErr := session.Resolve(t.Context(), unknown.ID)
	feed, err := social.ReadFeed(t.Context(), session, social.FeedQuery{Topic: "go"})
	requireSuccess(t, err)
	if isApplied := resolveErr == nil; isApplied != (feed.Len() == 1) || !isApplied && !errors.Is(resolveErr, proofjoin.ErrWriteRejected) {
		t.Errorf("the outcome is %v, and the feed has %d posts", resolveErr, feed.Len())
	}
}

func TestClientsWithWrongClocksAndLyingReplicas(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{})
	for index, offset := range []time.Duration{-time.Hour, -10 * time.Second, 10 * time.Second, time.Hour} {
		client, key := clustertest.OpenClient(t, running, proofjoin.Options{Clock: clustertest.NewOffsetClock(offset)})
		postAndRead(t, client.NewSession(), key, fmt.Sprint("skewed", index))
	}

	trusted, err := manifest.Load(running.ManifestPath())
	requireSuccess(t, err)
	proxy, err := tamper.NewProxy(trusted.Endpoints[0])
	requireSuccess(t, err)
	liar := httptest.NewServer(proxy)
	defer liar.Close()
	for name, attack := range map[string]tamper.Attack{"omit": tamper.Omit("posts"), "inject": tamper.Inject("posts"), "swap": tamper.Swap("posts"), "replay": tamper.Replay()} {
		proxy.SetAttack(attack)
		var lieCount atomic.Int32
		client, key := clustertest.OpenClient(t, running, proofjoin.Options{
			Endpoints: []string{liar.URL, trusted.Endpoints[1]},
			OnFailure: func(endpoint string, _ error) {
				if endpoint == liar.URL {
					lieCount.Add(1)
				}
			},
		})
		session := client.NewSession()
		for index := 0; lieCount.Load() == 0; index++ {
			if postAndRead(t, session, key, fmt.Sprint(name, index)); index == 20 {
				t.Fatalf("%s: no answer of the liar was refused", name)
			}
		}
	}
}

func TestPreferVerifiedRootKeepsItsHeightUntilAWrite(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.InitOptions{Replicas: 1})
	// A nonce exchange verifies a newer root, so it must not happen in the background.
	client, key := clustertest.OpenClient(t, running, proofjoin.Options{PreferVerifiedRoot: true, MaxAge: time.Minute, DistrustWallClock: true})
	session := client.NewSession()
	postAndRead(t, session, key, "first")
	height := session.Height()
	other, _ := clustertest.OpenClient(t, running, proofjoin.Options{})
	postAndRead(t, other.NewSession(), key, "second")
	feed, err := social.ReadFeed(t.Context(), session, social.FeedQuery{Topic: "go"})
	requireSuccess(t, err)
	if feed.Height != height {
		t.Errorf("the feed is at height %d, expected the verified height %d", feed.Height, height)
	}
	postAndRead(t, session, key, "third")
}
