package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newTestPipeline returns a pipeline that runs nothing, with an empty store and a log that is committed up to committedHeight.
func newTestPipeline(t *testing.T, committedHeight uint64) *pipeline {
	r, directory := newServingReplica(), t.TempDir()
	r.logger = slog.New(slog.DiscardHandler)
	r.metrics = &metrics{checkpointSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{})}
	position, err := consensus.NewGenesisPosition(consensus.Genesis{Voters: []uint32{0}, Height: committedHeight})
	requireNoError(t, err)
	requireNoError(t, consensus.Bootstrap(directory, position))
	p := &pipeline{replica: r, certificates: &certificateRecorder{}}
	p.node, err = consensus.Open(consensus.Config{Directory: directory, Checkpoint: position, Logger: r.logger})
	requireNoError(t, err)
	p.store, err = store.Open("store", store.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20})
	requireNoError(t, err)
	t.Cleanup(func() { p.store.Close() })
	p.checkpointer = newCheckpointer(p)
	p.publisher = newPublisher(r, p.store, p.checkpointer.requestIfLastCertified)
	r.pipeline.Store(p)
	return p
}

// fillUntilCheckpointIsNeeded commits changes to a state that exceeds the cache. Their evictions make the store ask for a checkpoint, as a purge does.
func fillUntilCheckpointIsNeeded(t *testing.T, target *store.Store) {
	random := rand.NewChaCha8([32]byte{})
	for number := 0; !target.NeedsCheckpoint(); time.Sleep(time.Millisecond) {
		if number > 200_000 {
			t.Fatalf("the store needs no checkpoint: %+v", target.GetStatistics())
		}
		batch := target.NewBatch()
		for end := number + 100; number < end; number++ {
			body := make([]byte, 200)
			_, _ = random.Read(body)
			batch.Tree("tree", trie.Plain).Put(fmt.Appendf(nil, "%06d", number%10_000), trie.NewValue(body))
		}
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		target.ExpireBefore(snapshot)
	}
}

func TestUncertifiedRootIsCheckpointedOnlyBelowAStoredCertificate(t *testing.T) {
	const executedHeight, committedHeight = 10, 20
	for name, test := range map[string]struct{ certificateHeight, expectedHeight uint64 }{
		"no certificate":                 {0, 0},
		"no quorum since an earlier one": {executedHeight - 1, 0},
		"replay toward a certificate":    {committedHeight, executedHeight},
		"certificate beyond the log":     {committedHeight + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPipeline(t, committedHeight)
			p.certificates.durableHeight.Store(test.certificateHeight)
			fillUntilCheckpointIsNeeded(t, p.store)
			root := newTestRoot(executedHeight, p.store.Latest())
			root.chain = &checkpoint.Chain{}
			p.latest.Store(root)
			requireNoError(t, p.checkpointer.saveNewest())
			if height := p.checkpointer.height.Load(); height != test.expectedHeight {
				t.Errorf("the checkpoint has height %d, expected %d", height, test.expectedHeight)
			}
		})
	}
}

func TestCheapCheckpointsKeepTheReplayShort(t *testing.T) {
	const blockTime = 100 * time.Millisecond
	for lastDuration, expected := range map[time.Duration]time.Duration{
		time.Millisecond: time.Second, 500 * time.Millisecond: 3 * time.Second, time.Minute: maxReplayTime,
	} {
		c := newCheckpointer(&pipeline{})
		c.lastDuration.Store(int64(lastDuration))
		var replayTime time.Duration
		for c.addReplayTime(blockTime); len(c.requests) == 0; c.addReplayTime(blockTime) {
			replayTime += blockTime
		}
		if replayTime != expected {
			t.Errorf("after a checkpoint of %v, the next follows %v of blocks, expected %v", lastDuration, replayTime, expected)
		}
	}
}
