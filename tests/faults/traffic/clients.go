package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	// sessionCount is small, so that the calls of one session often overlap.
	sessionCount = 8
	// A client of one replica gives up early, and one of its sessions has a strict freshness bound, so
	// that a short fault takes its replica beyond the bound.
	singleReplicaTimeout  = 2 * time.Second
	singleReplicaLifetime = 8 * time.Second
	strictMaxAge          = time.Second

	newClientInterval = 250 * time.Millisecond
	// newClientLifetime includes a nonce exchange, and reads by its result.
	newClientLifetime = 2 * time.Second
	sparseClientCount = 16
	sparseReadRate    = 1.5
	burstInterval     = time.Second
	burstWriteCount   = 128
)

// clock is a proofjoin.Clock whose wall time is wrong by offset.
type clock struct {
	origin time.Time
	offset atomic.Int64
}

func newClock(offset time.Duration) *clock {
	created := &clock{origin: time.Now()}
	created.offset.Store(int64(offset))
	return created
}

func (c *clock) Now() time.Time         { return time.Now().Round(0).Add(time.Duration(c.offset.Load())) }
func (c *clock) Elapsed() time.Duration { return time.Since(c.origin) }

type client struct {
	*proofjoin.Client
	name    string
	replica int
	timeout time.Duration
	// sessions is indexed by a user's index modulo its length.
	sessions []*session
}

type session struct {
	*proofjoin.Session
	client *client
	id     int
	maxAge time.Duration
}

func (c *client) addSession(t *Traffic, maxAge time.Duration) *session {
	added := &session{Session: c.NewSession(), client: c, id: int(t.lastSessionID.Add(1)), maxAge: maxAge}
	added.SetMaxAge(maxAge)
	return added
}

func (c *client) getSession(user int) *session { return c.sessions[user%len(c.sessions)] }

// newClient adds the endpoint of replica to those of options, unless it is history.AnyReplica.
func (t *Traffic) newClient(name string, replica int, options proofjoin.Options) (*client, error) {
	timeout := proofjoin.DefaultTimeout
	if replica != history.AnyReplica {
		timeout = singleReplicaTimeout
		options.Endpoints, options.Timeout, options.WriteLifetime = append(options.Endpoints, t.getProxyEndpoints()[replica]), timeout, singleReplicaLifetime
	}
	options.OnFailure = func(endpoint string, err error) {
		if errors.Is(err, proofjoin.ErrInvalidProof) {
			t.Recorder.Record(history.Event{InvalidResponse: &history.InvalidResponse{Time: t.Recorder.Now(), Client: name, Endpoint: endpoint, Error: err.Error()}})
		}
	}
	opened, err := proofjoin.NewClient(t.Manifest.Marshal(), options)
	if err != nil {
		return nil, err
	}
	created := &client{Client: opened, name: name, replica: replica, timeout: timeout}
	for index := range sessionCount {
		maxAge := proofjoin.DefaultMaxAge
		if replica != history.AnyReplica && index%4 == 0 {
			maxAge = strictMaxAge
		}
		created.sessions = append(created.sessions, created.addSession(t, maxAge))
	}
	return created, nil
}

func (t *Traffic) getProxyEndpoints() []string {
	if t.ProxyEndpoints == nil {
		return t.Manifest.Endpoints
	}
	return t.ProxyEndpoints
}

func (t *Traffic) createClients() error {
	t.steppedClock = newClock(0)
	for _, described := range []struct {
		name    string
		options proofjoin.Options
	}{
		{"default", proofjoin.Options{}},
		{"proxied", proofjoin.Options{Endpoints: t.ProxyEndpoints, ActiveEndpoints: len(t.Manifest.Endpoints)}},
		{"stepped-clock", proofjoin.Options{Endpoints: t.ProxyEndpoints, Clock: t.steppedClock}},
		{"prefer-verified-root", proofjoin.Options{PreferVerifiedRoot: true}},
		{"clock+10s", proofjoin.Options{Clock: newClock(10 * time.Second)}},
		{"clock-10s", proofjoin.Options{Clock: newClock(-10 * time.Second)}},
		{"clock+1h", proofjoin.Options{Clock: newClock(time.Hour)}},
		{"clock-1h", proofjoin.Options{Clock: newClock(-time.Hour)}},
	} {
		created, err := t.newClient(described.name, history.AnyReplica, described.options)
		if err != nil {
			return err
		}
		t.general = append(t.general, created)
	}
	for replica := range t.Manifest.Endpoints {
		created, err := t.newClient(fmt.Sprintf("replica-%d", replica), replica, proofjoin.Options{Clock: t.steppedClock})
		if err != nil {
			return err
		}
		t.singleReplica = append(t.singleReplica, created)
	}
	return nil
}

