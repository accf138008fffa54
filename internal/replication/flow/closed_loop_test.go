package flow

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// A write of the closed loop stands for loopBatchSize writes, which keeps the runs short. loopCapacity is in those a second.
	loopBatchSize                 = 20
	loopAllowance      work.Units = loopBatchSize * modelWriteAllowance
	loopCapacity                  = 300
	loopDelay                     = 10 * ms
	loopRequestTimeout            = 3 * time.Second
	loopHedgeDelay                = 2 * time.Second
	// lastingOverloadTime is how long an SDK retries refused writes.
	lastingOverloadTime = 3 * time.Second
	// loopSignatureShare is the part of a write's time that its signature check takes. A retry repeats it. A hedge
	// takes only loopHedgeShare, because the intake still holds the write.
	// A profile of large-app.json gave 0.19 and 0.09, so these stand for cheaper writes; see journal/outage-backlog.md.
	loopSignatureShare, loopHedgeShare = 0.3, 0.09
)

// closedLoop is a model with what clusterModel omits: the Queue and a Gate, clients that retry as docs/spec/transport.md
// says, and voters that differ. All requests go to the leader.
type closedLoop struct {
	interval time.Duration
	// load is relative to the capacity.
	load float64
	// voterCount voters are live. slowdown, unless 0, is a factor on the times of the last one from slowdownStart on.
	voterCount, quorum int
	slowdown           float64
	slowdownStart      time.Duration
	// meanWait is that of an exponential wait of each block in each of a voter's stages, whatever its size.
	meanWait time.Duration
	// All voters are down from changeTime on for outage. Their execution then takes coldSlowdown times as long, which falls to 1 within coldTime.
	outage, coldTime time.Duration
	coldSlowdown     float64
	// laterLoad, unless 0, replaces load from laterLoadDelay after the end of the outage.
	laterLoad      float64
	laterLoadDelay time.Duration
	// timeout is that of a call, or 0 for callTimeout.
	timeout time.Duration
	// slotCount, unless 0, limits the calls in flight. The others wait in order, while their timeouts run.
	slotCount int
	// The rate and the latency are those from changeTime to end.
	end time.Duration
}

type loopResult struct {
	// share is the receipts relative to the capacity.
	share float64
	// maxLatency is from a proposal to its certificate. lastFailure is relative to the end of the outage.
	maxLatency, lastFailure time.Duration
	// timeoutCount is a part of failedCount.
	failedCount, timeoutCount int
}

type loopCall struct {
	data []byte
	// requestEnd is when its last forwarded request ends, or 0 if that has been refused.
	start, nextAttempt, requestEnd time.Duration
	wasUnreachable, isCertified    bool
}

type loopBlock struct {
	modelEvent
	calls []*loopCall
}

// loopLeader is the state that a crash loses.
type loopLeader struct {
	queue      *Queue
	gate       Gate
	window     Window
	voters     []modelVoter
	stageEnds  [][3]time.Duration
	blocks     []loopBlock
	nextBlock  time.Duration
	hasBacklog bool
	// signatureTime is still to be spent. The intake bounds it to about a second.
	signatureTime time.Duration
}

// loopRun is one run of a closedLoop.
type loopRun struct {
	closedLoop
	*loopLeader
	random *rand.Rand
	now    time.Duration
	// calls is indexed by request id. open holds the unfinished ones.
	calls, open                []*loopCall
	bySigner                   map[string]*loopCall
	overloadStart, lastRefusal time.Duration
	result                     loopResult
}

func (m closedLoop) run(seed uint64) loopResult {
	m.voterCount, m.quorum, m.interval = cmp.Or(m.voterCount, 1), cmp.Or(m.quorum, 1), cmp.Or(m.interval, testInterval)
	m.timeout = cmp.Or(m.timeout, callTimeout)
	r := &loopRun{closedLoop: m, random: rand.New(rand.NewPCG(seed, 1)), bySigner: map[string]*loopCall{}, lastRefusal: -time.Hour}
	for r.now = tickInterval; r.now < m.end; r.now += tickInterval {
		if m.outage > 0 && changeTime <= r.now && r.now < changeTime+m.outage {
			r.loopLeader = nil
		} else {
			r.tickLeader()
		}
		r.tickClients()
	}
	r.result.share /= loopCapacity * (m.end - changeTime).Seconds()
	return r.result
}

