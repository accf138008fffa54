package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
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
