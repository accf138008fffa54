package replica

import (
	"testing"
	"time"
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
