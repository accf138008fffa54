package failover_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	chunkBytes = 4096
	// chunkTime gives the link 500 KB/s.
	chunkTime = 8 * time.Millisecond
)

// slowLink is a transport whose requests and responses share one link.
type slowLink struct {
	// occupied has the capacity 1.
	occupied      chan struct{}
	responseBytes int
	roundTrip     time.Duration
	// uploadPause follows each 32 KiB of a request.
	uploadPause time.Duration
	// If isFirstHostSlow, the first host that gets a request sends a byte in each 100 ms.
	isFirstHostSlow bool
	firstHost       atomic.Pointer[string]
	requestCount    atomic.Int32
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (l *slowLink) transmit(ctx context.Context, length int) (int, error) {
	l.occupied <- struct{}{}
	time.Sleep(chunkTime)
	<-l.occupied
	return min(length, chunkBytes), ctx.Err()
}

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	l.requestCount.Add(1)
	l.firstHost.CompareAndSwap(nil, &request.URL.Host)
	for buffer, sentBytes := make([]byte, chunkBytes), 0; ; sentBytes += chunkBytes {
		if sentBytes > 0 && sentBytes%(32<<10) == 0 {
			time.Sleep(l.uploadPause)
		}
		if _, err := request.Body.Read(buffer); err != nil {
			break
		}
		if _, err := l.transmit(request.Context(), chunkBytes); err != nil {
			return nil, err
		}
	}
	time.Sleep(l.roundTrip)
	body := readerFunc(func(buffer []byte) (int, error) {
		if l.isFirstHostSlow && *l.firstHost.Load() == request.URL.Host {
			time.Sleep(100 * time.Millisecond)
			return 1, request.Context().Err()
		}
		return l.transmit(request.Context(), len(buffer))
	})
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(l.responseBytes), Body: io.NopCloser(io.LimitReader(body, int64(l.responseBytes)))}, nil
}

// runOnLink passes test a function that makes one call over link and returns its duration.
func runOnLink(t *testing.T, link *slowLink, test func(t *testing.T, call func(requestBytes int) time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		link.occupied = make(chan struct{}, 1)
		pool, err := newPool(t.Context(), failover.Config{
			Endpoints: []string{"http://r0", "http://r1", "http://r2", "http://r3"}, ActiveCount: 1, MaxInFlight: maxInFlight, Transport: link,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(callTimeout) // The lingering attempts end.
		test(t, func(requestBytes int) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			start := time.Now()
			if _, err := pool.Call(ctx, failover.Request{Path: api.QueryPath, Prepare: func() ([]byte, failover.Verifier) {
				return make([]byte, requestBytes), func(*failover.Response) error { return nil }
			}}); err != nil {
				t.Error(err)
			}
			return time.Since(start)
		})
	})
}

func TestTransferOnASlowLinkIsNotHedged(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][2]int{{100, 1 << 20}, {1 << 20, 100}} {
		link := &slowLink{responseBytes: sizes[1]}
		runOnLink(t, link, func(t *testing.T, call func(int) time.Duration) {
			if duration := call(sizes[0]); link.requestCount.Load() != 1 {
				t.Errorf("%d bytes up and %d down took %d requests and %v, expected 1", sizes[0], sizes[1], link.requestCount.Load(), duration)
			}
		})
	}
}

func TestTricklingReplicaCostsOneCallHalfOfItsTime(t *testing.T) {
	t.Parallel()
	runOnLink(t, &slowLink{responseBytes: 1000, isFirstHostSlow: true}, func(t *testing.T, call func(int) time.Duration) {
		limit := callTimeout/2 + time.Second
		for index := range 20 {
			if duration := call(100); duration > limit {
				t.Errorf("call %d took %v of simulated time, expected at most %v", index, duration, limit)
			}
			limit = time.Second
			time.Sleep(time.Second)
		}
	})
}

func TestHedgeThatPrecedesTheFirstByteDoesNotShareTheLink(t *testing.T) {
	t.Parallel()
	link := &slowLink{responseBytes: 1, roundTrip: 100*time.Millisecond - 2*chunkTime}
	runOnLink(t, link, func(t *testing.T, call func(int) time.Duration) {
		call(100) // It sets the hedge delay to 300 ms.
		link.responseBytes, link.roundTrip = 1<<20, 400*time.Millisecond
		link.requestCount.Store(0)
		limit := link.roundTrip + time.Duration(link.responseBytes/chunkBytes)*chunkTime*5/4
		if duration := call(100); duration > limit || link.requestCount.Load() != 2 {
			t.Errorf("the call took %d requests and %v of simulated time, expected 2 and at most %v", link.requestCount.Load(), duration, limit)
		}
	})
}

func TestSlowUploadIsNotHedgedBetweenTwoReadsOfItsBody(t *testing.T) {
	t.Parallel()
	// net/http reads 32 KiB at a time, so this is 32 KiB/s.
	link := &slowLink{responseBytes: 100, uploadPause: time.Second}
	runOnLink(t, link, func(t *testing.T, call func(int) time.Duration) {
		if duration := call(140_000); link.requestCount.Load() != 1 {
			t.Errorf("the call took %d requests and %v, expected 1", link.requestCount.Load(), duration)
		}
	})
}
