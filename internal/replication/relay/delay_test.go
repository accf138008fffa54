package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/relay/relaytest"
)

// delayLinks adds delay, each way, to the links between the replicas that match isSlow and the others.
func (r *replication) delayLinks(delay time.Duration, isSlow func(uint32) bool) {
	r.GetDelay = func(from, to uint32) time.Duration {
		if isSlow(from) == isSlow(to) {
			return 0
		}
		return delay
	}
}

// replicateFor replicates blocks of leader 0 for duration, and returns its traffic.
func (r *replication) replicateFor(duration time.Duration) relaytest.Traffic {
	r.Replicas[0].Traffic = relaytest.Traffic{}
	for end := r.Now.Add(duration); r.Now.Before(end); {
		r.replicateBlock(0, 20_000)
	}
	return r.Replicas[0].Traffic
}

// listNextHops returns the first hops from leader 0 to each replica, and back.
func (r *replication) listNextHops() (hops []uint32) {
	for id, replica := range r.Replicas {
		hops = append(hops, r.Replicas[0].Router.FindNextHop(r.Now, uint32(id)), replica.Router.FindNextHop(r.Now, 0))
	}
	return hops
}

func (r *replication) countSlowLinks() (count int) {
	for _, replica := range r.Replicas {
		count += replica.Router.GetStats().SlowLinks
	}
	return count
}

// Forwarded writes are the bulk messages to the leader. Those of the first second meet slow relays. The longest delay
// holds them beyond the limit, since the relay sends no copies, so only that case gets the clients' hedges.
func TestSlowMinorityDelaysNoOtherReplica(t *testing.T) {
	runAtSizes(t, []int{12, 60, 200}, func(t *testing.T, count int) {
		const onsetLimit, settledLimit, hedgeDelay = 1500 * time.Millisecond, 150 * time.Millisecond, 750 * time.Millisecond
		for seed := range uint64(600 / count) {
			r := newReplication(t, count, seed)
			r.ColdDelay = 0
			r.replicateFor(3 * time.Second)
			ranks := r.Random.Perm(count)
			leader, isFast := uint32(slices.Index(ranks, 0)), func(id uint32) bool { return ranks[id] <= count/2 }
			delay, sendInterval := []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 1100 * time.Millisecond}[seed%3], onsetLimit
			if r.delayLinks(delay, isFast); 2*delay > onsetLimit {
				sendInterval = hedgeDelay
			}
			for _, limit := range []time.Duration{onsetLimit, settledLimit} {
				senders := map[uint32]bool{}
				r.Deliver = func(message relay.Message) {
					if isFast(message.From) && string(message.Payload) == limit.String() {
						senders[message.From] = true
					}
				}
				for elapsed := time.Duration(0); elapsed < limit; elapsed += sendInterval {
					for id := range uint32(count) {
						r.Send(id, relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: []byte(limit.String())})
					}
					r.RunFor(min(sendInterval, limit))
				}
				if len(senders) != count/2+1 {
					t.Fatalf("seed %d: the writes of %d fast replicas arrived within %v, expected %d", seed, len(senders), limit, count/2+1)
				}
				r.expectReplication(leader, 2*bypassTimeout, isFast)
			}
			// The baseline of a replica rises after two periods without a fast link.
			for range 75 {
				r.expectReplication(leader, 0, isFast)
			}
		}
	})
}

// The grid neighbors of replica 5 are 1, 4, 6, 7 and 9.
func TestReplicaWithOnlySlowNeighborsKeepsAnExtraLink(t *testing.T) {
	t.Parallel()
	r := newReplication(t, 12, 1)
	r.ColdDelay = 0
	isFast := func(id uint32) bool { return !slices.Contains([]uint32{1, 4, 6, 7, 9}, id) }
	r.delayLinks(600*time.Millisecond, isFast)
	r.replicateFor(2 * time.Second)
	for range 150 {
		r.expectReplication(0, 0, isFast)
	}
}

