package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// One goroutine sends the writes that arrive within groupInterval. With a goroutine for each write, an overloaded
	// cluster made the generator itself collapse; see journal/load-generator.md.
	groupInterval = 2 * time.Millisecond
	maxGroupSize  = 64
	// At maxGroupsInFlight, later arrivals wait, and the wait is part of their latency.
	maxGroupsInFlight = 8192
	maxResolvers      = 16
	// resolveTimeout is how long after its expiry a write's outcome is sought.
	resolveTimeout = time.Minute
)

// writer sends the writes of one process.
type writer struct {
	*generator
	client   *proofjoin.Client
	arrivals *workload.Arrivals
	writes   *workload.Writes
	keys     *keyCache
	// encoder is set by prepare.
	encoder *workload.Encoder
	// resolvers holds the calls of resolveGroup, and resolverSlots one element for each that is asking.
	resolvers     sync.WaitGroup
	resolverSlots chan struct{}
}

func newWriter(g *generator, client *proofjoin.Client, arrivals *workload.Arrivals, adminKey *proofjoin.Key) *writer {
	return &writer{
		generator: g, client: client, arrivals: arrivals,
		writes:        g.Dataset.NewWrites(g.Process, g.WriteRate),
		keys:          newKeyCache(g.Dataset, adminKey),
		resolverSlots: make(chan struct{}, maxResolvers),
	}
}

// prepare fetches the schema, and derives as many keys as the process will send writes, until the start time if
// there is one.
func (w *writer) prepare(ctx context.Context) error {
	schemaJSON, err := w.reader.client.NewSession().FetchSchema(ctx)
	if err != nil {
		return err
	}
	target, err := schema.Parse(schemaJSON)
	if err != nil {
		return err
	}
	if w.encoder, err = w.Dataset.NewEncoder(target); err != nil {
		return err
	}
	if !w.Start.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, w.Start)
		defer cancel()
	}
	w.keys.preload(ctx, int(w.WriteRate*(w.WarmUp+w.Duration).Seconds())/w.Process.Count)
	return nil
}

// scheduledWrite is a write from its arrival until its outcome is recorded.
type scheduledWrite struct {
	write     workload.Write
	operation write.Operation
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
		group := make([]scheduledWrite, 0, min(int(1.25*w.WriteRate*groupInterval.Seconds())/w.Process.Count+1, maxGroupSize))
		for end := next.Add(groupInterval); next.Before(end) && len(group) < maxGroupSize; next = drawArrival(next) {
			drawn := w.writes.DrawWrite(w.start, next.Sub(w.start))
			group = append(group, scheduledWrite{write: drawn, operation: w.encoder.EncodeWrite(drawn), scheduled: next})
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
	var unknown []scheduledWrite
	submitted := group[:0]
	for _, s := range group {
		err := errNotSent
		if s.minHeight = w.newestHeight.Load() + 1; callContext.Err() == nil {
			// Each write has its own session, like the write of an unrelated user.
			s.pending, err = w.client.NewSession().Submit(callContext, w.keys.getKey(s.write), proofjoin.NewEncodedOperation(s.operation))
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

func (w *writer) recordReceipt(applied workload.Write, receipt proofjoin.Receipt) {
	w.recorder.recordWrite(writeRecord{Write: applied, Height: receipt.Height, Position: uint32(receipt.Position)}, receipt.Time.UnixMicro())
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