func (r *loopRun) tickClients() {
	load := r.load
	if r.laterLoad > 0 && r.now >= changeTime+r.outage+r.laterLoadDelay {
		load = r.laterLoad
	}
	for range int(2*r.random.Float64()*load*loopCapacity*tickInterval.Seconds() + r.random.Float64()) {
		call := &loopCall{data: encodeWrites(fmt.Sprint(len(r.bySigner)))[0], start: r.now}
		r.open, r.bySigner[string(write.PeekSigner(call.data))] = append(r.open, call), call
	}
	inFlightCount := 0
	r.open = slices.DeleteFunc(r.open, func(call *loopCall) bool {
		if r.loopLeader == nil && call.requestEnd > r.now {
			call.requestEnd, call.nextAttempt = 0, r.now
		}
		if r.now >= call.nextAttempt && (r.slotCount == 0 || call.requestEnd > r.now || inFlightCount < r.slotCount) {
			r.startAttempt(call)
		}
		switch isWaiting := call.requestEnd > r.now; {
		case isWaiting && call.isCertified:
			if r.gate.AddResults(toTime(r.now), [][]byte{call.data}); r.now >= changeTime {
				r.result.share++
			}
		case r.now >= call.start+r.timeout || !isWaiting && call.nextAttempt == endTime:
			r.result.failedCount, r.result.lastFailure = r.result.failedCount+1, r.now-changeTime-r.outage
			if r.now >= call.start+r.timeout {
				r.result.timeoutCount++
			}
		case isWaiting:
			inFlightCount++
			return false
		default:
			return false
		}
		return true
	})
}

func (r *loopRun) startAttempt(call *loopCall) {
	now, writes := toTime(r.now), [][]byte{call.data}
	switch {
	case r.loopLeader == nil:
		call.wasUnreachable, call.nextAttempt = true, r.now+drawDuration(r.random, 500*ms, time.Second)
	case !r.gate.MayAdmit(now, writes) || !r.gate.Admit(now, writes):
		r.scheduleRetry(call)
	default:
		share := loopSignatureShare
		if call.requestEnd > r.now {
			share = loopHedgeShare
		}
		r.signatureTime = min(r.signatureTime+time.Duration(share*float64(time.Second)/loopCapacity), time.Second)
		call.requestEnd, call.nextAttempt = r.now+loopRequestTimeout, r.now+loopHedgeDelay
		if !call.isCertified {
			origin := Origin{RequestID: uint64(len(r.calls)), Deadline: toTime(call.start + r.timeout), IsLimited: r.gate.IsLimiting(now)}
			r.calls = append(r.calls, call)
			r.applyRefusals(r.queue.Add(now, origin, Batch{Writes: writes, Allowances: []work.Units{loopAllowance}}, KeyIndexes{}))
		}
	}
}

// scheduleRetry follows a refusal.
func (r *loopRun) scheduleRetry(call *loopCall) {
	if r.now-r.lastRefusal > 2*time.Second {
		r.overloadStart = r.now
	}
	r.lastRefusal, call.nextAttempt = r.now, r.now+drawDuration(r.random, 500*ms, time.Second)
	if r.now-r.overloadStart >= lastingOverloadTime && !call.wasUnreachable {
		call.nextAttempt = endTime // The budget pays for few retries.
	}
}

func (r *loopRun) applyRefusals(refusals []Refusal) {
	for _, refusal := range refusals {
		call := r.calls[refusal.RequestID]
		if r.gate.AddRefusal(toTime(r.now), call.data, refusal.IsAccountOnly); call.requestEnd > r.now {
			call.requestEnd = 0
			r.scheduleRetry(call)
		}
	}
}

