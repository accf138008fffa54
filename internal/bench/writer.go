package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/feedcheck"
	"github.com/proofjoin/proofjoin/internal/workload"
)

const (
	// maxWritesInFlight allows 60,000 writes/s to take 2 s each.
	maxWritesInFlight = 1 << 17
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
	keys []atomic.Pointer[userKey]
}

type userKey struct {
	user int
	key  proofjoin.Key
}

func newWriter(g *generator, client *proofjoin.Client, arrivals *workload.Arrivals, adminKey *proofjoin.Key) *writer {
	return &writer{
		generator: g, client: client, arrivals: arrivals, adminKey: adminKey,
		writes: g.Dataset.NewWrites(g.Process, g.WriteRate),
		keys:   make([]atomic.Pointer[userKey], min(g.Dataset.UserCount, maxCachedKeys)),
	}
}

// send writes from the start until stop is done, and returns once every outcome is known or given up.
func (w *writer) send(ctx, stop context.Context) {
	schedule{w.arrivals, w.WriteRate, w.start, w.start.Add(3 * maxDuration), maxWritesInFlight}.run(stop, func(scheduled time.Time) func() {
		write := w.writes.DrawWrite(w.start, scheduled.Sub(w.start))
		return func() { w.sendWrite(ctx, scheduled, write) }
	})
}

func (w *writer) sendWrite(ctx context.Context, scheduled time.Time, write workload.Write) {
	sent := time.Now()
	if sent.Sub(scheduled) >= w.Timeout {
		w.window.Load().recordWrite(w.finishCall(scheduled, errNotSent))
		return
	}
	// Each write has its own session, like the writes of unrelated users.
	session, earlierHeight := w.client.NewSession(), w.newestHeight.Load()
	receipt, err := session.Write(ctx, w.getKey(write), feedcheck.NewOperation(w.Dataset, write))
	w.window.Load().recordWrite(w.finishCall(scheduled, err))
	if err == nil {
		w.writes.RecordAcknowledgement(write)
	} else if unknown, ok := errors.AsType[*proofjoin.UnknownOutcomeError](err); ok && w.SampleCount > 0 {
		// Polling a pending write would add load to a cluster that is already failing, so ask once it has expired.
		sleepUntil(ctx, sent.Add(proofjoin.DefaultWriteLifetime))
		receipt, err = resolveWrite(ctx, session, unknown.ID)
	}
	switch {
	case err == nil:
		w.recorder.recordWrite(writeRecord{Write: write, Height: receipt.Height, Position: uint32(receipt.Position)}, receipt.Time.UnixMicro())
	case errors.Is(err, proofjoin.ErrUnknownOutcome):
		w.recorder.recordWrite(writeRecord{Write: write, Unknown: true, Height: earlierHeight + 1}, 0)
	}
}

// resolveWrite asks for the outcome of a write until it is known or resolveTimeout has passed.
func resolveWrite(ctx context.Context, session *proofjoin.Session, id proofjoin.WriteID) (proofjoin.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	for {
		receipt, err := session.Resolve(ctx, id)
		if !errors.Is(err, proofjoin.ErrUnknownOutcome) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return receipt, err
		}
	}
}

func (w *writer) getKey(write workload.Write) *proofjoin.Key {
	if write.Kind == workload.Moderate {
		return w.adminKey
	}
	slot := &w.keys[write.User%len(w.keys)]
	cached := slot.Load()
	if cached == nil || cached.user != write.User {
		privateKey := workload.DeriveUserKey(w.adminKey.PrivateKey, write.User)
		cached = &userKey{write.User, proofjoin.Key{Account: workload.UserID(write.User), PrivateKey: privateKey}}
		slot.Store(cached)
	}
	return &cached.key
}
