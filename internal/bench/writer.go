package bench

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const (
	// One goroutine sends the writes that arrive within groupInterval. With a goroutine for each write, an overloaded
	// cluster made the generator itself collapse; see journal/load-generator.md.
	groupInterval = 2 * time.Millisecond
	maxGroupSize  = 64
	// At maxGroupsInFlight, later arrivals wait, and the wait is part of their latency.
	maxGroupsInFlight = 8192
	maxResolvers      = 16
	// maxCachedKeys bounds the cache of user keys. Deriving a key costs as much as signing a write.
	maxCachedKeys = 1 << 20
	// resolveTimeout is how long after its expiry a write's outcome is sought.
	resolveTimeout = time.Minute
)

// writer sends the writes of one process.
type writer struct {
	*generator
	client   *proofjoin.Client
	arrivals *workload.Arrivals
	writes   *workload.Writes
	adminKey *proofjoin.Key
	// keys is a direct-mapped cache indexed by user.
	keys []userKey
	// resolvers holds the calls of resolveGroup, and resolverSlots one element for each that is asking.
	resolvers     sync.WaitGroup
	resolverSlots chan struct{}
}

// userKey has no pointer, so the garbage collector does not scan the cache.
type userKey struct {
	mutex      sync.Mutex
	isSet      bool
	user       int
	privateKey [ed25519.PrivateKeySize]byte
}

func newWriter(g *generator, client *proofjoin.Client, arrivals *workload.Arrivals, adminKey *proofjoin.Key) *writer {
	return &writer{
		generator: g, client: client, arrivals: arrivals, adminKey: adminKey,
		writes:        g.Dataset.NewWrites(g.Process, g.WriteRate),
		keys:          make([]userKey, min(g.Dataset.UserCount, maxCachedKeys)),
		resolverSlots: make(chan struct{}, maxResolvers),
	}
}

// scheduledWrite is a write from its arrival until its outcome is recorded.
type scheduledWrite struct {
	write     workload.Write
	scheduled time.Time
	pending   *proofjoin.PendingWrite
	// minHeight is the lowest height at which the write can be applied.
	minHeight uint64
}

// send writes from the start until stop is done, and returns once every outcome is known or given up.
func (w *writer) send(ctx, stop context.Context) {
	var senders errgroup.Group
	senders.SetLimit(maxGroupsInFlight)
	drawArrival := func(previous time.Time) time.Time { return previous.Add(w.arrivals.DrawInterval(w.WriteRate)) }
	for next := drawArrival(w.start); sleepUntil(stop, next.Add(groupInterval)); {
		var group []scheduledWrite
		for end := next.Add(groupInterval); next.Before(end) && len(group) < maxGroupSize; next = drawArrival(next) {
			group = append(group, scheduledWrite{write: w.writes.DrawWrite(w.start, next.Sub(w.start)), scheduled: next})
		}
		senders.Go(func() error {
			w.sendGroup(ctx, group)
			return nil
		})
	}
	_ = senders.Wait() // no function returns an error
	w.resolvers.Wait()
}

// sendGroup submits every write of group and then waits for each in turn. A write that finishes before its
// predecessor is timed when the predecessor finishes, which can only overstate its latency.
func (w *writer) sendGroup(ctx context.Context, group []scheduledWrite) {
	deadline := group[len(group)-1].scheduled.Add(w.Timeout)
	callContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var submitted, unknown []scheduledWrite
	for _, s := range group {
		err := errNotSent
		if s.minHeight = w.newestHeight.Load() + 1; callContext.Err() == nil {
			// Each write has its own session, like the writes of unrelated users.
			s.pending, err = w.client.NewSession().Submit(callContext, w.getKey(s.write), feedcheck.NewOperation(w.Dataset, s.write))
		}
		if err != nil {
			w.window.Load().recordWrite(w.finishCall(s.scheduled, err))
			continue
		}
		submitted = append(submitted, s)
	}
	for _, s := range submitted {
		receipt, err := s.pending.Wait(callContext)
		w.window.Load().recordWrite(w.finishCall(s.scheduled, err))
		if err == nil {
			w.writes.RecordAcknowledgement(s.write)
			w.recordReceipt(s.write, receipt)
		} else if errors.Is(err, proofjoin.ErrUnknownOutcome) && w.SampleCount > 0 {
			unknown = append(unknown, s)
		}
	}
	if len(unknown) > 0 {
		w.resolvers.Go(func() { w.resolveGroup(ctx, unknown, deadline.Add(proofjoin.DefaultWriteLifetime-w.Timeout)) })
	}
}

func (w *writer) recordReceipt(write workload.Write, receipt proofjoin.Receipt) {
	w.recorder.recordWrite(writeRecord{Write: write, Height: receipt.Height, Position: uint32(receipt.Position)}, receipt.Time.UnixMicro())
}

// resolveGroup learns the outcomes of writes that expire at about the given time. It asks only then, and only a few
// groups ask at once, because the cluster is already failing.
func (w *writer) resolveGroup(ctx context.Context, group []scheduledWrite, expiry time.Time) {
	sleepUntil(ctx, expiry)
	w.resolverSlots <- struct{}{}
	defer func() { <-w.resolverSlots }()
	ctx, cancel := context.WithDeadline(ctx, expiry.Add(resolveTimeout))
	defer cancel()
	for _, s := range group {
		receipt, err := proofjoin.Receipt{}, proofjoin.ErrUnknownOutcome
		for retry := time.Now(); errors.Is(err, proofjoin.ErrUnknownOutcome) && sleepUntil(ctx, retry); retry = retry.Add(time.Second) {
			receipt, err = w.client.NewSession().Resolve(ctx, s.pending.ID())
		}
		if err == nil {
			w.recordReceipt(s.write, receipt)
		} else if errors.Is(err, proofjoin.ErrUnknownOutcome) {
			w.recorder.recordWrite(writeRecord{Write: s.write, Unknown: true, Height: s.minHeight}, 0)
		}
	}
}

func (w *writer) getKey(write workload.Write) *proofjoin.Key {
	if write.Kind == workload.Moderate {
		return w.adminKey
	}
	slot := &w.keys[write.User%len(w.keys)]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if !slot.isSet || slot.user != write.User {
		slot.isSet, slot.user = true, write.User
		copy(slot.privateKey[:], workload.DeriveUserKey(w.adminKey.PrivateKey, write.User))
	}
	return &proofjoin.Key{Account: workload.UserID(write.User), PrivateKey: slices.Clone(slot.privateKey[:])}
}
