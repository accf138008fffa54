package injector

import (
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

func getBlockTimeLies() map[string]injectFunc {
	return map[string]injectFunc{
		// Timestamps increase strictly, so these blocks advance the time by 1 µs each.
		"lie-time-frozen":           stampFalseTime(config.FalseBlockTime{Offset: -time.Hour}, false),
		"lie-time-slow":             stampFalseTime(config.FalseBlockTime{Rate: 0.25}, false),
		"lie-time-lagging":          stampFalseTime(config.FalseBlockTime{Offset: -1500 * time.Millisecond, Rate: 1}, false),
		"lie-time-future":           stampFalseTime(config.FalseBlockTime{Offset: time.Hour, Rate: 1}, false),
		"lie-time-future-committed": stampFalseTime(config.FalseBlockTime{Offset: time.Hour, Rate: 1}, true),
	}
}

// stampFalseTime returns the injectFunc in which the leader stamps its blocks by clock, for longer than the default
// freshness bound, while new clients ask for the time. The leader lies again if it is elected again.
func stampFalseTime(clock config.FalseBlockTime, claimsCommit bool) injectFunc {
	return func(r *round) (func() error, error) {
		clock.Start = time.Now()
		r.duration += proofjoin.DefaultMaxAge
		r.fault.Detail, r.expectsErrors = fmt.Sprintf("leader %d", r.leader), true
		heal, err := setFaults(r, r.leader, config.Faults{FalseBlockTime: &clock, ClaimsCommit: claimsCommit})
		stopClients := r.traffic.StartNewClients()
		return func() error { return errors.Join(stopClients(), heal()) }, err
	}
}

// recordFalseTimestamp records logLine if it has config.FalseTimestampFormat.
func (b *testbed) recordFalseTimestamp(logLine string) {
	var stamp history.FalseTimestamp
	if _, err := fmt.Sscanf(logLine, config.FalseTimestampFormat, &stamp.BlockTime, &stamp.Proposed); err == nil {
		b.recorder.Record(history.Event{FalseTimestamp: &stamp})
	}
}
