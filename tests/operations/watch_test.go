package operations

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// waitCounter counts the queries of a client, and its waits that are in flight or have been refused as overloaded.
type waitCounter struct {
	http.Transport
	queryCount, waitingCount, refusedCount atomic.Int64
}

func (c *waitCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.QueryPath {
		c.queryCount.Add(1)
	}
	if request.URL.Path != api.WaitPath {
		return c.Transport.RoundTrip(request)
	}
	c.waitingCount.Add(1)
	defer c.waitingCount.Add(-1)
	response, err := c.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusTooManyRequests {
		c.refusedCount.Add(1)
	}
	return response, err
}

// watchedFeed describes the newest answer of a watch.
type watchedFeed struct {
	description atomic.Value
	answerCount atomic.Int64
}

func startWatch(t *testing.T, client *proofjoin.Client, topic string) *watchedFeed {
	ctx, cancel := context.WithCancel(context.Background())
	watched, done := &watchedFeed{}, &sync.WaitGroup{}
	t.Cleanup(func() { cancel(); done.Wait() })
	done.Go(func() {
		for feed, err := range social.WatchFeed(ctx, client.NewSession(), social.FeedQuery{Topic: topic}) {
			description := fmt.Sprint(err)
			if err == nil {
				description = "posts:"
				for _, post := range feed.Posts() {
					description += fmt.Sprint(" ", post.ID, "/", post.LikeCount)
				}
			}
			watched.answerCount.Add(1)
			watched.description.Store(description)
		}
	})
	return watched
}

func (w *watchedFeed) waitFor(t *testing.T, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, "the watch has "+expected, func() error {
		if actual := w.description.Load(); actual != expected {
			return fmt.Errorf("it has %v", actual)
		}
		return nil
	})
}

func (f *fixture) mustWrite(operations ...proofjoin.Operation) {
	f.t.Helper()
	_, err := f.client.NewSession().Write(f.t.Context(), f.key, operations...)
	requireNoError(f.t, err)
}

func putPost(id, topic string) proofjoin.Operation {
	return social.PutPost(social.Draft{ID: id, Owner: "admin", Topic: topic})
}

func TestWatchReadsOnlyAfterAChangeAndSurvivesItsReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	counter := &waitCounter{}
	endpoints := []string{f.getEndpoint(0), f.getEndpoint(1)}
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Transport: counter, Endpoints: endpoints, MaxWait: api.MaxWaitTimeout})
	watched := startWatch(t, client, "quiet")
	watched.waitFor(t, "posts:")
	f.mustWrite(putPost("a", "quiet"))
	watched.waitFor(t, "posts: a/0")
	f.mustWrite(social.Like("admin", "a"))
	watched.waitFor(t, "posts: a/1")

	// A replica's first wait ends at once, because it has no keys of earlier blocks, and each read may be hedged.
	const unrelatedCount, maxQueryCount = 20, 8
	startCount := counter.queryCount.Load()
	for index := range unrelatedCount {
		f.mustWrite(putPost(fmt.Sprint(index), "busy"), social.Like("admin", fmt.Sprint(index)))
	}
	if count := counter.queryCount.Load() - startCount; count > maxQueryCount || watched.answerCount.Load() != 3 {
		t.Fatalf("%d unrelated blocks caused %d queries, and there are %d answers, expected at most %d and 3", unrelatedCount, count, watched.answerCount.Load(), maxQueryCount)
	}

	// One of the two replicas holds the wait. The first releases it as it stops, and the second crashes.
	requireNoError(t, f.Replicas[0].Stop())
	clustertest.StartAll(t, f.Cluster)
	f.Replicas[1].Kill()
	f.mustWrite(putPost("b", "quiet"))
	watched.waitFor(t, "posts: b/0 a/1")
}

func TestWatchSeesAChangeOfHasMoreBeyondItsRange(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{MaxWait: api.MaxWaitTimeout})
	f.mustWrite(putPost("b", "t"))
	posts := proofjoin.From("posts").OrderBy("id").Limit(1)
	for outsideID, builder := range map[string]proofjoin.Builder{
		"c": posts.Where("id", proofjoin.LessOrEqual, "b"),
		"a": posts.Where("id", proofjoin.GreaterOrEqual, "b").Descending(),
	} {
		// The context ends before any wait reaches its timeout.
		ctx, cancel := context.WithTimeout(t.Context(), api.MaxWaitTimeout)
		t.Cleanup(cancel)
		operations, answerCount := []proofjoin.Operation{putPost(outsideID, "t"), social.DeletePost(outsideID)}, 0
		for result, err := range client.NewSession().Watch(ctx, builder.Build()) {
			if requireNoError(t, err); result.HasMore() != (answerCount == 1) {
				t.Fatalf("HasMore of answer %d is %t, expected true only for answer 1", answerCount, result.HasMore())
			}
			if answerCount == len(operations) {
				break
			}
			f.mustWrite(operations[answerCount])
			answerCount++
		}
	}
}

// silentWaits is a transport on which no wait is ever answered.
type silentWaits struct{ http.Transport }

