package relay_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

// A forwarded write that is lost waits for its client's hedge. These seeds lost writes in a routing loop.
func TestFlappingLinksLoseNoWritesOfOtherReplicas(t *testing.T) {
	t.Parallel()
	const replicaCount, writeCount = 12, 200
	for _, seed := range []uint64{21, 149} {
		r := newReplication(t, replicaCount, seed)
		r.ColdDelay = 0
		r.replicateFor(2 * time.Second)
		ranks, lastFastRank := r.Random.Perm(replicaCount), 6+r.Random.IntN(5)
		leader, isFast := uint32(slices.Index(ranks, 0)), func(id uint32) bool { return ranks[id] <= lastFastRank }
		delay, period := time.Duration(50+r.Random.IntN(1450))*time.Millisecond, time.Duration(300+r.Random.IntN(1700))*time.Millisecond
		r.delayLinks(delay, isFast)
		getDelay, start := r.GetDelay, r.Now
		r.GetDelay = func(from, to uint32) time.Duration { return getDelay(from, to) * (1 - r.Now.Sub(start)/period%2) }
		deliveredCount := 0
		r.Deliver = func(message relay.Message) {
			if message.To == leader && isFast(message.From) {
				deliveredCount++
			}
		}
		for number := range uint32(writeCount) {
			payload := binary.BigEndian.AppendUint32(nil, number)
			for id := range uint32(replicaCount) {
				if r.Send(id, relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: payload}); id != leader {
					r.Send(leader, relay.Message{To: id, Payload: payload})
				}
			}
			r.RunFor(100 * time.Millisecond)
		}
		r.RunFor(10 * time.Second)
		if expected := (lastFastRank + 1) * writeCount; deliveredCount != expected {
			t.Errorf("seed %d: %d writes arrived, expected %d", seed, deliveredCount, expected)
		}
	}
}
