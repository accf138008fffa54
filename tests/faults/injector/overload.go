package injector

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/social/socialschema"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	overloadFactor = 3
	// capacityConcurrency keeps a replica busy without making it queue reads.
	capacityConcurrency = 16
	capacityTime        = 3 * time.Second
	overloadTime        = 8 * time.Second
	overloadCount       = 4
	// maxOverloadConnections bounds the requests in flight. It is above the limit of a replica with less than 4 GiB.
	maxOverloadConnections = 15_000
	// goodputLatency is the longest time of a response that counts as served.
	goodputLatency       = time.Second
	overloadRequestCount = 4096
)

// feedSender sends feed requests to one replica, without retries and without verifying the responses.
// The recorded clients verify that replica's answers meanwhile.
type feedSender struct {
	client *fasthttp.HostClient
	url    string
	bodies [][]byte
	// refusedCount counts typed refusals, and failedCount the requests without a response.
	sentCount, servedCount, refusedCount, failedCount atomic.Int64
}

// injectOverload offers one replica three times the rate that it served just before, overloadCount times. It measures
// the capacity before and after each overload, because a shared machine's speed drifts by more than the permitted loss.
// A reference replica gets no overload, so that a lasting loss of capacity cannot pass for such a drift.
func injectOverload(r *round) (func() error, error) {
	r.duration = 0
	target, targetErr := r.newFeedSender(r.order[0])
	reference, referenceErr := r.newFeedSender(r.order[1])
	if err := cmp.Or(targetErr, referenceErr); err != nil {
		return nil, err
	}
	before, err := r.fetchStatus(r.ctx, r.order[0])
	if err != nil {
		return nil, err
	}
	overload := &history.Overload{}
	for index := 0; ; index++ {
		overload.ReferenceCapacities = append(overload.ReferenceCapacities, reference.measureCapacity())
		capacity := target.measureCapacity()
		if overload.Capacities = append(overload.Capacities, capacity); index == overloadCount {
			break
		}
		phase := target.sendAtRate(overloadFactor * capacity)
		if capacity == 0 || phase.Sent < 0.95*overloadFactor*capacity {
			return nil, fmt.Errorf("sent %.0f feeds/s, expected %d times the capacity of %.0f; give the replicas fewer processors", phase.Sent, overloadFactor, capacity)
		}
		overload.Phases = append(overload.Phases, phase)
	}
	after, err := r.fetchStatus(r.ctx, r.order[0])
	if err != nil {
		return nil, err
	}
	overload.ElectionCount, r.fault.Overload = int(after.Term-before.Term), overload
	return nil, nil
}

func (r *round) newFeedSender(replica int) (*feedSender, error) {
	endpoint := r.manifest.Endpoints[replica]
	sender := &feedSender{url: endpoint + api.QueryPath, client: &fasthttp.HostClient{
		Addr: strings.TrimPrefix(endpoint, "http://"), MaxConns: maxOverloadConnections, ReadTimeout: 10 * time.Second, MaxIdemponentCallAttempts: 1,
		// The default dialer runs 1,000 dials at once, so that many lost SYNs would stop the load for a second.
		Dial: new(fasthttp.TCPDialer).Dial,
	}}
	reads := r.Dataset.NewReads(workload.Process{Count: 1, Run: r.Seed})
	for range overloadRequestCount {
		feed := reads.DrawSession(0).Query()
		arguments, err := query.Arguments{Limit: feed.Limit, Parameters: []query.Parameter{{Name: "subject", Value: feed.Subject}, {Name: "viewer", Value: feed.Viewer}}}.Append(nil)
		if err != nil {
			return nil, err
		}
		request := api.QueryRequest{SchemaHash: r.schema.Hash, Template: socialschema.GetFeedTemplate(socialschema.Timeline(feed.Kind), false), Arguments: arguments}
		sender.bodies = append(sender.bodies, request.Append(nil))
	}
	return sender, nil
}

func (s *feedSender) sendFeed() {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetMethod(http.MethodPost)
	request.SetRequestURI(s.url)
	request.SetBodyRaw(s.bodies[s.sentCount.Add(1)%overloadRequestCount])
	start := time.Now()
	switch err := s.client.Do(request, response); {
	case err != nil:
		s.failedCount.Add(1)
	case response.StatusCode() != http.StatusOK:
		s.refusedCount.Add(1)
	case time.Since(start) <= goodputLatency:
		s.servedCount.Add(1)
	}
}

// reset clears the counts and closes the connections, so that each measurement starts alike.
func (s *feedSender) reset() {
	s.client.CloseIdleConnections()
	for _, count := range []*atomic.Int64{&s.sentCount, &s.servedCount, &s.refusedCount, &s.failedCount} {
		count.Store(0)
	}
}

// measureCapacity returns the feeds per second of a closed loop.
func (s *feedSender) measureCapacity() float64 {
	defer s.reset()
	var group sync.WaitGroup
	start := time.Now()
	for range capacityConcurrency {
		group.Go(func() {
			for time.Since(start) < capacityTime {
				s.sendFeed()
			}
		})
	}
	group.Wait()
	return float64(s.servedCount.Load()) / time.Since(start).Seconds()
}

// sendAtRate runs an open loop. A request for which no connection is free does not count as sent.
func (s *feedSender) sendAtRate(rate float64) history.OverloadPhase {
	defer s.reset()
	var group sync.WaitGroup
	defer group.Wait()
	connections := make(chan struct{}, maxOverloadConnections)
	start := time.Now()
	for arrivalCount := 0; time.Since(start) < overloadTime; time.Sleep(time.Millisecond) {
		for dueCount := int(time.Since(start).Seconds() * rate); arrivalCount < dueCount; arrivalCount++ {
			select {
			case connections <- struct{}{}:
				group.Go(func() { s.sendFeed(); <-connections })
			default:
			}
		}
	}
	seconds := time.Since(start).Seconds()
	return history.OverloadPhase{
		Sent: float64(s.sentCount.Load()) / seconds, Goodput: float64(s.servedCount.Load()) / seconds,
		Refused: float64(s.refusedCount.Load()) / seconds, Failed: float64(s.failedCount.Load()) / seconds,
	}
}
