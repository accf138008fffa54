package failover_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	honestLatency = 2 * time.Millisecond
	maxInFlight   = 64
	callTimeout   = 10 * time.Second
)

// behavior answers one request with a body or an error.
type behavior func(*http.Request) (string, error)

func answerAfter(delay time.Duration, body string, err error) behavior {
	return func(request *http.Request) (string, error) {
		select {
		case <-request.Context().Done():
			return "", request.Context().Err()
		case <-time.After(delay):
			return body, err
		}
	}
}

func refuse(code api.Code) behavior { return answerAfter(honestLatency, "", api.Refusef(code, "no")) }

func answerHonestly() behavior { return answerAfter(honestLatency, "valid", nil) }

// fleet is a transport to simulated replicas, which are honest unless faults names their host.
type fleet struct {
	mutex         sync.Mutex
	faults        map[string]behavior
	requestCounts map[string]int
	total         int
}

func (f *fleet) RoundTrip(request *http.Request) (*http.Response, error) {
	f.mutex.Lock()
	answer := f.faults[request.URL.Host]
	f.requestCounts[request.URL.Host]++
	f.total++
	f.mutex.Unlock()
	if answer == nil {
		answer = answerHonestly()
	}
	body, err := answer(request)
	recorder := httptest.NewRecorder()
	var refusal *api.Refusal
	if errors.As(err, &refusal) {
		recorder.WriteHeader(refusal.Code.HTTPStatus())
		body = string(refusal.Append(nil))
	} else if err != nil {
		return nil, err
	}
	_, err = recorder.WriteString(body)
	return recorder.Result(), err
}

// setFault gives the first count replicas a behavior, and resets the counts.
func (f *fleet) setFault(count int, fault behavior) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults, f.requestCounts, f.total = map[string]behavior{}, map[string]int{}, 0
	for index := range count {
		f.faults[fmt.Sprint("r", index)] = fault
	}
}

func newFleet(t *testing.T, replicaCount, activeCount int) (*fleet, *classPool) {
	return newConfiguredFleet(t, replicaCount, failover.Config{ActiveCount: activeCount})
}

// classPool gives all its calls one class.
type classPool struct {
	*failover.Pool
	class failover.Class
}

func newPool(ctx context.Context, config failover.Config) (*classPool, error) {
	pool, err := failover.NewPool(ctx, config)
	return &classPool{Pool: pool}, err
}

func (p *classPool) Call(ctx context.Context, request failover.Request) (*failover.Response, error) {
	request.Class = p.class
	return p.Pool.Call(ctx, request)
}

func newWriteFleet(t *testing.T, replicaCount int) (*fleet, *classPool) {
	return newClassFleet(t, replicaCount, failover.Write, failover.Config{ActiveCount: replicaCount})
}

func newConfiguredFleet(t *testing.T, replicaCount int, config failover.Config) (*fleet, *classPool) {
	return newClassFleet(t, replicaCount, failover.Read, config)
}

// newClassFleet gives each endpoint maxInFlight slots for reads or for writes.
func newClassFleet(t *testing.T, replicaCount int, class failover.Class, config failover.Config) (*fleet, *classPool) {
	replicas := new(fleet)
	replicas.setFault(0, nil)
	config.MaxInFlight, config.Transport = maxInFlight, replicas
	if class == failover.Write {
		config.MaxInFlight /= failover.WriteSlotFactor
	}
	for index := range replicaCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("http://r", index))
	}
	pool, err := newPool(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	pool.class = class
	return replicas, pool
}

func call(ctx context.Context, pool *classPool, preferred string) error {
	_, err := fetchResponse(ctx, pool, preferred)
	return err
}

func fetchResponse(ctx context.Context, pool *classPool, preferred string) (*failover.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return pool.Call(ctx, failover.Request{Path: api.QueryPath, Preferred: preferred, Prepare: func() ([]byte, failover.Verifier) {
		return []byte("request"), func(response *failover.Response) error {
			if string(response.Body()) != "valid" {
				return failover.Fail(failover.Invalid, errors.New("wrong body"))
			}
			return nil
		}
	}})
}