func (t *Traffic) closeClients() {
	for _, opened := range slices.Concat(t.general, t.singleReplica) {
		opened.Close()
	}
}

// SetClockOffset steps the wall clock of one general client and of every client of one replica.
func (t *Traffic) SetClockOffset(offset time.Duration) { t.steppedClock.offset.Store(int64(offset)) }

// ReadWithSlowClock records the first read of a new client that knows only replica and otherReplicas, and whose clock is slow by lag.
func (t *Traffic) ReadWithSlowClock(lag time.Duration, replica int, otherReplicas ...int) error {
	options := proofjoin.Options{Clock: newClock(-lag)}
	for _, other := range otherReplicas {
		options.Endpoints = append(options.Endpoints, t.getProxyEndpoints()[other])
	}
	created, err := t.newClient("new-slow-client", replica, options)
	if err != nil {
		return err
	}
	defer created.Close()
	t.readFeed(created.addSession(t, strictMaxAge), t.drawRequest())
	return nil
}

// CallFromNewClient records some reads and a write of a new client that knows only replica, so that
// no earlier failure makes it avoid that replica. Its wall clock is wrong by clockOffset.
func (t *Traffic) CallFromNewClient(replica int, clockOffset time.Duration) error {
	created, err := t.newClient(fmt.Sprintf("new-client%+v", clockOffset), replica, proofjoin.Options{
		MaxAttempts: 1, Clock: newClock(clockOffset),
	})
	if err != nil {
		return err
	}
	const readCount = 8
	for range readCount {
		t.readFeedSession(created)
	}
	t.writers.Go(func() {
		defer created.Close()
		t.sendWrites(created)
	})
	return nil
}

// StartNewClients starts a client with default options every newClientInterval, until stop is called. The
// clients take turns in the error of their clock, and in knowing every replica or one. Each reads for newClientLifetime.
func (t *Traffic) StartNewClients() (stop func() error) {
	offsets := []time.Duration{0, -time.Hour, time.Hour, -10 * time.Second, 10 * time.Second}
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error {
		for index := 0; Sleep(ctx, newClientInterval); index++ {
			offset, replica := offsets[index%len(offsets)], history.AnyReplica
			if index%2 == 1 {
				replica = index / 2 % len(t.singleReplica)
			}
			created, err := t.newClient(fmt.Sprintf("new-default-client%+v", offset), replica, proofjoin.Options{Clock: newClock(offset)})
			if err != nil {
				return err
			}
			t.readers.Go(func() {
				defer created.Close()
				for start := time.Now(); time.Since(start) < newClientLifetime; time.Sleep(newClientInterval) {
					request := t.drawRequest()
					t.readFeed(created.getSession(request.Viewer), request)
				}
			})
		}
		return nil
	})
	return func() error { cancel(); return group.Wait() }
}

// StartSparseClients starts clients that know every replica and read rarely, until stop is called. With few
// requests, a client stays with a wrong choice of endpoint for longer.
func (t *Traffic) StartSparseClients() (stop func(), err error) {
	var clients []*client
	for range sparseClientCount {
		created, err := t.newClient("sparse", history.AnyReplica, proofjoin.Options{})
		if err != nil {
			return nil, err
		}
		clients = append(clients, created)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.readers.Go(func() {
		var calls sync.WaitGroup
		t.startArrivals(ctx, &calls, sparseClientCount*sparseReadRate, clients, t.readFeedSession)
		calls.Wait()
		for _, opened := range clients {
			opened.Close()
		}
	})
	return cancel, nil
}

// StartWriteBursts submits burstWriteCount writes at once every burstInterval, until stop is called. They
// share requests, which are larger than those of the other arrivals.
func (t *Traffic) StartWriteBursts() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t.writers.Go(func() {
		for Sleep(ctx, burstInterval) {
			for range burstWriteCount {
				t.writers.Go(func() { t.sendWrites(t.general[0]) })
			}
		}
	})
	return cancel
}
