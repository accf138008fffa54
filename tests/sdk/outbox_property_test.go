package sdk

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var scheduleCount = flag.Uint64("outbox-schedules", 16, "the number of seeds of TestOutboxUnderRandomSchedules")

var errKilled = errors.New("the app was killed")

// outboxSchedule runs an app with an outbox many times on one storage. Entry n puts the post with id n.
type outboxSchedule struct {
	cluster *fakeCluster
	storage *memoryStorage
	clock   *skewedClock
	// delayed counts the writes that the network still holds.
	delayed sync.WaitGroup
	// entries belongs to the app's goroutine.
	entries []*scheduledEntry
	// mutex guards the remaining fields.
	mutex  sync.Mutex
	random *rand.Rand
	sent   map[write.ResultKey]*write.Signed
}

type scheduledEntry struct {
	// isAccepted means that Enqueue succeeded, and mayFail that the entry has a condition or was canceled.
	isAccepted, mayFail bool
	// reasons has that of each delivered outcome.
	reasons []string
}

func (s *outboxSchedule) drawNumber(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.IntN(limit)
}

func (s *outboxSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.drawNumber(int(limit)))
}

// serve loses, delays and reorders single writes, and loses responses.
func (s *outboxSchedule) serve(request exchange) ([]byte, error) {
	if !request.hasWrites() {
		return s.cluster.serve(request)
	}
	writes, isFaulty := decode[api.WriteRequest](s.cluster.t, request.body).Writes, s.drawNumber(3) == 0
	for _, data := range writes {
		signed, err := write.Parse(data)
		if err != nil {
			return nil, err
		}
		s.mutex.Lock()
		s.sent[signed.GetResultKey()] = signed
		s.mutex.Unlock()
		if delay := s.drawDuration(time.Second << s.drawNumber(5)); isFaulty && s.drawNumber(4) > 0 {
			s.delayed.Go(func() {
				time.Sleep(delay)
				s.cluster.propose([][]byte{data})
			})
		}
	}
	if !isFaulty {
		return s.cluster.serve(request)
	}
	return nil, cmp.Or(sleep(request.ctx, s.drawDuration(time.Second)), errors.New("connection reset"))
}

// appProcess is the storage and the transport of one run. After its kill, neither has any effect.
type appProcess struct {
	*outboxSchedule
	// remainingStepCount counts down the points at which a kill can happen: before and after each effect.
	remainingStepCount atomic.Int64
	isOffline          atomic.Bool
	hasStorageErrors   bool
	kill               context.CancelFunc
}

func (p *appProcess) runStep(step func() error) error {
	err := errKilled
	if p.remainingStepCount.Add(-1) > 0 {
		err = step()
	}
	if p.remainingStepCount.Add(-1) <= 0 {
		p.kill()
		return errKilled
	}
	return err
}

func (p *appProcess) Load(name string) ([]byte, error) { return p.storage.Load(name) }

func (p *appProcess) Save(name string, data []byte) error {
	return p.runStep(func() error {
		if !p.hasStorageErrors || p.drawNumber(10) > 0 {
			return p.storage.Save(name, data)
		} else if p.drawNumber(2) == 0 {
			return errors.Join(errDiskFull, p.storage.Save(name, data))
		}
		return errDiskFull
	})
}

func (p *appProcess) Delete(name string) error {
	return p.runStep(func() error { return p.storage.Delete(name) })
}

func (p *appProcess) RoundTrip(request *http.Request) (response *http.Response, err error) {
	if p.isOffline.Load() {
		return nil, errors.New("the network is unreachable")
	}
	if err := p.runStep(func() (err error) {
		response, err = p.cluster.RoundTrip(request) //nolint:bodyclose // The client closes it.
		return err
	}); err != nil {
		return nil, err
	}
	return response, nil
}

func (p *appProcess) enqueueEntry(ctx context.Context, outbox *proofjoin.Outbox) error {
	id, entry := strconv.Itoa(len(p.entries)), &scheduledEntry{mayFail: p.drawNumber(3) == 0}
	p.entries = append(p.entries, entry)
	operations := []proofjoin.Operation{social.PutPost(social.Draft{ID: id, Owner: "admin", Topic: "go", Text: id})}
	if entry.mayFail {
		operations = append(operations, proofjoin.Check("profiles", proofjoin.Fields{"owner": "ada"}).IfPresent())
	}
	_, err := outbox.Enqueue(ctx, id, operations...)
	entry.isAccepted = err == nil
	return err
}