// offerLoad starts a call every millisecond. It returns the number that failed and the longest latency.
func offerLoad(ctx context.Context, pool *classPool, callCount int) (failureCount int, maxLatency time.Duration) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for range callCount {
		calls.Go(func() {
			start := time.Now()
			err := call(ctx, pool, "")
			mutex.Lock()
			defer mutex.Unlock()
			if maxLatency = max(maxLatency, time.Since(start)); err != nil {
				failureCount++
			}
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	synctest.Wait() // Attempts that outlive their call have been counted.
	return failureCount, maxLatency
}

func TestFaultyReplicaIsHiddenAvoidedAndUsedAgain(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]behavior{
		"dead":           answerAfter(0, "", errors.New("connection refused")),
		"paused":         answerAfter(time.Hour, "", nil),
		"slow":           answerAfter(500*time.Millisecond, "valid", nil),
		"lying":          answerAfter(honestLatency, "forged", nil),
		"lagging":        refuse(api.Lagging),
		"overloaded":     refuse(api.Overloaded),
		"starting":       refuse(api.Unavailable),
		"false refusals": refuse(api.BadRequest),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newFleet(t, 4, 4)
				offerLoad(t.Context(), pool, 100)
				replicas.setFault(1, fault)
				failureCount, maxLatency := offerLoad(t.Context(), pool, 5000)
				t.Logf("%d of 5,000 calls reached the replica; the longest took %v of simulated time", replicas.requestCounts["r0"], maxLatency)
				if failureCount > 0 || maxLatency > 40*time.Millisecond || replicas.requestCounts["r0"] > 50 {
					t.Errorf("%d calls failed; expected none, within 40ms, and at most 50 requests to the replica", failureCount)
				}
				replicas.setFault(0, nil)
				time.Sleep(time.Minute)
				if offerLoad(t.Context(), pool, 1000); replicas.requestCounts["r0"] < 150 {
					t.Errorf("the recovered replica got %d of 1,000 requests, expected about a quarter", replicas.requestCounts["r0"])
				}
			})
		})
	}
}

func TestMinorityOfSixtyIsHidden(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]behavior{"paused": answerAfter(time.Hour, "", nil), "lagging": refuse(api.Lagging)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newFleet(t, 60, 60)
				offerLoad(t.Context(), pool, 100)
				replicas.setFault(29, fault)
				failureCount, maxLatency := offerLoad(t.Context(), pool, 5000)
				t.Logf("5,000 calls took %d requests; the longest took %v of simulated time", replicas.total, maxLatency)
				if failureCount > 0 {
					t.Errorf("%d calls failed, expected none", failureCount)
				}
			})
		})
	}
}

func TestOnlyActiveEndpointsAreUsedWhileTheyWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 1000, 4)
		if offerLoad(t.Context(), pool, 1000); len(replicas.requestCounts) != 4 || replicas.total != 1000 {
			t.Errorf("1,000 calls took %d requests to %d replicas, expected 1,000 to 4", replicas.total, len(replicas.requestCounts))
		}
	})
}

func TestOverloadIsNotAmplified(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		replicaCount int
		fault        behavior
	}{
		"all shed":             {4, refuse(api.Overloaded)},
		"sixty shed":           {60, refuse(api.Overloaded)},
		"load balancer sheds":  {1, refuse(api.Overloaded)},
		"all lag":              {4, refuse(api.Lagging)},
		"all queue for 150 ms": {4, answerAfter(150*time.Millisecond, "valid", nil)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replicas, pool := newFleet(t, scenario.replicaCount, scenario.replicaCount)
				offerLoad(t.Context(), pool, 100)
				replicas.setFault(scenario.replicaCount, scenario.fault)
				offerLoad(t.Context(), pool, 10_000)
				t.Logf("10,000 calls took %d requests", replicas.total)
				if replicas.total > 11_500 {
					t.Error("expected at most 15% more requests than calls")
				}
			})
		})
	}
}

func TestRefusalIsFinalOnceAMajorityAgrees(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 4, 4)
		replicas.setFault(4, refuse(api.TooLarge))
		var failure *failover.Failure
		if err := call(t.Context(), pool, ""); !errors.As(err, &failure) || failure.Kind != failover.Refused || replicas.total != 3 {
			t.Errorf("error is %v after %d requests, expected a refusal after 3", err, replicas.total)
		}
		replicas.setFault(4, refuse(api.Unavailable))
		replicas.faults["r0"] = refuse(api.TooLarge)
		if err := call(t.Context(), pool, ""); !errors.As(err, &failure) || failure.Kind != failover.Unreachable {
			t.Errorf("error is %v, expected one replica's refusals not to be final", err)
		}
	})
}

func TestRefusalBehindLoadBalancersIsFinalAfterEightRoutes(t *testing.T) {
	t.Parallel()
	for endpointCount := 1; endpointCount <= 2; endpointCount++ {
		synctest.Test(t, func(t *testing.T) {
			balancers, pool := newFleet(t, endpointCount, endpointCount)
			balancers.setFault(endpointCount, refuse(api.NotRetained))
			start := time.Now()
			var failure *failover.Failure
			if err := call(t.Context(), pool, ""); !errors.As(err, &failure) || failure.Kind != failover.Refused || balancers.total != 8 {
				t.Errorf("error is %v after %d requests, expected a refusal after 8", err, balancers.total)
			}
			if elapsed := time.Since(start); elapsed > 8*honestLatency {
				t.Errorf("the call took %v of simulated time, expected no backoff", elapsed)
			}
		})
	}
}