func (s *silentWaits) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.WaitPath {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return s.Transport.RoundTrip(request)
}

func TestWatchDoesNotDependOnTheAnswerToAWait(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Transport: &silentWaits{}, MaxWait: time.Millisecond})
	watched := startWatch(t, client, "t")
	watched.waitFor(t, "posts:")
	f.mustWrite(putPost("a", "t"))
	watched.waitFor(t, "posts: a/0")
}

func TestReplicaWithoutAQuorumOrThatStopsReleasesItsWaiters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	// A wait ends with success while the replica lacks the keys of its blocks, and otherwise only at its timeout.
	waitForRefusal := func(index int, fault func()) api.Code {
		for {
			status := f.waitForStatus(index, "it answers", func(api.Status) bool { return true })
			request := api.WaitRequest{Root: api.RootSelector{MinHeight: status.CertifiedHeight}, Timeout: api.MaxWaitTimeout}
			// The fault must meet a wait that the replica holds, not the time between two requests.
			start, refusal, faultTimer := time.Now(), api.Refusal{}, time.AfterFunc(time.Second, fault)
			result := sendRequest(t, http.MethodPost, f.getEndpoint(index)+api.WaitPath, bytes.NewReader(request.Append(nil)))
			if faultTimer.Stop(); result.statusCode != http.StatusOK {
				requireNoError(t, refusal.Decode(result.body))
				return refusal.Code
			} else if time.Since(start) >= api.MaxWaitTimeout {
				t.Fatal("the wait reached its timeout, expected a refusal")
			}
		}
	}
	if code := waitForRefusal(0, func() { _ = f.Replicas[0].Stop() }); code != api.Unavailable { // The refusal shows the stop.
		t.Errorf("a replica that stops refused with %v, expected %v", code, api.Unavailable)
	}
	if code := waitForRefusal(1, f.Replicas[2].Kill); code != api.Lagging {
		t.Errorf("a replica without a quorum refused with %v, expected %v", code, api.Lagging)
	}
}

func TestWaitersLeaveConnectionsForOtherRequests(t *testing.T) {
	t.Parallel()
	const maxConnections, watchCount = 400, 260
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{MaxConnections: maxConnections}})
	counter := &waitCounter{}
	client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Transport: counter, MaxWait: api.MaxWaitTimeout})
	var watches []*watchedFeed
	for range watchCount {
		watches = append(watches, startWatch(t, client, "t"))
	}
	clustertest.WaitUntil(t, "half of the connections wait, and further waits are refused", func() error {
		if waiting, refused := counter.waitingCount.Load(), counter.refusedCount.Load(); waiting != maxConnections/2 || refused == 0 {
			return fmt.Errorf("%d wait and %d were refused", waiting, refused)
		}
		return nil
	})
	f.mustWrite(putPost("a", "t"))
	for _, watched := range watches {
		watched.waitFor(t, "posts: a/0")
	}
}

// BenchmarkWaiters has each of many clients watch a feed of its own. One iteration is a post to one of those feeds.
func BenchmarkWaiters(b *testing.B) {
	for _, watchCount := range []int{1, 4000} {
		b.Run(fmt.Sprint(watchCount), func(b *testing.B) {
			f := startFixture(b, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 4 << 30}})
			counter, delivered := &waitCounter{Transport: http.Transport{MaxIdleConnsPerHost: watchCount}}, make(chan time.Time, 1)
			client, _ := clustertest.OpenClient(b, f.Cluster, proofjoin.Options{Transport: counter})
			for index := range watchCount {
				go func() {
					for feed, err := range social.WatchFeed(b.Context(), client.NewSession(), social.FeedQuery{Topic: fmt.Sprint(index), Viewer: "admin"}) {
						if err == nil && feed.Len() > 0 {
							delivered <- time.Now()
						}
					}
				}()
				time.Sleep(proofjoin.DefaultMaxWait / 5000) // The timeouts of real clients are spread out too.
			}
			var delays, writeTimes []time.Duration
			first, startTime := f.waitForStatus(0, "it answers", func(api.Status) bool { return true }), time.Now()
			for b.Loop() {
				writeStart := time.Now()
				f.mustWrite(putPost(fmt.Sprint(len(delays)), fmt.Sprint(len(delays)*37%watchCount)))
				receiptTime := time.Now()
				delays, writeTimes = append(delays, (<-delivered).Sub(receiptTime)), append(writeTimes, receiptTime.Sub(writeStart))
			}
			last := f.waitForStatus(0, "it answers", func(api.Status) bool { return true })
			slices.Sort(delays)
			slices.Sort(writeTimes)
			b.ReportMetric((last.CPUSeconds-first.CPUSeconds)/time.Since(startTime).Seconds(), "replica-cores")
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "ms-after-receipt-p50")
			b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "ms-after-receipt-p99")
			b.ReportMetric(writeTimes[len(delays)*99/100].Seconds()*1000, "write-ms-p99")
			b.ReportMetric(float64(counter.refusedCount.Load()), "refused-waits")
		})
	}
}