func TestOneSlowLinkIsBypassedAndUsedAgain(t *testing.T) {
	runAtSizes(t, []int{4, 10, 12}, func(t *testing.T, count int) {
		for a := range uint32(count) {
			for b := range a {
				r := newReplication(t, count, 6)
				expected := r.listNextHops()
				r.GetDelay = func(from, to uint32) time.Duration {
					// Either direction is the slow one in half of the cases.
					if [2]uint32{from, to} == [][2]uint32{{a, b}, {b, a}}[(a+b)%2] {
						return 300 * time.Millisecond
					}
					return 0
				}
				r.replicateFor(1600 * time.Millisecond)
				r.expectReplication(0, 0, nil)
				r.GetDelay = nil
				if r.replicateFor(10 * time.Second); r.countSlowLinks() > 0 || !slices.Equal(r.listNextHops(), expected) {
					t.Fatalf("link between %d and %d: %d slow links and next hops %v, expected 0 and %v", a, b, r.countSlowLinks(), r.listNextHops(), expected)
				}
			}
		}
	})
}

// No other route is faster in these networks, so the tree must stay as it is.
func TestUniformDelayKeepsTheTree(t *testing.T) {
	const count, duration = 60, 15 * time.Second
	t.Parallel()
	for _, test := range []struct {
		// Links between two of siteCount sites have the one-way delay, and up to a quarter more.
		siteCount int
		delay     time.Duration
		// settlingTime is for the baseline to rise.
		settlingTime time.Duration
	}{
		{3, 40 * time.Millisecond, 0}, {3, 75 * time.Millisecond, 0}, {3, 200 * time.Millisecond, 20 * time.Second},
		{count, 40 * time.Millisecond, 0}, {count, 90 * time.Millisecond, 20 * time.Second}, {count, 300 * time.Millisecond, 20 * time.Second},
	} {
		t.Run(fmt.Sprintf("%d_sites/%v", test.siteCount, test.delay), func(t *testing.T) {
			t.Parallel()
			r := newReplication(t, count, 1)
			r.ColdDelay = 0
			r.replicateFor(3 * time.Second)
			before, expected := r.replicateFor(duration), r.listNextHops()
			r.GetDelay = func(from, to uint32) time.Duration {
				if int(from)*test.siteCount/count == int(to)*test.siteCount/count {
					return 0
				}
				return test.delay + time.Duration(r.Random.Int64N(int64(test.delay/4)))
			}
			onset := r.replicateFor(duration)
			if test.settlingTime > 0 {
				r.replicateFor(test.settlingTime - duration)
				expected = r.listNextHops()
			}
			r.Replicas[0].Traffic = relaytest.Traffic{}
			for end := r.Now.Add(duration); r.Now.Before(end); {
				if r.replicateBlock(0, 20_000); !slices.Equal(r.listNextHops(), expected) {
					t.Fatalf("next hops are %v, expected %v", r.listNextHops(), expected)
				}
			}
			after := r.Replicas[0].Traffic
			t.Logf("the leader's traffic in %v: %+v before, %+v at the onset, %+v later", duration, before, onset, after)
			if after.SentBytes > before.SentBytes*5/4 || onset.SentBytes > before.SentBytes*3/2 {
				t.Error("expected the leader to send at most 25% more bytes than before, and 50% more at the onset")
			}
		})
	}
}

// On machines that lack CPU time, links keep changing between slow and fast. The statuses and the handshakes
// that follow must not add more load than the monitoring of all links does.
func TestChangingLinksCauseBoundedTraffic(t *testing.T) {
	t.Parallel()
	const count, duration = 256, 8 * time.Second
	r := newReplication(t, count, 1)
	r.ColdDelay = 0
	r.GetDelay = func(_, _ uint32) time.Duration { return time.Duration(r.Random.Int64N(int64(250 * time.Millisecond))) }
	r.replicateFor(3 * time.Second)
	for _, replica := range r.Replicas {
		replica.Traffic = relaytest.Traffic{}
	}
	r.replicateFor(duration)
	var packetCount, linkCount int
	for _, replica := range r.Replicas {
		packetCount, linkCount = packetCount+replica.Traffic.SentPackets, linkCount+replica.Router.GetStats().Links
	}
	// A replica has 30 links in the grid, whose monitoring takes 100 packets a second.
	rate, links := float64(packetCount)/count/duration.Seconds(), float64(linkCount)/count
	if t.Logf("a replica sends %.0f packets/s on %.1f links", rate, links); rate > 120 || links > 31 {
		t.Error("expected at most 120 packets/s and 31 links")
	}
}
