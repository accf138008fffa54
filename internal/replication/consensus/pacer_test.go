package consensus

import (
	"math/rand/v2"
	"testing"
	"time"
)

// runPacer offers bytes per second for a minute to a cluster that executes
// capacity bytes per second and then takes drawDelay to certify a block. It
// returns the rate and the worst latency of the second half.
func runPacer(offered, capacity float64, drawDelay func() time.Duration) (rate float64, worstLatency time.Duration) {
	const interval, duration = 120 * time.Millisecond, time.Minute
	type pending struct {
		proposed, certified time.Duration
		size                int
	}
	p := newPacer(0, 0)
	var queue []pending
	var busyUntil time.Duration
	waiting := 0
	for now := interval; now < duration; now += TickInterval {
		for ; len(queue) > 0 && queue[0].certified <= now; queue = queue[1:] {
			p.addCertificate(now, interval, queue[0].proposed.Microseconds())
			if now > duration/2 {
				rate, worstLatency = rate+float64(queue[0].size)/(duration/2).Seconds(), max(worstLatency, now-queue[0].proposed)
			}
		}
		if now%interval != 0 {
			continue
		}
		waiting = min(waiting+int(offered*interval.Seconds()), int(offered))
		if size := min(waiting, p.getTargetBytes(now, interval)); size > 0 {
			execution := time.Duration(float64(size) / capacity * float64(time.Second))
			waiting, busyUntil = waiting-size, max(busyUntil, now)+execution
			p.addProposal(Time{Monotonic: now, Wall: now.Microseconds()}, size)
			queue = append(queue, pending{now, busyUntil + drawDelay(), size})
		}
	}
	return rate, worstLatency
}

func TestPacerKeepsAnOverloadedClusterBusyAndPrompt(t *testing.T) {
	for _, capacity := range []float64{200e3, 2e6, 20e6} {
		rate, latency := runPacer(10*capacity, capacity, func() time.Duration { return TickInterval })
		if rate < 0.95*capacity || latency > time.Second {
			t.Errorf("rate is %.0f with a latency of %v, expected 95%% of %.0f within 1s", rate, latency, capacity)
		}
	}
}

func TestPacerDoesNotMistakeSlowCertificatesForOverload(t *testing.T) {
	const offered = 1e6
	for seed := range uint64(20) {
		random, count := rand.New(rand.NewPCG(seed, 1)), 0
		rate, _ := runPacer(offered, 2*offered, func() time.Duration {
			if count++; count < 10 {
				return TickInterval // The cluster is idle at first.
			}
			return 500*time.Millisecond + time.Duration(random.Int64N(int64(time.Second)))
		})
		if rate < 0.95*offered {
			t.Errorf("seed %d has the rate %.0f, expected 95%% of %.0f", seed, rate, offered)
		}
	}
}

// The pool holds up to 3 s of three times the capacity, so one block of the old size is 9 s of work.
func TestPacerShrinksItsWindowAfterOneBacklog(t *testing.T) {
	const interval, capacity, slowdownTime = 100 * time.Millisecond, 100e3, 5 * time.Second
	p := newPacer(0, 0)
	var proposed, certified []time.Duration
	var busyUntil time.Duration
	waiting := 0
	for now := interval; now < time.Minute; now += TickInterval {
		for ; len(certified) > 0 && certified[0] <= now; proposed, certified = proposed[1:], certified[1:] {
			p.addCertificate(now, interval, proposed[0].Microseconds())
			if latency := now - proposed[0]; proposed[0] > slowdownTime+time.Second && latency > 2*time.Second {
				t.Fatalf("the block of %v has a latency of %v, expected at most 2s", proposed[0], latency)
			}
		}
		if now%interval != 0 {
			continue
		}
		waiting = min(waiting+int(3*capacity*interval.Seconds()), 9*capacity)
		if size := min(waiting, p.getTargetBytes(now, interval)); size > 0 {
			execution := time.Duration(float64(size) / capacity * float64(time.Second))
			if now < slowdownTime {
				execution /= 100
			}
			waiting, busyUntil = waiting-size, max(busyUntil, now)+execution
			p.addProposal(Time{Monotonic: now, Wall: now.Microseconds()}, size)
			proposed, certified = append(proposed, now), append(certified, busyUntil+TickInterval)
		}
	}
}

