package simulation

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 200, "number of random schedules")
	firstSeed     = flag.Uint64("seed", 1, "seed of the first schedule; a single schedule prints its trace")
)

// maxRandomReplicas is the size of the largest random cluster. From 9 replicas on,
// messages are relayed over several rows.
const maxRandomReplicas = 18

// runRandomSchedule derives a cluster and its faults from seed.
func runRandomSchedule(seed uint64, keys *keyring, bug seededBug, trace io.Writer) (c *cluster) {
	random := rand.New(rand.NewPCG(seed, 0))
	config := options{
		seed: seed, keys: keys, bug: bug, trace: trace,
		voterCount:    []int{4, 4, 4, 4, 4, 4, 2, 3, 3, 5, 6, 6, 10, 12, 16}[random.IntN(15)],
		nonVoterCount: random.IntN(3) / 2,
		latency:       []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond}[random.IntN(3)],
	}
	changesMembership := config.voterCount >= 3 && random.IntN(3) == 0
	if changesMembership {
		config.spareCount = 1
	}
	c = newCluster(config)
	c.tracef("%+v", config)
	defer func() {
		if cause := recover(); cause != nil {
			c.check(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	injector := faultInjector{cluster: c, changesMembership: changesMembership, backups: map[uint32]disk{}, damaged: map[uint32]int64{}}
	injector.runSchedule()
	return c
}

func TestMain(m *testing.M) {
	// The live heap is tiny, so the default would collect almost continuously.
	debug.SetGCPercent(600)
	if flag.Parse(); testing.Short() {
		*scheduleCount = min(*scheduleCount, 10)
	}
	os.Exit(m.Run())
}

func TestRandomSchedules(t *testing.T) {
	keys := newKeyring(t, maxRandomReplicas)
	var trace io.Writer
	if *scheduleCount == 1 {
		trace = os.Stdout
	}
	var blocks, terms, stateSyncs, rejoins, changes atomic.Uint64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			c := runRandomSchedule(seed, keys, bugNone, trace)
			if c.violation != nil {
				t.Errorf("-seed %d -schedules 1: %v", seed, c.violation)
			}
			newest := c.history.newest.position
			blocks.Add(newest.Height)
			terms.Add(uint64(len(c.history.leaders)))
			stateSyncs.Add(uint64(c.history.stateSyncCount))
			changes.Add(newest.Membership.ChangeCount)
			for _, member := range newest.Membership.Members {
				rejoins.Add(uint64(max(member.Incarnation, 1) - 1))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d schedules: %d blocks, %d leaders, %d state syncs, %d new raft ids, %d membership changes",
		*scheduleCount, blocks.Load(), terms.Load(), stateSyncs.Load(), rejoins.Load(), changes.Load())
	if *scheduleCount >= 100 && min(stateSyncs.Load(), rejoins.Load(), changes.Load()) == 0 {
		t.Error("the schedules did not exercise every recovery path")
	}
}

func TestSeedDeterminesSchedule(t *testing.T) {
	keys := newKeyring(t, maxRandomReplicas)
	for seed := range uint64(8) {
		var first, second bytes.Buffer
		firstRun, secondRun := runRandomSchedule(seed, keys, bugNone, &first), runRandomSchedule(seed, keys, bugNone, &second)
		_, firstTrace, _ := bytes.Cut(first.Bytes(), []byte("\n"))
		_, secondTrace, _ := bytes.Cut(second.Bytes(), []byte("\n"))
		if !bytes.Equal(firstTrace, secondTrace) || firstRun.eventCount != secondRun.eventCount {
			t.Errorf("seed %d gave different runs, of %d and %d events", seed, firstRun.eventCount, secondRun.eventCount)
		}
	}
}

func TestChecksDetectSeededBugs(t *testing.T) {
	keys := newKeyring(t, maxRandomReplicas)
	for _, test := range []struct {
		bug      seededBug
		expected error
	}{
		{bugAcknowledgeWithoutWrite, errNotDurable},
		{bugRollBackMajority, errDisagreement},
		{bugRollBackMajority, errTwoLeaders},
		{bugSkewAllClocks, errTimestamp},
		{bugKeepPartition, errNoProgress},
	} {
		t.Run(test.expected.Error(), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(500) {
				if errors.Is(runRandomSchedule(seed, keys, test.bug, nil).violation, test.expected) {
					t.Logf("detected with seed %d", seed)
					return
				}
			}
			t.Errorf("no schedule detected bug %d", test.bug)
		})
	}
}
