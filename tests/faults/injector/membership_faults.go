package injector

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const (
	// membershipPrefix starts the name of each fault that replaces a voter.
	membershipPrefix = "member-"
	// maxChangeTime is about the time from the request of a membership change until it has taken effect.
	maxChangeTime = 400 * time.Millisecond
	// longOutageTime exceeds a call's timeout, and the time for which a removed replica keeps running.
	longOutageTime = 13 * time.Second
	// transitionDelay makes the survivors store the end of an epoch well after the removed voter.
	transitionDelay = 500 * time.Millisecond
	// triggerPollInterval is short, because a crash has to follow its trigger within a checkpoint's duration.
	triggerPollInterval = time.Millisecond
)

func getMembershipFaults() map[string]injectFunc {
	faults := map[string]injectFunc{}
	for name, change := range map[string]func(*replacement) error{
		"kill-leader":        func(v *replacement) error { return v.interruptChanges(v.killLeader) },
		"kill-all":           func(v *replacement) error { return v.interruptChanges(v.killAll) },
		"kill-after-success": func(v *replacement) error { return v.killQuorum(v.remove) },
		"kill-after-erasure": func(v *replacement) error { return v.killQuorum(v.removeUntilKeyIsErased) },
		"isolated":           func(v *replacement) error { return v.removeIsolatedVoter(v.remove) },
		"long-outage": func(v *replacement) error {
			return v.removeIsolatedVoter(func() error { return v.withSlowTransition(v.removeWithLongOutage) })
		},
	} {
		faults[membershipPrefix+"replace-"+name], faults[membershipPrefix+"remove-"+name] = replaceVoter(true, change), replaceVoter(false, change)
	}
	return faults
}

// runDuring calls interrupt while request runs, and then cancels request. The caller repeats the request if it has to succeed.
func (v *replacement) runDuring(request func(context.Context) error, interrupt func() error) error {
	ctx, cancel := context.WithCancel(v.ctx)
	requested := make(chan error, 1)
	go func() { requested <- request(ctx) }()
	err := interrupt()
	cancel()
	if requestErr := <-requested; err != nil {
		return errors.Join(err, requestErr)
	}
	return nil
}

// interruptChanges calls interrupt at a random time during each change.
func (v *replacement) interruptChanges(interrupt func(leader *cluster.Process) error) error {
	interruptRequest := func(request func(context.Context) error) error {
		voters := v.listVoters()
		leader, err := v.waitUntilServing(v.ctx, voters, len(voters))
		if err != nil {
			return err
		}
		delay := v.drawDuration(0, maxChangeTime)
		v.addDetail("%v after a request", delay.Round(time.Millisecond))
		return v.runDuring(request, func() error {
			traffic.Sleep(v.ctx, delay)
			return interrupt(voters[leader])
		})
	}
	if !v.isSingleChange {
		if err := interruptRequest(v.requestPromotion); err != nil {
			return err
		}
	}
	if err := v.promote(); err != nil {
		return err
	}
	if err := interruptRequest(v.requestRemoval); err != nil {
		return err
	}
	return v.remove()
}

func (v *replacement) killLeader(leader *cluster.Process) error {
	leader.Kill()
	traffic.Sleep(v.ctx, v.drawDuration(100*time.Millisecond, 4*time.Second))
	return leader.Start()
}

func (v *replacement) killAll(*cluster.Process) error {
	all := append(v.listSurvivors(), v.removed)
	return v.restartAfterOutage(all, all, 0)
}

// killQuorum calls remove while only a quorum runs, so that the last header of the epoch needs the signature of the
// removed voter. It then crashes that quorum, whose survivors must recover without the other voters.
func (v *replacement) killQuorum(remove func() error) error {
	if err := v.promote(); err != nil {
		return err
	}
	survivors, voterCount := v.listSurvivors(), len(v.listVoters())
	deadCount := voterCount - computeQuorum(voterCount)
	dead, running := survivors[:deadCount], survivors[deadCount:]
	v.addDetail("killed %v first", v.order[1:1+deadCount])
	killProcesses(dead)
	err := v.withSlowTransition(remove)
	if err == nil {
		err = v.restartAfterOutage(append(running, v.removed), running, v.drawDuration(0, time.Second))
	}
	if err == nil {
		_, err = v.waitUntilServing(v.ctx, running, v.ReplicaCount)
	}
	return errors.Join(err, startProcesses(dead))
}

// withSlowTransition calls change while the survivors have transitionDelay.
func (v *replacement) withSlowTransition(change func() error) error {
	setDelay := func(delay time.Duration) (err error) {
		for _, process := range v.listSurvivors() {
			err = errors.Join(err, process.SetFaults(config.Faults{WriteCost: v.WriteCost, TransitionDelay: delay}))
		}
		return err
	}
	return errors.Join(setDelay(transitionDelay), change(), setDelay(0))
}

func (v *replacement) removeUntilKeyIsErased() error {
	return v.runDuring(v.requestRemoval, func() error {
		return pollUntil(v.ctx, triggerPollInterval, func() error {
			if _, err := os.Stat(filepath.Join(v.removed.Directory, membership.KeyFileName)); err == nil {
				return errors.New("the removed voter still has its key")
			}
			return nil
		})
	})
}

// removeIsolatedVoter calls remove for a voter that never learns of it, and so keeps answering for an old epoch.
// New clients then start, which know only the first epoch.
func (v *replacement) removeIsolatedVoter(remove func() error) error {
	stopSparse, err := v.traffic.StartSparseClients()
	if err != nil {
		return err
	}
	defer stopSparse()
	v.network.editMember(v.memberIndexes[v.replica], func(edited *member) { edited.isIsolated = true })
	for _, step := range []func() error{v.promote, remove, v.waitForSurvivors} {
		if err := step(); err != nil {
			return err
		}
	}
	stop := v.traffic.StartNewClients()
	traffic.Sleep(v.ctx, 5*time.Second)
	return stop()
}

// removeWithLongOutage stops the survivors as soon as one has committed the removal, before clients learn the new epoch.
func (v *replacement) removeWithLongOutage() error {
	before, err := fetchProcessStatus(v.ctx, v.added)
	if err != nil {
		return err
	}
	return v.runDuring(v.requestRemoval, func() error {
		err := pollUntil(v.ctx, triggerPollInterval, func() error {
			status, err := fetchProcessStatus(v.ctx, v.added)
			if err == nil && status.MembershipChanges == before.MembershipChanges {
				err = errors.New("the removal is not committed")
			}
			return err
		})
		return errors.Join(err, v.restartAfterOutage(v.listSurvivors(), v.listSurvivors(), longOutageTime))
	})
}

// restartAfterOutage leaves no quorum by killing killed, and starts restarted after duration.
// The outage is a fault of its own in the history, so that the promises cover the rest of the replacement.
func (v *replacement) restartAfterOutage(killed, restarted []*cluster.Process, duration time.Duration) error {
	outage := history.Fault{Kind: "outage in " + v.fault.Kind, IsQuorumLost: true, Start: v.recorder.Now()}
	killProcesses(killed)
	outage.Injected = v.recorder.Now()
	traffic.Sleep(v.ctx, duration)
	outage.Healing = v.recorder.Now()
	err := startProcesses(restarted)
	outage.End = v.recorder.Now()
	v.recorder.Record(history.Event{Fault: &outage})
	return err
}