func TestRefusalIsFinalWithoutTheEndpointsThatLeft(t *testing.T) {
	t.Parallel()
	for refuserCount, expected := range []failover.Kind{failover.Unreachable, failover.Unreachable, failover.Unreachable, failover.Refused} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 4, 4)
			if err := pool.SetEndpoints(api.EndpointList{Endpoints: []string{"http://r0", "http://r1", "http://r2", "http://r3", "http://r4", "http://r5"}, MemberCount: 4}); err != nil {
				t.Fatal(err)
			}
			replicas.setFault(6, answerAfter(0, "", errors.New("connection refused")))
			for index := range refuserCount {
				replicas.faults[fmt.Sprint("r", index)] = refuse(api.NotRetained)
			}
			var failure *failover.Failure
			if err := call(t.Context(), pool, ""); !errors.As(err, &failure) || failure.Kind != expected {
				t.Errorf("with %d refusers, error is %v, expected kind %d", refuserCount, err, expected)
			}
		})
	}
}

func TestPreferredEndpointOutweighsTheRefusalsOfOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 4, 4)
		offerLoad(t.Context(), pool, 100)
		replicas.setFault(3, refuse(api.NotRetained))
		replicas.faults["r3"] = answerAfter(3*time.Second, "valid", nil)
		err := call(t.Context(), pool, "http://r3")
		if synctest.Wait(); err != nil || replicas.requestCounts["r3"] > 2 {
			t.Errorf("error is %v after %d requests to the preferred endpoint, expected none after at most 2", err, replicas.requestCounts["r3"])
		}
	})
}

func TestFinalRefusalIsThatOfThePreferredEndpoint(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{2, 3, 4, 7, 20} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, replicaCount, replicaCount)
			replicas.setFault(replicaCount, refuse(api.NotRetained))
			replicas.faults["r1"] = refuse(api.TooLarge)
			err := call(t.Context(), pool, "http://r1")
			if refusal, isRefusal := errors.AsType[*api.Refusal](err); !isRefusal || refusal.Code != api.TooLarge {
				t.Errorf("error is %v with %d replicas, expected the preferred endpoint's %v", err, replicaCount, api.TooLarge)
			}
		})
	}
}

func TestRefusalAsTooLargeOutweighsAPreferredEndpointThatHasLostTheHeight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 4, 4)
		replicas.setFault(4, refuse(api.TooLarge))
		replicas.faults["r1"] = refuse(api.NotRetained)
		err := call(t.Context(), pool, "http://r1")
		if refusal, isRefusal := errors.AsType[*api.Refusal](err); !isRefusal || refusal.Code != api.TooLarge {
			t.Errorf("error is %v, expected %v", err, api.TooLarge)
		}
	})
}

// A refusal has no proof, so the client cannot tell that liar from the only replica that still holds the lease.
func TestKnownIssueFalseRefusalAsTooLargeHidesALostHeight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for range 50 { // About two calls in three ask the liar.
			replicas, pool := newFleet(t, 4, 4)
			replicas.setFault(4, refuse(api.NotRetained))
			replicas.faults["r2"] = refuse(api.TooLarge)
			if refusal, isRefusal := errors.AsType[*api.Refusal](call(t.Context(), pool, "http://r1")); isRefusal && refusal.Code == api.TooLarge {
				return
			}
		}
		t.Errorf("no call failed as %v, expected that in place of %v while the known issue exists", api.TooLarge, api.NotRetained)
	})
}

func TestFalseRefusalAsTooLargeDoesNotFailACallWithAPreferredEndpoint(t *testing.T) {
	t.Parallel()
	for _, liar := range []string{"r0", "r1", "r2", "r3"} {
		synctest.Test(t, func(t *testing.T) {
			replicas, pool := newFleet(t, 4, 4)
			replicas.faults["r1"] = refuse(api.NotRetained)
			replicas.faults[liar] = refuse(api.TooLarge)
			if err := call(t.Context(), pool, "http://r1"); err != nil {
				t.Errorf("error is %v while %s lies, expected the answer of another endpoint", err, liar)
			}
		})
	}
}

