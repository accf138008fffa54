package consensus

import (
	"testing"
	"time"
)

func TestResponseFilterDropsOnlyWhatARecentAcknowledgementCovers(t *testing.T) {
	const lifetime = 100
	acknowledge := func(term, index uint64) message {
		return message{kind: kindAppendResponse, term: term, entry: entryID{Index: index}}
	}
	heartbeat := message{kind: kindHeartbeatResponse, term: 2}
	var filter responseFilter
	for index, step := range []struct {
		now         time.Duration
		message     message
		isRedundant bool
	}{
		{0, heartbeat, false},
		{10, acknowledge(2, 5), false},
		{20, acknowledge(2, 5), true},
		{109, heartbeat, true},
		{110, heartbeat, false},
		{110, acknowledge(2, 5), false},
		{120, acknowledge(2, 6), false},
		{130, message{kind: kindVoteResponse, term: 2}, false},
		{130, message{kind: kindHeartbeatResponse, term: 3}, false},
		{140, message{kind: kindAppendResponse, term: 2, entry: entryID{Index: 6}, reject: true}, false},
		{150, heartbeat, false},
		{150, acknowledge(2, 6), false},
		{160, acknowledge(3, 6), false},
	} {
		if actual := filter.isRedundant(step.now, &step.message, lifetime); actual != step.isRedundant {
			t.Errorf("step %d: isRedundant is %t, expected %t", index, actual, step.isRedundant)
		}
	}
}

func TestResponseFilterEndsAnExchangeOfEqualRejections(t *testing.T) {
	var filter responseFilter
	for _, step := range []struct {
		now      time.Duration
		index    uint64
		expected bool
	}{{0, 9, false}, {time.Millisecond, 9, true}, {time.Millisecond, 8, false}, {100 * time.Millisecond, 8, false}} {
		rejection := message{kind: kindAppendResponse, term: 2, entry: entryID{Index: step.index}, reject: true}
		if actual := filter.isRedundant(step.now, &rejection, time.Second); actual != step.expected {
			t.Errorf("%+v: dropped is %t", step, actual)
		}
	}
}
