package replica

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestMembersStartTheirPurgesAtEqualDistances(t *testing.T) {
	const interval, memberCount = 6 * time.Hour, 4
	start := time.Date(2027, 1, 1, 0, 10, 0, 0, time.UTC)
	var ranks []int
	var previousTime time.Time
	for now := start; now.Before(start.Add(2 * interval)); now = now.Add(time.Minute) {
		for rank := range memberCount {
			if getPurgePeriod(now, interval, rank, memberCount).Equal(getPurgePeriod(now.Add(time.Minute), interval, rank, memberCount)) {
				continue
			}
			if len(ranks) > 0 && (now.Sub(previousTime) != interval/memberCount || rank != (ranks[len(ranks)-1]+1)%memberCount) {
				t.Errorf("rank %d starts %v after the ranks %v, expected the next rank after %v", rank, now.Sub(previousTime), ranks, interval/memberCount)
			}
			ranks, previousTime = append(ranks, rank), now
		}
	}
	if len(ranks) != 2*memberCount {
		t.Errorf("the ranks %v start in two intervals, expected each twice", ranks)
	}
}

func TestPipelinesThatEndWithinTheCheckpointIntervalStillCheckForAPurge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lifetime, pipelineCount = 13 * time.Second, 10
		r, checkCount := &Replica{settings: config.Settings{CheckpointInterval: config.Duration(30 * time.Second)}}, 0
		for range pipelineCount {
			p := &pipeline{replica: r}
			time.AfterFunc(5*time.Second, func() { p.latest.Store(&Root{}) })
			ctx, cancel := context.WithTimeout(t.Context(), lifetime)
			for ; p.waitForPurgeCheck(ctx); checkCount++ {
				if p.latest.Load() == nil {
					t.Error("a check has started without a root, expected it to wait for one")
				}
			}
			cancel()
		}
		if checkCount < 3 || checkCount > 4 {
			t.Errorf("%d checks have started in %v, expected 3 or 4", checkCount, pipelineCount*lifetime)
		}
	})
}

// The snapshot of a released store cannot be pinned, which fails each purge.
func TestFailedPurgeStartsAgainEachMinute(t *testing.T) {
	closed, err := store.Open("", store.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	requireNoError(t, closed.Close())
	requireNoError(t, closed.ReleaseCache(t.Context()))
	synctest.Test(t, func(t *testing.T) {
		const minuteCount = 24 * 60
		var log strings.Builder
		r := &Replica{logger: slog.New(slog.NewTextHandler(&log, nil)), config: &config.Replica{}}
		r.settings = config.Settings{CheckpointInterval: config.Duration(30 * time.Second), PurgeInterval: config.Duration(6 * time.Hour)}
		r.paths.Purged = filepath.Join(t.TempDir(), "purged.json")
		r.roster.Store(&membership.Roster{})
		p := &pipeline{replica: r}
		p.latest.Store(&Root{Header: certificate.Header{Timestamp: time.Now().UnixMicro()}, Snapshot: closed.Latest()})
		ctx, cancel := context.WithTimeout(t.Context(), minuteCount*time.Minute)
		defer cancel()
		requireNoError(t, p.purgeTakedowns(ctx))
		if failureCount := strings.Count(log.String(), "purge failed"); failureCount != minuteCount {
			t.Errorf("%d purges have failed in %d minutes, expected one in each", failureCount, minuteCount)
		}
	})
}