func (r *loopRun) tickLeader() {
	now := toTime(r.now)
	if r.loopLeader == nil {
		r.loopLeader = &loopLeader{queue: NewQueue(math.MaxInt), voters: make([]modelVoter, r.voterCount), stageEnds: make([][3]time.Duration, r.voterCount)}
		r.queue.ReportCertificate(toTime(min(r.now, changeTime)))
	}
	histogram := Histogram{}
	for index := range r.voters {
		if r.voters[index].execute(r.now, &r.window); r.now%GetReportInterval(r.interval) < tickInterval {
			histogram[r.voters[index].timer.GetReport(now, 0)]++
		}
	}
	if len(histogram) > 0 {
		r.window.SetPace(histogram.GetPace(r.quorum), r.interval)
	}
	for ; len(r.blocks) > 0 && r.blocks[0].time <= r.now; r.blocks = r.blocks[1:] {
		r.queue.ReportCertificate(now)
		r.window.AddCertificate(now, r.blocks[0].proposed.Microseconds())
		for _, call := range r.blocks[0].calls {
			call.isCertified = true
		}
	}
	limit := r.window.GetBlockLimit(now)
	if r.now < r.nextBlock && (!r.hasBacklog || limit == 0) {
		return
	}
	batch, refusals := r.queue.TakeBlock(now, BlockLimit{Bytes: math.MaxInt, Work: limit, Interval: r.interval, Forecast: r.window.GetForecast()}, math.MaxInt)
	r.applyRefusals(refusals)
	r.nextBlock, r.hasBacklog = r.now+r.interval, work.Sum(batch.Allowances) >= limit
	r.proposeBlock(batch)
}

func (r *loopRun) proposeBlock(batch Batch) {
	block := loopBlock{modelEvent: modelEvent{proposed: r.now, allowance: work.Sum(batch.Allowances)}}
	r.window.AddProposal(toTime(r.now), r.now.Microseconds(), block.allowance, false)
	executionTime := float64(len(batch.Writes)) * (1 - loopSignatureShare) * float64(time.Second) / loopCapacity
	if sinceRestart := r.now - changeTime - r.outage; sinceRestart >= 0 && sinceRestart < r.coldTime {
		executionTime *= r.coldSlowdown - (r.coldSlowdown-1)*float64(sinceRestart)/float64(r.coldTime)
	}
	if block.allowance > 0 {
		// Signature checks take at most half of the processor while a block executes.
		signatureTime := min(r.signatureTime, time.Duration(executionTime))
		executionTime, r.signatureTime = executionTime+float64(signatureTime), r.signatureTime-signatureTime
	}
	var ends []time.Duration
	for index := range r.voters {
		voter, end, slowdown := &r.voters[index], r.now+loopDelay, 1.0
		if index == r.voterCount-1 && r.now >= r.slowdownStart {
			slowdown = max(r.slowdown, 1)
		}
		voter.starts = append(voter.starts, modelEvent{r.now, end, block.allowance})
		for stage, share := range []float64{0.1, 0.8, 1} {
			if end = max(end, r.stageEnds[index][stage]); block.allowance > 0 {
				end += time.Duration(share * (slowdown*executionTime + r.random.ExpFloat64()*float64(r.meanWait)))
			}
			r.stageEnds[index][stage] = end
		}
		if ends = append(ends, end); block.allowance > 0 {
			voter.ends = append(voter.ends, modelEvent{r.now, end, block.allowance})
		}
	}
	slices.Sort(ends)
	if block.time = ends[r.quorum-1] + loopDelay; r.now >= changeTime {
		r.result.maxLatency = max(r.result.maxLatency, block.time-r.now)
	}
	for _, data := range batch.Writes {
		block.calls = append(block.calls, r.bySigner[string(write.PeekSigner(data))])
	}
	r.blocks = append(r.blocks, block)
}