func (p *appProcess) getEntry(pending proofjoin.OutboxEntry) *scheduledEntry {
	index, err := strconv.Atoi(pending.Label)
	requireSuccess(p.cluster.t, err)
	return p.entries[index]
}

func (p *appProcess) cancelEntry(outbox *proofjoin.Outbox) error {
	pending, err := outbox.ListPending()
	if len(pending) == 0 {
		return err
	}
	canceled := pending[p.drawNumber(len(pending))]
	p.getEntry(canceled).mayFail = true
	return outbox.Cancel(canceled.Sequence)
}

func (p *appProcess) flushOutbox(ctx context.Context, outbox *proofjoin.Outbox) error {
	return outbox.Flush(ctx, p.cluster.admin, func(outcome proofjoin.OutboxOutcome) error {
		return p.runStep(func() error {
			entry := p.getEntry(outcome.OutboxEntry)
			entry.reasons = append(entry.reasons, outcome.Reason)
			return nil
		})
	})
}

// runApp calls action on a new process until that returns true or the process is killed. It reports the former.
func (s *outboxSchedule) runApp(stepCount int, hasStorageErrors bool, action func(context.Context, *appProcess, *proofjoin.Outbox) (bool, error)) (isDone bool) {
	t := s.cluster.t
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	process := &appProcess{outboxSchedule: s, hasStorageErrors: hasStorageErrors, kill: cancel}
	process.remainingStepCount.Store(int64(stepCount))
	defer process.remainingStepCount.Store(0)
	client, err := proofjoin.NewClient(s.cluster.manifest.Marshal(), proofjoin.Options{
		Transport: process, Clock: s.clock, ExpectedSchema: []byte(socialschema.JSON), MaxAttempts: s.drawNumber(2),
	})
	requireSuccess(t, err)
	defer client.Close()
	session, err := client.OpenSession(process)
	for session != nil && !isDone && ctx.Err() == nil && isTransient(err) {
		isDone, err = action(ctx, process, getOutbox(t, session))
	}
	if ctx.Err() == nil && !isTransient(err) {
		t.Fatalf("error is %v, expected one of the network or the storage", err)
	}
	return isDone
}

func isTransient(err error) bool {
	return err == nil || slices.ContainsFunc([]error{errDiskFull, proofjoin.ErrUnavailable, proofjoin.ErrStaleRoot, proofjoin.ErrClockSkew, proofjoin.ErrNotRetained},
		func(class error) bool { return errors.Is(err, class) })
}

func (s *outboxSchedule) stepClock() {
	s.clock.wallOffset.Add(int64(s.drawDuration(48*time.Hour)-24*time.Hour) >> (4 * s.drawNumber(4)))
}

// skipDay advances the cluster's clock and the device's.
func (s *outboxSchedule) skipDay() {
	for _, offset := range []*atomic.Int64{&s.cluster.timestampOffset, &s.clock.wallOffset, &s.clock.monotonicOffset} {
		offset.Add(int64(24 * time.Hour))
	}
	time.Sleep(2 * blockInterval)
}

// toggleCondition changes the document on which the conditional entries depend, past the faults.
func (s *outboxSchedule) toggleCondition() {
	block := s.cluster.getBlock(0)
	profiles, err := block.schema.FindCollection("profiles")
	requireSuccess(s.cluster.t, err)
	document, err := profiles.Encode(proofjoin.Fields{"id": "ada", "owner": "ada", "name": "", "bio": ""})
	requireSuccess(s.cluster.t, err)
	layout, err := write.NewLayout(profiles, nil, document)
	requireSuccess(s.cluster.t, err)
	operation := write.Operation{Kind: []write.Kind{write.Put, write.Delete}[s.drawNumber(2)], Collection: "profiles", Key: document.Key, Body: document.Body, Layout: layout}
	signed, err := write.Sign(&write.Write{Account: "admin", Expiry: block.header.Timestamp + time.Second.Microseconds(), Operations: []write.Operation{operation}},
		s.cluster.manifest.ClusterID[:], s.cluster.admin.PrivateKey)
	requireSuccess(s.cluster.t, err)
	s.cluster.propose([][]byte{signed.Bytes})
}