// One URL leads to a lying and an honest replica, by connection or by the hash of the route.
func TestLiarBehindALoadBalancerIsLeft(t *testing.T) {
	type connectionKey struct{}
	var firstRoute atomic.Pointer[string]
	for name, isLiar := range map[string]func(*http.Request) bool{
		"by connection": func(request *http.Request) bool { return request.Context().Value(connectionKey{}) == int32(1) },
		"by route": func(request *http.Request) bool {
			route := request.URL.Query().Get("route")
			firstRoute.CompareAndSwap(nil, &route)
			return route == *firstRoute.Load()
		},
	} {
		var connectionCount, lieCount atomic.Int32
		balancer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body := "valid"
			if isLiar(request) {
				lieCount.Add(1)
				body = "forged"
			}
			_, _ = io.WriteString(writer, body)
		}))
		balancer.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connectionCount.Add(1))
		}
		balancer.Start()
		defer balancer.Close()
		pool, err := newPool(t.Context(), failover.Config{MaxInFlight: maxInFlight, Endpoints: []string{balancer.URL}, Transport: balancer.Client().Transport})
		for index := 0; index < 20 && err == nil; index++ {
			err = call(t.Context(), pool, "")
		}
		if err != nil || lieCount.Load() != 1 {
			t.Errorf("%s: error is %v after %d lies, expected none after 1", name, err, lieCount.Load())
		}
	}
}

type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

type endlessTransport struct{}

func (endlessTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, ContentLength: 1 << 60, Body: io.NopCloser(endlessReader{})}, nil
}

func TestEndlessResponseIsCutOff(t *testing.T) {
	t.Parallel()
	pool, err := newPool(t.Context(), failover.Config{MaxInFlight: maxInFlight, Endpoints: []string{"http://r0"}, Transport: endlessTransport{}, MaxAttempts: 1})
	if err != nil {
		t.Fatal(err)
	}
	if err := call(t.Context(), pool, ""); fmt.Sprint(err) != fmt.Sprintf("http://r0: response exceeds %d bytes", api.MaxResponseBytes) {
		t.Errorf("error is %v, expected one about the size", err)
	}
}

func TestSilentEndpointIsAvoidedByCallsWithAShortTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newConfiguredFleet(t, 2, failover.Config{ActiveCount: 1, MaxAttempts: 1})
		if err := call(t.Context(), pool, ""); err != nil {
			t.Fatal(err)
		}
		for host := range replicas.requestCounts {
			replicas.faults[host] = answerAfter(time.Hour, "", nil)
		}
		failureCount := 0
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			if call(ctx, pool, "") != nil {
				failureCount++
			}
			<-ctx.Done()
			cancel()
		}
		if failureCount > 20 {
			t.Errorf("%d of 100 calls failed, expected at most 20: those of the first second, and the probes", failureCount)
		}
	})
}

func TestInvalidResponseSparesOtherAttemptsOfAnHTTP2Connection(t *testing.T) {
	var requestCount atomic.Int32
	received, released := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			close(received)
			<-released
			_, _ = io.WriteString(writer, "valid")
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	pool, err := newPool(t.Context(), failover.Config{Endpoints: []string{server.URL}, Transport: server.Client().Transport, MaxInFlight: 2, MaxAttempts: 1})
	if err != nil {
		t.Fatal(err)
	}
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() {
		defer close(released)
		if <-received; call(t.Context(), pool, "") == nil {
			t.Error("a call accepted an empty response")
		}
	})
	if err := call(t.Context(), pool, ""); err != nil {
		t.Errorf("the concurrent attempt has error %v, expected none", err)
	}
}

func TestRepeatedlyOutdatedCallChangesItsRoute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 1, 1)
		replicas.setFault(1, func(request *http.Request) (string, error) {
			return answerAfter(honestLatency, request.URL.Query().Get("route"), nil)(request)
		})
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		var routes []string
		verify := func(response *failover.Response) error {
			if routes = append(routes, string(response.Body())); routes[0] == string(response.Body()) {
				return failover.Fail(failover.Outdated, errors.New("overtaken"))
			}
			return nil
		}
		_, err := pool.Call(ctx, failover.Request{Path: api.QueryPath, Prepare: func() ([]byte, failover.Verifier) { return nil, verify }})
		if err != nil || len(routes) != 3 {
			t.Errorf("error is %v after %d attempts, expected success after 3", err, len(routes))
		}
	})
}

func TestCallLeavesStoppedEndpointsWhileAllAreAvoidedForInvalidResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		replicas, pool := newFleet(t, 4, 4)
		replicas.setFault(4, answerAfter(honestLatency, "portal", nil))
		if offerLoad(t.Context(), pool, 20); replicas.total > 280 {
			t.Errorf("20 calls sent %d requests, expected at most 280 with the budget and one probe per endpoint and second", replicas.total)
		}
		time.Sleep(honestLatency)
		replicas.setFault(0, nil)
		for range 4 {
			response, err := fetchResponse(t.Context(), pool, "")
			if err != nil {
				t.Fatal(err)
			}
			replicas.faults[strings.TrimPrefix(response.Endpoint, "http://")] = answerAfter(0, "", errors.New("connection refused"))
		}
	})
}
