package sdk

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// limitingProxy answers a request above maxBodyBytes as nginx does, with status 413 and a page that is no refusal.
type limitingProxy struct {
	cluster      *fakeCluster
	maxBodyBytes int64
	refusalCount atomic.Int64
}

func (p *limitingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength <= p.maxBodyBytes {
		return p.cluster.RoundTrip(request)
	}
	p.refusalCount.Add(1)
	recorder := httptest.NewRecorder()
	http.Error(recorder, "<html>413 Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
	return recorder.Result(), nil
}

// writeThroughProxy writes a note with each of textLengths at the same instant, and returns the error of each.
func writeThroughProxy(t *testing.T, proxy *limitingProxy, textLengths []int) (errs []error) {
	proxy.cluster.apply(proxy.cluster.declareNotes("", `,{"name":"body","type":"string","optional":true,"max_bytes":65536}`))
	client, err := proofjoin.NewClient(proxy.cluster.manifest.Marshal(), proofjoin.Options{Transport: proxy})
	requireSuccess(t, err)
	defer client.Close()
	session := client.NewSession()
	var writes []*proofjoin.PendingWrite
	for index, length := range textLengths {
		pending, err := session.Submit(t.Context(), proxy.cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(index), "body": strings.Repeat("x", length)}))
		requireSuccess(t, err)
		writes = append(writes, pending)
	}
	var previousHeight uint64
	for index, pending := range writes {
		receipt, err := pending.Wait(t.Context())
		if isSplit := proxy.refusalCount.Load() > 0; isSplit && err == nil && receipt.Height < previousHeight {
			t.Errorf("write %d has height %d, expected at least %d, that of an earlier write", index, receipt.Height, previousHeight)
		}
		previousHeight = max(previousHeight, receipt.Height)
		errs = append(errs, err)
	}
	return errs
}

func TestJoinedWritesStayWithinTheDefaultLimitOfNginx(t *testing.T) {
	// 1,024 writes of about 1 KiB have the most length prefixes.
	for length, count := range map[int]int{60_000: 48, 860: 1100} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				proxy := &limitingProxy{cluster: cluster, maxBodyBytes: 1 << 20}
				requireSuccess(t, errors.Join(writeThroughProxy(t, proxy, slices.Repeat([]int{length}, count))...))
				if refusalCount := proxy.refusalCount.Load(); refusalCount > 0 {
					t.Errorf("the proxy refused %d requests with writes of %d bytes, expected 0", refusalCount, length)
				}
			})
		})
	}
}

func TestOnlyAWriteAboveTheLimitOfAProxyFails(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const largeIndex = 13
		textLengths, start := slices.Repeat([]int{10_000}, 37), time.Now()
		textLengths[largeIndex] = 40_000
		errs := writeThroughProxy(t, &limitingProxy{cluster: cluster, maxBodyBytes: 32 << 10}, textLengths)
		if err := errs[largeIndex]; !errors.Is(err, proofjoin.ErrInvalidRequest) || !strings.Contains(err.Error(), "body limit of a proxy") {
			t.Errorf("the error of the large write is %v, expected an invalid request that names the proxy", err)
		}
		requireSuccess(t, errors.Join(slices.Delete(errs, largeIndex, largeIndex+1)...))
		if elapsed := time.Since(start); elapsed > proofjoin.DefaultTimeout/2 {
			t.Errorf("the writes took %v of simulated time, expected no wait for the timeout", elapsed)
		}
	})
}

func TestClientRemembersTheLimitOfAProxyForAMinute(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", `,{"name":"body","type":"string","optional":true,"max_bytes":65536}`))
		proxy := &limitingProxy{cluster: cluster, maxBodyBytes: 100_000}
		client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: proxy})
		requireSuccess(t, err)
		defer client.Close()
		session := client.NewSession()
		countRefusals := func() int64 {
			var writes []*proofjoin.PendingWrite
			for index := range 64 {
				pending, err := session.Submit(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(index), "body": strings.Repeat("x", 10_000)}))
				requireSuccess(t, err)
				writes = append(writes, pending)
			}
			for _, pending := range writes {
				_, err := pending.Wait(t.Context())
				requireSuccess(t, err)
			}
			return proxy.refusalCount.Swap(0)
		}
		// The bisection takes more than one batch.
		if refusalCount := countRefusals() + countRefusals(); refusalCount == 0 {
			t.Fatal("the proxy refused no request, expected some")
		}
		time.Sleep(30 * time.Second)
		if refusalCount := countRefusals(); refusalCount > 0 {
			t.Errorf("after 30 s the proxy refused %d requests, expected 0", refusalCount)
		}
		time.Sleep(time.Minute)
		if countRefusals() == 0 {
			t.Error("after 90 s the proxy refused no request, expected the client to try a larger one")
		}
	})
}

func TestFalseRefusalOfASmallBatchDoesNotFailALargeOne(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", ""))
		proxy := &limitingProxy{cluster: cluster}
		client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: proxy})
		requireSuccess(t, err)
		defer client.Close()
		session := client.NewSession()
		for _, step := range []struct{ maxBodyBytes, writeCount int64 }{{200, 2}, {1 << 20, 200}} {
			proxy.maxBodyBytes = step.maxBodyBytes
			var writes []*proofjoin.PendingWrite
			for index := range step.writeCount {
				pending, err := session.Submit(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint(index)}))
				requireSuccess(t, err)
				writes = append(writes, pending)
			}
			for _, pending := range writes {
				_, err := pending.Wait(t.Context())
				requireSuccess(t, err)
			}
		}
		if proxy.refusalCount.Load() == 0 {
			t.Error("the proxy refused no request, expected that of the first two writes")
		}
	})
}

func TestRefreshAboveTheLimitOfAProxyOmitsItsFingerprints(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		feedQuery, proxy := cluster.applyLongPosts(), &limitingProxy{cluster: cluster, maxBodyBytes: 1 << 20}
		client, err := proofjoin.NewClient(cluster.manifest.Marshal(), proofjoin.Options{Transport: proxy})
		requireSuccess(t, err)
		defer client.Close()
		session := client.NewSession()
		first, _ := cluster.readAndCompare(session, feedQuery)
		const marginBytes = 32
		proxy.maxBodyBytes = int64(first.RequestBytes + marginBytes)
		if cluster.readAndCompare(session, feedQuery); proxy.refusalCount.Load() != 1 {
			t.Errorf("the proxy refused %d requests, expected only the one with fingerprints", proxy.refusalCount.Load())
		}
	})
}