func (s *outboxSchedule) runRandomAction(ctx context.Context, process *appProcess, outbox *proofjoin.Outbox) (bool, error) {
	switch action := s.drawNumber(20); {
	case action < 8:
		return false, process.enqueueEntry(ctx, outbox)
	case action < 13:
		return false, process.flushOutbox(ctx, outbox)
	case action < 14:
		return false, process.cancelEntry(outbox)
	case action < 15:
		process.isOffline.Store(s.drawNumber(2) == 0)
	case action < 16:
		s.stepClock()
	default:
		s.toggleCondition()
	}
	return false, nil
}

// listAppliedEntries returns the ids of the posts that the cluster has put, in its order. It uses nothing of the outbox.
func (s *outboxSchedule) listAppliedEntries() (ids []int) {
	t := s.cluster.t
	var applied []*write.Signed
	results := map[*write.Signed]write.Result{}
	for key, signed := range s.sent {
		block := s.cluster.getBlock(0)
		for block.header.Timestamp > signed.Expiry && block.header.Height > 1 {
			block = s.cluster.getBlock(block.header.Height - 1)
		}
		var prover store.Prover
		prover.Reset(block.snapshot)
		found, err := write.ReadResults(&prover, []write.ResultKey{key}, block.header.Timestamp)
		requireSuccess(t, err)
		if results[signed] = found[0]; found[0].Status == write.Applied && len(signed.Operations) > 1 {
			applied = append(applied, signed)
		}
	}
	slices.SortFunc(applied, func(a, b *write.Signed) int {
		return cmp.Or(cmp.Compare(results[a].Height, results[b].Height), cmp.Compare(results[a].Position, results[b].Position))
	})
	posts, err := s.cluster.getBlock(0).schema.FindCollection("posts")
	requireSuccess(t, err)
	for _, signed := range applied {
		fields, err := posts.Decode(signed.Operations[1].Key, signed.Operations[1].Body)
		requireSuccess(t, err)
		id, err := strconv.Atoi(fields["id"].(string))
		requireSuccess(t, err)
		ids = append(ids, id)
	}
	return ids
}

func (s *outboxSchedule) checkOutcomes() {
	t := s.cluster.t
	var expectedIDs []int
	for id, entry := range s.entries {
		switch reasons := slices.Compact(slices.Clone(entry.reasons)); {
		case len(reasons) == 0 && !entry.isAccepted:
		case len(reasons) != 1:
			t.Errorf("entry %d has the outcomes %q, expected one", id, reasons)
		case reasons[0] == "":
			expectedIDs = append(expectedIDs, id)
		case !entry.mayFail:
			t.Errorf("entry %d has the outcome %q, expected it to be applied", id, reasons[0])
		}
	}
	if ids := s.listAppliedEntries(); !slices.Equal(ids, expectedIDs) {
		t.Errorf("the cluster applied the entries %v, expected %v", ids, expectedIDs)
	}
	t.Logf("entries: %d applied: %d signed: %d", len(s.entries), len(expectedIDs), len(s.sent))
}

// The seed fixes the generator, and the scheduler decides which goroutine draws each of its numbers.
func TestOutboxUnderRandomSchedules(t *testing.T) {
	const killCount, maxFinalRunCount = 8, 100
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				s := &outboxSchedule{
					cluster: cluster, storage: newMemoryStorage(), clock: newSkewedClock(0),
					random: rand.New(rand.NewPCG(seed, 0)), sent: map[write.ResultKey]*write.Signed{},
				}
				cluster.intercept(s.serve)
				t.Cleanup(s.delayed.Wait)
				for range killCount {
					s.runApp(1+s.drawNumber(80), s.drawNumber(4) == 0, s.runRandomAction)
					[]func(){s.skipDay, s.stepClock, s.toggleCondition, s.toggleCondition}[s.drawNumber(4)]()
				}
				flushOnce := func(ctx context.Context, process *appProcess, outbox *proofjoin.Outbox) (bool, error) {
					err := process.flushOutbox(ctx, outbox)
					return err == nil, err
				}
				for runCount := 1; !s.runApp(1+s.drawNumber(200), false, flushOnce); runCount++ {
					if runCount == maxFinalRunCount {
						t.Fatalf("the outbox is not empty after %d runs", runCount)
					}
				}
				s.delayed.Wait()
				time.Sleep(2 * blockInterval)
				s.checkOutcomes()
			})
		})
	}
}
