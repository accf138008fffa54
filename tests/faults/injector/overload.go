package injector

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/api"
	"github.com/proofjoin/proofjoin/internal/query"
	"github.com/proofjoin/proofjoin/internal/workload"
	"github.com/proofjoin/proofjoin/social/socialschema"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	overloadFactor = 3
	// capacityConcurrency keeps a replica busy without making it queue reads.
	capacityConcurrency = 16
	capacityTime        = 3 * time.Second
	overloadTime        = 8 * time.Second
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

// injectOverload offers one replica three times the rate that it served just before.
func injectOverload(r *round) (func() error, error) {
	replica := r.order[0]
	r.duration = 0
	sender, err := r.newFeedSender(r.manifest.Endpoints[replica])
	if err != nil {
		return nil, err
	}
	defer sender.client.CloseIdleConnections()
	before, err := r.fetchStatus(r.ctx, replica)
	if err != nil {
		return nil, err
	}
	overload := &history.Overload{Capacity: sender.measureCapacity()}
	between, err := r.fetchStatus(r.ctx, replica)
	if err != nil {
		return nil, err
	}
	sender.sendAtRate(overloadFactor*overload.Capacity, overload)
	after, err := r.fetchStatus(r.ctx, replica)
	if err != nil {
		return nil, err
	}
	overload.ElectionCount, r.fault.Overload = int(after.Term-before.Term), overload
	overload.CapacityCores, overload.OverloadCores = computeCores(before, between), computeCores(between, after)
	if overload.Capacity == 0 || overload.Sent < 0.95*overloadFactor*overload.Capacity {
		return nil, fmt.Errorf("sent %.0f feeds/s, expected %d times the capacity of %.0f; give the replicas fewer processors", overload.Sent, overloadFactor, overload.Capacity)
	}
	return nil, nil
}

func computeCores(first, last api.Status) float64 {
	return (last.CPUSeconds - first.CPUSeconds) / last.Time.Sub(first.Time).Seconds()
}

func (r *round) newFeedSender(endpoint string) (*feedSender, error) {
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

// measureCapacity returns the feeds per second of a closed loop.
func (s *feedSender) measureCapacity() float64 {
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

// sendAtRate runs an open loop and sets the rates of result. A request for which no connection is free does not count as sent.
func (s *feedSender) sendAtRate(rate float64, result *history.Overload) {
	var group sync.WaitGroup
	defer group.Wait()
	connections := make(chan struct{}, maxOverloadConnections)
	s.sentCount.Store(0)
	s.servedCount.Store(0)
	s.refusedCount.Store(0)
	s.failedCount.Store(0)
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
	result.Sent, result.Goodput = float64(s.sentCount.Load())/seconds, float64(s.servedCount.Load())/seconds
	result.Refused, result.Failed = float64(s.refusedCount.Load())/seconds, float64(s.failedCount.Load())/seconds
}
