package flow

import (
	"fmt"
	"math/rand/v2"
	"time"
)

type interruptionKind int

const (
	// linkStall holds the leader's messages. The quorum still executes the committed blocks.
	linkStall interruptionKind = iota
	// voterPause also stops that execution. Its time does not count as latency, because no quorum runs.
	voterPause
	// election is a linkStall without proposals, at whose end another leader starts.
	election
)

// interruptions are count periods of duration without a commit or a certificate, from start on and gap apart.
type interruptions struct {
	kind                 interruptionKind
	start, duration, gap time.Duration
	count                int
	// roundTrip is the time without an interruption that a commit needs, and a certificate again.
	roundTrip time.Duration
}

func (i interruptions) getEnd(index int) time.Duration {
	return i.start + time.Duration(index)*(i.duration+i.gap) + i.duration
}

// getResumeTime returns the end of the interruption that contains now, or else now.
func (i interruptions) getResumeTime(now time.Duration) time.Duration {
	for index := range i.count {
		if end := i.getEnd(index); end-i.duration <= now && now < end {
			return end
		}
	}
	return now
}

// getPausedTime returns the time from start to end in which no quorum runs.
func (i interruptions) getPausedTime(start, end time.Duration) (total time.Duration) {
	for index := 0; i.kind == voterPause && index < i.count; index++ {
		total += max(0, min(end, i.getEnd(index))-max(start, i.getEnd(index)-i.duration))
	}
	return total
}

// getExecutionEnd returns when the quorum has run for duration after start.
func (i interruptions) getExecutionEnd(start, duration time.Duration) time.Duration {
	if i.kind != voterPause {
		return start + duration
	}
	return i.addUninterruptedTime(start, duration)
}

func (i interruptions) getRoundTripEnd(start time.Duration) time.Duration {
	return i.addUninterruptedTime(start, i.roundTrip)
}

func (i interruptions) addUninterruptedTime(start, duration time.Duration) time.Duration {
	end := start + duration
	for index := range i.count {
		if pauseEnd := i.getEnd(index); pauseEnd-i.duration < end && start < pauseEnd {
			end += min(i.duration, pauseEnd-start)
		}
	}
	return end
}

func drawSeries(random *rand.Rand, kind interruptionKind, duration, gap time.Duration, count int) interruptions {
	start := drawDuration(random, changeTime, changeTime+time.Second)
	return interruptions{kind: kind, start: start, duration: duration, gap: drawDuration(random, gap, gap*11/10), count: count}
}

// flappingLinks describes a light load under recurring stalls of the leader's links.
type flappingLinks struct{ stall, gap, roundTrip time.Duration }

func (l flappingLinks) newModel(random *rand.Rand) clusterModel {
	stalls := drawSeries(random, linkStall, l.stall, l.gap, 20)
	stalls.roundTrip = l.roundTrip
	return clusterModel{start: changeTime, end: 30 * time.Second, getLoad: newConstant(600.0), getCapacity: newConstant(modelCapacity), interruptions: stalls}
}

func newExpensiveOverloadWithElections(random *rand.Rand) clusterModel {
	return clusterModel{
		end: 80 * time.Second, getLoad: newPulse(time.Second, endTime, 120.0, 0), getCapacity: newConstant(33.0),
		interruptions: drawSeries(random, election, 1500*ms, 500*ms, 30),
	}
}

