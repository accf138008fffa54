package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// seededBug breaks an assumption of the protocol, to show that a check fails.
type seededBug int

const (
	bugNone seededBug = iota
	// bugAcknowledgeWithoutWrite reports writes as durable that are not.
	bugAcknowledgeWithoutWrite
	// bugRollBackMajority rolls back more disks than are tolerated.
	bugRollBackMajority
	// bugSkewAllClocks steps every clock ahead.
	bugSkewAllClocks
	// bugKeepPartition does not heal the network at the end.
	bugKeepPartition
)

// faultInjector draws faults within the fault model: any number of crashes,
// pauses and partitions, one wrong clock, data loss on a minority of the voters,
// of which one at a time may be a rollback.
type faultInjector struct {
	*cluster
	changesMembership bool
	// backups holds an earlier copy of some disks.
	backups map[uint32]disk
	// damaged holds, for each replica that has lost data, the true wall clock
	// after which a block proves its recovery.
	damaged    map[uint32]int64
	rolledBack *machine
	outagesEnd time.Duration
}

// restartUnlessDown restarts a replica that stopped because its disk was full.
func (c *cluster) restartUnlessDown(m *machine) {
	if m.isDiskFull {
		c.schedule(500*time.Millisecond, func() { c.restartUnlessDown(m) })
		return
	}
	c.startProcess(m)
}

// drawMachine returns the leader in a third of the calls.
func (f *faultInjector) drawMachine() *machine {
	if leader := f.findLeader(); leader != nil && f.random.IntN(3) == 0 {
		return leader
	}
	return f.machines[f.random.IntN(len(f.machines))]
}

// drawOutage returns mostly short durations, which race with other faults.
func (f *faultInjector) drawOutage() time.Duration {
	outage := f.drawDuration(0, []time.Duration{50 * time.Millisecond, time.Second, 3 * time.Second, 8 * time.Second}[f.random.IntN(4)])
	f.outagesEnd = max(f.outagesEnd, f.now+outage)
	return outage
}

func (f *faultInjector) injectFault() {
	faults := []func(){
		f.crashOne, f.crashOne, f.crashAll, f.retireOne, f.pauseOne, f.partitionNetwork, f.partitionNetwork, f.degradeNetwork, f.slowLinks, f.slowProcessor,
		f.skewClock, f.slowDisk, f.fillDisk, f.backUpDisk, f.backUpDisk, f.rollBackDisk, f.rollBackDisk, f.eraseDisk, f.corruptLog, f.changeMembership,
	}
	faults[f.random.IntN(len(faults))]()
}

func (f *faultInjector) restartLater(m *machine) {
	f.crashProcess(m)
	f.schedule(f.drawOutage(), func() { f.startProcess(m) })
}

func (f *faultInjector) crashOne() {
	m := f.drawMachine()
	f.tracef("crash replica %d", m.index)
	f.restartLater(m)
}

func (f *faultInjector) retireOne() {
	if p := f.drawMachine().process; p != nil {
		f.tracef("retire replica %d", p.machine.index)
		p.handle(p.core.Retire)
		f.schedule(f.drawDuration(0, 500*time.Millisecond), func() {
			if p.isRunning() {
				f.crashProcess(p.machine)
				f.startProcess(p.machine)
			}
		})
	}
}

func (f *faultInjector) crashAll() {
	f.tracef("crash all replicas")
	for _, m := range f.machines {
		f.crashProcess(m)
		f.schedule(f.drawDuration(0, time.Second), func() { f.startProcess(m) })
	}
}

func (f *faultInjector) pauseOne() {
	if p := f.drawMachine().process; p != nil {
		f.tracef("pause replica %d", p.machine.index)
		p.isPaused = true
		f.schedule(f.drawOutage(), p.resume)
	}
}

func (f *faultInjector) partitionNetwork() {
	sides := make([]bool, len(f.machines))
	sides[f.drawMachine().index] = true
	for range f.random.IntN(len(sides)) {
		sides[f.random.IntN(len(sides))] = true
	}
	kind, salt := f.random.IntN(4), f.random.Uint32()
	f.tracef("partition %v, kind %d", sides, kind)
	f.network.isBlocked = []func(from, to uint32) bool{
		func(from, to uint32) bool { return sides[from] != sides[to] },
		func(from, to uint32) bool { return sides[from] && !sides[to] },
		func(from, to uint32) bool { return !sides[from] && sides[to] },
		func(from, to uint32) bool { return (from*31+to+salt)*2654435761>>30 == 0 },
	}[kind]
	f.schedule(f.drawOutage(), func() {
		f.tracef("heal partition")
		f.network.isBlocked = nil
	})
}

func (f *faultInjector) degradeNetwork() {
	n := &f.network
	n.loss, n.duplication, n.reordering = f.random.Float64()*0.3, f.random.Float64()*0.3, f.drawDuration(0, 500*time.Millisecond)
	f.tracef("loss %.2f, duplication %.2f, reordering %v", n.loss, n.duplication, n.reordering)
	f.schedule(f.drawOutage(), func() { n.loss, n.duplication, n.reordering = 0, 0, 0 })
}