func TestPacerDoesNotTakeAQueueOfSmallBlocksForTheBaseLatency(t *testing.T) {
	const interval, blockBytes, executionTime = 100 * time.Millisecond, 7000, 350 * time.Millisecond
	p, certifiedCount, proposedCount := newPacer(0, 0), 0, 0
	for now := time.Duration(0); ; now += 10 * time.Millisecond {
		if now == time.Duration(certifiedCount+1)*executionTime {
			p.addCertificate(probePeriod+now, interval, (time.Duration(certifiedCount) * interval).Microseconds())
			certifiedCount++
		}
		if now%interval != 0 {
			continue
		}
		if p.getTargetBytes(probePeriod+now, interval) < blockBytes {
			break
		}
		p.addProposal(Time{Monotonic: probePeriod + now, Wall: now.Microseconds()}, blockBytes)
		proposedCount++
	}
	if latency := time.Duration(proposedCount)*(executionTime-interval) + interval; latency > 2*time.Second {
		t.Errorf("%d blocks were proposed and the last has a latency of %v, expected at most 2s", proposedCount, latency)
	}
}

func TestPacerStopsWhileACertificateIsOverdue(t *testing.T) {
	const interval, smallBytes = 100 * time.Millisecond, 1000
	p, proposedCount := newPacer(0, maxWindowBytes), 0
	for now := interval; now < 10*time.Second; now += interval {
		if p.getTargetBytes(now, interval) > 0 {
			p.addProposal(Time{Monotonic: now, Wall: now.Microseconds()}, smallBytes)
			proposedCount++
		}
	}
	if proposedCount < 4 || proposedCount > 10 {
		t.Errorf("%d payloads were proposed without a certificate, expected 4 to 10", proposedCount)
	}
}

func TestPacerTakesOnlyEqualLatenciesForAConstantDelay(t *testing.T) {
	const interval, blockBytes, firstLatency = 100 * time.Millisecond, 6000, 800 * time.Millisecond
	for name, secondLatency := range map[string]time.Duration{"delay": firstLatency, "pause": firstLatency - interval, "queue": 2*firstLatency - interval} {
		p := newPacer(0, 0)
		p.addProposal(Time{}, blockBytes)
		p.addProposal(Time{Monotonic: interval, Wall: interval.Microseconds()}, blockBytes)
		p.addCertificate(firstLatency, interval, 0)
		p.addCertificate(interval+secondLatency, interval, interval.Microseconds())
		if isDelay := name == "delay"; (p.baseLatency == firstLatency) != isDelay || p.isDraining == isDelay {
			t.Errorf("after a %s the base latency is %v and isDraining %v, expected %v without a probe only after a delay", name, p.baseLatency, p.isDraining, firstLatency)
		}
	}
}

func TestPacerDoesNotTakeEqualLatenciesWithinAQueueForAConstantDelay(t *testing.T) {
	const interval, blockBytes = 100 * time.Millisecond, 400_000
	p, latencies := newPacer(0, 0), []time.Duration{300 * time.Millisecond, 660 * time.Millisecond, 660 * time.Millisecond}
	for index := range time.Duration(len(latencies)) {
		p.addProposal(Time{Monotonic: index * interval, Wall: (index * interval).Microseconds()}, blockBytes)
	}
	for index, latency := range latencies {
		proposed := time.Duration(index) * interval
		p.addCertificate(proposed+latency, interval, proposed.Microseconds())
	}
	if p.baseLatency != 0 {
		t.Errorf("the base latency is %v, expected 0", p.baseLatency)
	}
}

// The probe is empty if it is proposed while a certificate is overdue, and may be certified after the next block.
func TestPacerDoesNotUseTheOldWindowDuringAProbe(t *testing.T) {
	const interval, blockBytes, blockCount, executionTime = 100 * time.Millisecond, 10_000, 7, 600 * time.Millisecond
	p, start := newPacer(0, 0), 2*probePeriod
	propose := func(now time.Duration, byteCount int) {
		p.addProposal(Time{Monotonic: now, Wall: now.Microseconds()}, byteCount)
	}
	for index := range time.Duration(blockCount) {
		propose(start+index*interval, blockBytes)
	}
	now := start
	for index := range time.Duration(blockCount) {
		now += executionTime
		p.addCertificate(now, interval, (start + index*interval).Microseconds())
	}
	propose(now, 0)
	if targetBytes := p.getTargetBytes(now+interval, interval); p.lateLatency == 0 || targetBytes > 2*blockBytes {
		t.Errorf("the next block may have %d bytes with a probe for a latency of %v, expected at most %d and a probe", targetBytes, p.lateLatency, 2*blockBytes)
	}
}