// listInterruptions returns the scenarios with recurring elections, stalls and pauses. In each kind, the window must
// be large enough for a light load, and small enough for the 3 seconds in an overload.
func listInterruptions() (scenarios []scenario) {
	for _, delay := range []time.Duration{4 * ms, 450 * ms, 650 * ms} {
		scenarios = append(scenarios, scenario{fmt.Sprintf("elections with a delay of %v", delay), modelResult{maxWait: 3 * time.Second}, func(random *rand.Rand) clusterModel {
			return clusterModel{
				start: changeTime, end: 40 * time.Second, getLoad: newConstant(150.0), getCapacity: newConstant(5000.0), getDelay: newConstant(delay),
				interruptions: drawSeries(random, election, 1500*ms, time.Second, 10),
			}
		}})
		for _, duration := range []time.Duration{40 * ms, 1500 * ms} {
			scenarios = append(scenarios, scenario{fmt.Sprintf("overload with elections of %v and a delay of %v", duration, delay), modelResult{maxLatency: 3 * time.Second}, func(random *rand.Rand) clusterModel {
				elections := drawSeries(random, election, duration, 500*ms+delay, 10)
				return clusterModel{
					start: elections.getEnd(0), end: 40 * time.Second, getLoad: newPulse(time.Second, endTime, 500.0, 0), getCapacity: newConstant(200.0), getDelay: newConstant(delay),
					interruptions: elections,
				}
			}})
		}
	}
	for _, links := range []flappingLinks{{750 * ms, 300 * ms, 100 * ms}, {850 * ms, 700 * ms, 200 * ms}, {850 * ms, 100 * ms, 20 * ms}} {
		scenarios = append(scenarios, scenario{fmt.Sprintf("link stalls of %v that are %v apart", links.stall, links.gap), modelResult{maxWait: links.stall + modelMaxWait}, links.newModel})
	}
	return append(scenarios, scenario{"disks on which every commit stalls", modelResult{rate: 0.9 * 2000}, func(random *rand.Rand) clusterModel {
		return clusterModel{
			start: 30 * time.Second, end: time.Minute, getLoad: newConstant(2000.0), getCapacity: newConstant(modelCapacity), getDelay: newConstant(600 * ms),
			interruptions: interruptions{kind: linkStall, start: drawDuration(random, 0, 400*ms), duration: 400 * ms, count: 160},
		}
	}}, scenario{"elections accumulate no backlog of expensive writes", modelResult{maxLatency: 3 * time.Second}, newExpensiveOverloadWithElections}, scenario{"slowdown by 2.5 after link stalls in an overload", modelResult{maxLatency: 3 * time.Second}, func(random *rand.Rand) clusterModel {
		stalls := drawSeries(random, linkStall, 850*ms, 700*ms, 4)
		return clusterModel{
			start: changeTime, end: 30 * time.Second, getLoad: newPulse(time.Second, endTime, 500.0, 0), emptyBlockCost: 3 * ms, interruptions: stalls,
			getCapacity: newPulse(stalls.getEnd(3)+drawDuration(random, 0, time.Second), endTime, 200/2.5, 200.0),
		}
	}}, scenario{"overload with pauses of a needed voter", modelResult{maxLatency: 3 * time.Second}, func(random *rand.Rand) clusterModel {
		return clusterModel{
			start: changeTime, end: time.Minute, getLoad: newPulse(time.Second, endTime, 250.0, 0), getCapacity: newConstant(100.0), emptyBlockCost: 10 * ms,
			interruptions: drawSeries(random, voterPause, 1100*ms, time.Second, 20),
		}
	}}, scenario{"short terms below the capacity", modelResult{maxWait: 1500*ms + modelMaxWait}, func(random *rand.Rand) clusterModel {
		return clusterModel{
			start: changeTime, end: 40 * time.Second, getLoad: newConstant(150.0), getCapacity: newConstant(500.0), getDelay: newConstant(300 * ms),
			interruptions: drawSeries(random, election, 1500*ms, 400*ms, 10),
		}
	}}, scenario{"link stalls with short gaps near the capacity", modelResult{maxLatency: 3 * time.Second}, func(random *rand.Rand) clusterModel {
		model := flappingLinks{800 * ms, 300 * ms, 10 * ms}.newModel(random)
		model.getLoad, model.getCapacity, model.getPause = newConstant(4500.0), newConstant(5000.0), newPauses(random, 200*ms, 500*ms)
		return model
	}})
}