func (f *faultInjector) slowLinks() {
	delay, replicas := f.drawDuration(100*time.Millisecond, 1500*time.Millisecond), []uint32{f.drawMachine().index, f.drawMachine().index}
	if replicas = replicas[:1+f.random.IntN(2)]; f.random.IntN(2) == 0 {
		replicas = f.drawMinority(f.random.IntN(2) == 0)
	}
	f.tracef("delay the links of replicas %v by %v", replicas, delay)
	f.delayLinks(delay, replicas...)
	f.schedule(f.drawOutage(), func() { f.network.getDelay = nil })
}

func (f *faultInjector) slowProcessor() {
	if p := f.drawMachine().process; p != nil {
		pause := f.drawDuration(50*time.Millisecond, time.Second)
		f.tracef("pause replica %d for %v at a time", p.machine.index, pause)
		f.pauseRepeatedly(p, pause, f.now+f.drawOutage())
	}
}

// checkSlowMinority requires the time limits to hold for a quorum while all other voters have slow links.
func (f *faultInjector) checkSlowMinority() {
	delay, slow := f.drawDuration(50*time.Millisecond, 1500*time.Millisecond), f.drawMinority(f.random.IntN(2) == 0)
	f.tracef("delay the links of replicas %v by %v, with time limits", slow, delay)
	f.delayLinks(delay, slow...)
	if times := f.measureService(6*time.Second, slow); times.gap > failoverLimit || times.firstRead > readLimit {
		f.check(fmt.Errorf("%w: %v while the links of replicas %v have a delay of %v, at a latency of %v", errTimeLimit, times, slow, delay, f.latency))
	}
	f.network.getDelay = nil
	f.requireProgress(25 * time.Second)
}

func (f *faultInjector) skewClock() {
	if slices.ContainsFunc(f.machines, func(m *machine) bool { return m.clockOffset != 0 }) {
		return
	}
	offsets := []time.Duration{200 * time.Millisecond, 450 * time.Millisecond, time.Second, 10 * time.Second, time.Hour}
	offset, skewed := offsets[f.random.IntN(len(offsets))]*time.Duration(1-2*f.random.IntN(2)), []*machine{f.drawMachine()}
	if f.bug == bugSkewAllClocks {
		skewed = f.machines
	}
	outage := f.drawOutage()
	for _, m := range skewed {
		f.tracef("skew the clock of replica %d by %v for %v", m.index, offset, outage)
		m.clockOffset = offset
		f.schedule(outage, func() { m.clockOffset = 0 })
	}
}

func (f *faultInjector) slowDisk() {
	m := f.drawMachine()
	m.diskLatency = f.drawDuration(50*time.Millisecond, 2*time.Second)
	f.tracef("slow the disk of replica %d to %v", m.index, m.diskLatency)
	f.schedule(f.drawOutage(), func() { m.diskLatency = time.Millisecond })
}

func (f *faultInjector) fillDisk() {
	m := f.drawMachine()
	f.tracef("fill the disk of replica %d", m.index)
	m.isDiskFull = true
	f.schedule(f.drawOutage(), func() { m.isDiskFull = false })
}

func (f *faultInjector) backUpDisk() {
	for _, m := range f.machines {
		if f.random.IntN(2) == 0 {
			f.backups[m.index] = f.copyDisk(m.disk)
		}
	}
}

// forgetRecovered removes from f.damaged the replicas that count as voters again.
func (f *faultInjector) forgetRecovered() {
	for replica, since := range f.damaged {
		m := f.machines[replica]
		if f.isCurrent(m, since) && !m.process.state.position.Membership.GetMember(replica).Replacing {
			delete(f.damaged, replica)
			if f.rolledBack == m {
				f.rolledBack = nil
			}
		}
	}
}

// startDamage crashes m and reports true if the fault model lets it lose data.
func (f *faultInjector) startDamage(m *machine) bool {
	f.forgetRecovered()
	limit := (f.voterCount - 1) / 2
	if f.changesMembership {
		limit = 1
	}
	if _, isDamaged := f.damaged[m.index]; !isDamaged && len(f.damaged) >= limit {
		return false
	}
	m.hasLostData = true
	f.damaged[m.index] = f.getTrueWall() + consensus.ClockTolerance.Microseconds()
	f.restartLater(m)
	return true
}

// startRollback is startDamage for a loss that the replica may fail to notice.
func (f *faultInjector) startRollback(m *machine) bool {
	f.forgetRecovered()
	if (f.rolledBack != nil && f.rolledBack != m) || !f.startDamage(m) {
		return false
	}
	f.rolledBack = m
	return true
}

