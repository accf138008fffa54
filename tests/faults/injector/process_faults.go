package injector

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

func getProcessFaults() map[string]injectFunc {
	return map[string]injectFunc{
		"kill":           applyToMinority(killReplica),
		"terminate":      applyToMinority(terminateReplica),
		"pause":          applyToMinority(pauseReplica),
		"slow":           applyToMinority(throttleReplica),
		"lag":            applyToMinority(delayExecution),
		"lag-leader":     delayLeader,
		"lag-all":        delayAll,
		"lag-quorum":     delayRequiredVoter,
		"write-overload": lowerWriteCapacity,
		"mixed":          applyToMinority(injectAnyFault),
		"kill-all":       killAll,
		"pause-all": func(r *round) (func() error, error) {
			r.fault.IsQuorumLost, r.minority = true, r.order
			return applyToMinority(pauseReplica)(r)
		},
	}
}

func killReplica(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	process.Kill()
	return process.Start, nil
}

func terminateReplica(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	return process.Start, process.Stop()
}

func pauseReplica(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	process.Pause()
	return func() error { process.Resume(); return nil }, nil
}

// throttleReplica lets a replica run for only 20 ms at a time, between pauses that are often too short for an election.
func throttleReplica(r *round, replica int) (func() error, error) {
	process, pause := r.cluster.Replicas[replica], r.drawDuration(100*time.Millisecond, 1200*time.Millisecond)
	r.addDetail("pauses of %v", pause.Round(time.Millisecond))
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for traffic.Sleep(ctx, 20*time.Millisecond) {
			process.Pause()
			traffic.Sleep(ctx, pause)
			process.Resume()
		}
	}()
	return func() error { cancel(); <-done; return nil }, nil
}

func setFaults(r *round, replica int, faults config.Faults) (func() error, error) {
	process := r.cluster.Replicas[replica]
	faults.WriteCost = max(faults.WriteCost, r.WriteCost)
	return func() error { return process.SetFaults(config.Faults{WriteCost: r.WriteCost}) }, process.SetFaults(faults)
}

func delayExecution(r *round, replica int) (func() error, error) {
	delay := r.drawDuration(500*time.Millisecond, 7*time.Second)
	r.addDetail("execution delayed by %v", delay.Round(time.Millisecond))
	return setFaults(r, replica, config.Faults{ExecutionDelay: delay})
}

// delayLeader keeps the leader just short of the lag at which it hands over, for longer than a call's timeout.
func delayLeader(r *round) (func() error, error) {
	delay := r.drawDuration(2*time.Second, 3*time.Second)
	r.duration += 10 * time.Second
	r.addDetail("the leader's execution delayed by %v", delay.Round(time.Millisecond))
	return setFaults(r, r.leader, config.Faults{ExecutionDelay: delay})
}

// delayUntilBusy makes a replica decline requests, with a delay that leaves promise 1 attainable if a certificate waits for it.
func delayUntilBusy(r *round, replica int) (func() error, error) {
	delay := r.drawDuration(400*time.Millisecond, 900*time.Millisecond)
	r.addDetail("execution on %d delayed by %v", replica, delay.Round(time.Millisecond))
	return setFaults(r, replica, config.Faults{ExecutionDelay: delay})
}

// delayAll leaves the clients no replica that is not busy.
func delayAll(r *round) (func() error, error) {
	r.minority = r.order
	return applyToMinority(delayUntilBusy)(r)
}

// delayRequiredVoter kills all voters but a quorum, and makes one of that quorum busy.
func delayRequiredVoter(r *round) (func() error, error) {
	killedCount := r.ReplicaCount - r.manifest.Quorum
	r.minority, r.fault.Detail = r.order[:killedCount+1], fmt.Sprintf("leader %d, killed %v", r.leader, r.order[:killedCount])
	return applyToMinority(func(r *round, replica int) (func() error, error) {
		if replica == r.order[killedCount] {
			return delayUntilBusy(r, replica)
		}
		return killReplica(r, replica)
	})(r)
}

// lowerWriteCapacity makes each write so expensive that the clients offer at least overloadFactor times the capacity,
// for longer than a call's timeout.
func lowerWriteCapacity(r *round) (func() error, error) {
	cost := time.Duration(overloadFactor / r.WriteRate * float64(time.Second))
	r.fault.IsOverCapacity, r.minority, r.duration = true, r.order, r.duration+10*time.Second
	r.fault.Detail = fmt.Sprintf("each write takes %v", cost)
	return applyToMinority(func(r *round, replica int) (func() error, error) {
		return setFaults(r, replica, config.Faults{WriteCost: cost})
	})(r)
}

// injectAnyFault gives the replicas of a minority different faults.
func injectAnyFault(r *round, replica int) (func() error, error) {
	names := []string{"kill", "pause", "slow", "lag", "clock+1h", "clock-1h", "state sync"}
	faults := []replicaFault{killReplica, pauseReplica, throttleReplica, delayExecution, offsetClock(time.Hour), offsetClock(-time.Hour), startStateSync}
	index := r.random.IntN(len(faults))
	r.addDetail("%s on %d", names[index], replica)
	return faults[index](r, replica)
}

func killAll(r *round) (func() error, error) {
	r.fault.IsQuorumLost, r.duration = true, r.duration/4
	r.cluster.Kill()
	return func() (err error) {
		for _, replica := range r.order {
			err = errors.Join(err, r.cluster.Replicas[replica].Start())
		}
		return err
	}, nil
}

func getClockFaults() map[string]injectFunc {
	faults := map[string]injectFunc{}
	for name, offset := range map[string]time.Duration{"+10s": 10 * time.Second, "-10s": -10 * time.Second, "+1h": time.Hour, "-1h": -time.Hour} {
		faults["replica-clock"+name], faults["client-clock"+name] = applyToMinority(offsetClock(offset)), offsetClientClock(offset)
	}
	return faults
}

// offsetClock confirms the offset, so that a binary without fault injection cannot pass.
func offsetClock(offset time.Duration) replicaFault {
	return func(r *round, replica int) (func() error, error) {
		heal, err := setFaults(r, replica, config.Faults{ClockOffset: offset})
		if err != nil {
			return heal, err
		}
		return heal, waitUntil(r.ctx, func() error {
			status, err := r.fetchStatus(r.ctx, replica)
			if actual := time.Until(status.Time); err == nil && (actual-offset).Abs() > statusTimeout {
				err = fmt.Errorf("the clock of replica %d is wrong by %v, expected %v", replica, actual, offset)
			}
			return err
		})
	}
}

// offsetClientClock steps the clock of running clients and starts a client with that clock, while
// the minority is cut off and so serves ever older roots.
func offsetClientClock(offset time.Duration) injectFunc {
	return func(r *round) (func() error, error) {
		healNetwork, err := isolateMinority(r)
		r.traffic.SetClockOffset(offset)
		return func() error {
			defer r.traffic.SetClockOffset(0)
			return errors.Join(r.traffic.CallFromNewClient(r.order[len(r.minority)], offset), healNetwork())
		}, err
	}
}