func (f *faultInjector) rollBackDisk() {
	if f.bug == bugRollBackMajority {
		for _, m := range f.machines {
			if backup, found := f.backups[m.index]; found {
				f.restartLater(m)
				m.disk, m.hasLostData = f.copyDisk(backup), true
			}
		}
		return
	}
	m := f.drawMachine()
	if backup, found := f.backups[m.index]; found && f.startRollback(m) {
		f.tracef("roll back replica %d to height %d", m.index, backup.checkpoint.header.Height)
		m.disk = f.copyDisk(backup)
	}
}

// eraseDisk erases the state, the log or both. The state alone can be replaced.
func (f *faultInjector) eraseDisk() {
	m, kind := f.drawMachine(), f.random.IntN(3)
	if !f.startDamage(m) {
		return
	}
	f.tracef("erase the disk of replica %d, kind %d", m.index, kind)
	switch kind {
	case 0:
		m.disk = disk{files: vfs.NewMem()}
	case 1:
		m.disk.files = vfs.NewMem()
	default:
		m.disk.checkpoint = applicationState{}
	}
}

// corruptLog flips a bit of a file, zeroes or truncates its tail, or deletes it. The log must notice any loss,
// so this does not count as a rollback.
func (f *faultInjector) corruptLog() {
	m := f.drawMachine()
	if len(f.listLogFiles(m)) == 0 || !f.startDamage(m) {
		return
	}
	paths := f.listLogFiles(m)
	path, kind := paths[f.random.IntN(len(paths))], f.random.IntN(4)
	f.tracef("corrupt %s of replica %d, kind %d", path, m.index, kind)
	if kind == 0 || len(f.readFile(m, path)) == 0 {
		f.check(m.disk.files.Remove(path))
		return
	}
	f.editFile(m, path, func(content []byte) []byte {
		switch offset := f.random.IntN(len(content)); kind {
		case 1:
			content[offset] ^= 1 << f.random.IntN(8)
		case 2:
			clear(content[offset:])
		default:
			content = content[:offset]
		}
		return content
	})
}

// changeMembership adds, promotes, swaps, demotes or removes a replica. At least three
// voters remain.
func (f *faultInjector) changeMembership() {
	membership := f.history.newest.position.Membership
	if !f.changesMembership || f.pendingChange.Sequence > membership.ChangeCount || f.history.newest.header.Epoch < f.history.newest.signers.Epoch() {
		return
	}
	replica := f.drawMachine().index
	member := membership.GetMember(replica)
	role := []consensus.Role{consensus.RoleNone, consensus.RoleNonVoter}[f.random.IntN(2)]
	switch {
	case member.Role == consensus.RoleNone && member.Incarnation == 0:
		role = consensus.RoleNonVoter
	case member.Role == consensus.RoleNonVoter && f.isCurrent(f.machines[replica], f.getTrueWall()-time.Second.Microseconds()):
		role = consensus.RoleVoter
	case member.Role != consensus.RoleVoter || len(membership.ListVoters(consensus.IncomingHalf)) <= 3 || member.Half == consensus.OutgoingHalf:
		return
	}
	f.pendingChange = consensus.Change{Sequence: membership.ChangeCount + 1, Replica: replica, Role: role}
	if voters := membership.ListVoters(consensus.IncomingHalf); role == consensus.RoleVoter && f.random.IntN(2) == 0 {
		f.pendingChange.IsSwap, f.pendingChange.Replaced = true, voters[f.random.IntN(len(voters))]
	}
	f.tracef("change %+v", f.pendingChange)
}

// runSchedule injects faults, lets them end, and requires progress: first from
// all members, then with a slow minority, and then with a minority that includes
// the leader down.
func (f *faultInjector) runSchedule() {
	meanGap := f.drawDuration(150*time.Millisecond, 1500*time.Millisecond)
	for f.now < 15*time.Second && f.violation == nil {
		f.runFor(f.drawDuration(0, 2*meanGap))
		f.injectFault()
	}
	f.runFor(max(f.outagesEnd-f.now, 0) + time.Second)
	if f.bug == bugKeepPartition {
		f.network.isBlocked = func(from, to uint32) bool { return from%2 != to%2 }
	}
	f.tracef("faults have ended")
	f.requireProgress(25 * time.Second)
	f.runFor(time.Second)
	for epoch := uint64(1); epoch < f.history.newest.signers.Epoch(); epoch++ {
		if !f.history.transitions[epoch] {
			f.check(fmt.Errorf("%w: the last header of epoch %d has no certificate", errNoProgress, epoch))
		}
	}
	f.checkSlowMinority()
	voters := f.listVoters()
	for range (len(voters) - 1) / 2 {
		victim := f.findLeader()
		if victim == nil {
			victim = f.machines[voters[f.random.IntN(len(voters))]]
		}
		f.tracef("stop replica %d", victim.index)
		f.crashProcess(victim)
	}
	f.requireProgress(6 * time.Second)
}
