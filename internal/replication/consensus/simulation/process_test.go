package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// Checkpoints and retention are short, so that most outages need a state sync.
	checkpointInterval = time.Second
	logRetention       = 3 * time.Second
)

// applicationState stands for the state machine: a hash chain of the payloads.
type applicationState struct {
	position consensus.Position
	header   certificate.Header
	// signers signs the next header.
	signers *certificate.SignerSet
}

type inputSet uint8

const (
	inputConsensus inputSet = 1 << iota
	inputCertifier
	inputRouter
)

// process wires one run of a replica as the server does.
type process struct {
	cluster   *cluster
	machine   *machine
	log       *raftlog.Log
	core      *consensus.Core
	retention *consensus.Retention
	router    *relay.Router
	pacer     *pacer
	// certifier is nil while the application has no state.
	certifier *certifier.Core

	state  applicationState
	status consensus.Status
	// certified is the newest header that this process could serve.
	certified certificate.Header
	// uncertified holds the executed states above certifiedState, which is the
	// next checkpoint.
	uncertified    []applicationState
	certifiedState applicationState
	// activeWrite is the batch that the disk is writing.
	activeWrite *raftlog.Batch
	isSyncing   bool
	// isCheckpointSuspended also suspends the compaction of the log.
	isCheckpointSuspended bool
	// awaitsTransition stops execution at the last header of an epoch until that
	// has a certificate, without which clients could not follow the epochs.
	awaitsTransition bool
	// deferred holds the events of a paused process.
	isPaused bool
	deferred []func()
	wakeTime time.Duration
	// inputs holds the cores that must be flushed. The others are flushed at their deadlines.
	inputs                            inputSet
	routerDeadline, certifierDeadline time.Time
}

func (c *cluster) startProcess(m *machine) {
	if m.process != nil {
		return
	}
	p := &process{cluster: c, machine: m, state: m.disk.checkpoint, retention: consensus.NewRetention(logRetention)}
	p.pacer = &pacer{getTime: p.getMonotonicTime}
	logger := c.newLogger(m.index)
	var err error
	if p.log, err = consensus.OpenLog(m.disk.files, logDirectory, logger); err != nil {
		c.check(err)
		return
	}
	p.core, err = consensus.NewCore(consensus.CoreConfig{
		Self: m.index, Checkpoint: p.state.position, BuildPayload: p.pacer.wrapBuildPayload(c.buildPayload), Pacer: p.pacer, GetMinHeight: func() uint64 { return m.epochEndHeight },
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 2)), Logger: logger, ListFastPeers: func() []uint32 { return p.router.ListFastPeers() },
		ListSources: func() []uint32 {
			return slices.DeleteFunc(p.core.GetPosition().Membership.ListReplicas(consensus.RoleVoter), func(voter uint32) bool { return voter == m.index })
		},
		AlterTimestamp: func(timestamp, _ int64) int64 { return timestamp + m.stampOffset.Microseconds() },
		LostVoters:     m.lostVoters,
	}, p.log, p.readClocks())
	if err != nil {
		c.check(err)
		return
	}
	p.router, err = relay.NewRouter(p.getMonotonicTime(), m.index, c.peers)
	c.check(err)
	p.router.SetNonVoters(c.updateNonVoters())
	p.status.Incarnation = p.log.GetState().Incarnation
	m.process = p
	p.startCertifier()
	p.repeat(consensus.TickInterval, func() {
		p.router.SetNonVoters(c.updateNonVoters())
		p.core.ProposeChange(c.pendingChange)
		p.core.ReportExecuted(p.state.position.Timestamp)
		p.core.SetAwaitsCertificate(p.awaitsTransition)
		p.core.Tick(p.readClocks())
	})
	p.repeat(checkpointInterval, p.writeCheckpoint)
	p.repeat(200*time.Millisecond, p.fetchTransition)
}

// updateNonVoters returns the replicas for which no promotion has been requested.
func (c *cluster) updateNonVoters() []uint32 {
	if change := c.pendingChange; change.Role == consensus.RoleVoter {
		c.nonVoters = slices.DeleteFunc(c.nonVoters, func(replica uint32) bool { return replica == change.Replica })
	}
	return c.nonVoters
}

func (c *cluster) buildPayload(targetBytes int) []byte {
	if targetBytes == 0 {
		return nil
	}
	size := c.random.IntN(200)
	switch {
	case c.isOverloaded:
		size = max(targetBytes-8, 0)
	case c.takeWrites != nil:
		size = c.takeWrites(targetBytes)
	case c.payloadBytes > 0:
		size = min(c.payloadBytes, targetBytes)
	case size < 50:
		return nil
	}
	c.payloadCount++
	c.history.payloadTimes = append(c.history.payloadTimes, c.getTrueWall())
	return binary.BigEndian.AppendUint64(make([]byte, size, size+8), c.payloadCount)
}

var emptyNonceRoot = api.NewNonceSet(nil).Root()

// getNonceRoot treats the number at the end of every payload as a client's nonce.
func getNonceRoot(payload []byte) (root certificate.Hash) {
	if payload == nil {
		return emptyNonceRoot
	}
	copy(root[:], payload[len(payload)-8:])
	return root
}

func (p *process) readClocks() consensus.Time {
	return consensus.Time{Monotonic: p.cluster.now, Wall: p.cluster.getTrueWall() + p.machine.clockOffset.Microseconds()}
}

func (p *process) getMonotonicTime() time.Time {
	return time.Unix(0, originMicroseconds*1000+int64(p.cluster.now))
}

func (p *process) isLeader() bool {
	return p.status.HasLeader && p.status.Leader == p.machine.index
}

func (p *process) isRunning() bool {
	return p.machine.process == p
}

// handle runs an event of this process and then all resulting work.
func (p *process) handle(run func()) {
	p.handleInput(inputConsensus, run)
}

// handleInput is handle for an event that gives input to the given cores.
func (p *process) handleInput(cores inputSet, run func()) {
	switch {
	case !p.isRunning():
	case p.isPaused:
		p.deferred = append(p.deferred, func() { p.handleInput(cores, run) })
	default:
		if meter := p.machine.meter; meter != nil {
			defer meter.startTimer()()
		}
		p.inputs |= cores
		run()
		for p.flush(); p.inputs != 0 && p.isRunning() && p.cluster.violation == nil; {
			p.flush()
		}
	}
}

func (p *process) schedule(delay time.Duration, run func()) {
	p.cluster.schedule(delay, func() { p.handle(run) })
}

func (p *process) repeat(interval time.Duration, run func()) {
	p.schedule(interval, func() {
		p.repeat(interval, run)
		run()
	})
}

// scheduleWake ensures a flush at deadline, unless a tick comes first.
func (p *process) scheduleWake(current, deadline time.Time) {
	if deadline.IsZero() {
		return
	}
	delay, now := max(deadline.Sub(current), time.Microsecond), p.cluster.now
	if delay < consensus.TickInterval && (p.wakeTime <= now || now+delay < p.wakeTime) {
		p.wakeTime = now + delay
		p.cluster.schedule(delay, func() { p.handleInput(0, func() {}) })
	}
}

// flush moves the outputs of the cores that have had input or whose deadline has passed, as their drivers do.
func (p *process) flush() {
	now := p.getMonotonicTime()
	if p.takeInput(inputConsensus) {
		p.flushConsensus()
		p.executeBlocks()
	}
	if p.takeInput(inputCertifier) || !p.certifierDeadline.IsZero() && !now.Before(p.certifierDeadline) {
		p.flushCertifier()
	}
	if p.takeInput(inputRouter) || !now.Before(p.routerDeadline) {
		p.flushRouter(now)
	}
	p.scheduleWake(now, p.certifierDeadline)
	p.scheduleWake(now, p.routerDeadline)
}

func (p *process) takeInput(core inputSet) bool {
	hasInput := p.inputs&core != 0
	p.inputs &^= core
	return hasInput
}

func (p *process) send(messages []relay.Message) {
	if len(messages) > 0 {
		p.inputs |= inputRouter
		p.cluster.check(p.router.Send(p.getMonotonicTime(), messages...))
	}
}

func (p *process) flushRouter(now time.Time) {
	output := p.router.Flush(now)
	p.routerDeadline = output.Deadline
	for _, packet := range output.Packets {
		p.cluster.sendPacket(p.machine, packet)
	}
	for _, message := range output.Messages {
		switch {
		case message.Channel == relay.ChannelConsensus:
			p.inputs |= inputConsensus
			p.cluster.check(p.core.Receive(p.readClocks(), message))
		case message.IsFromNonVoter || message.Channel != relay.ChannelCertifier:
		case p.certifier != nil:
			p.inputs |= inputCertifier
			p.certifier.Receive(now, message)
		default:
			p.send(certifier.PassOn(p.machine.index, message))
		}
	}
}

func (p *process) flushConsensus() {
	c := p.cluster
	output, err := p.core.TakeOutput()
	c.check(err)
	for _, fetch := range output.Fetches {
		p.retention.AddFetch(fetch, p.core.GetPosition())
		response, err := fetch.BuildResponse(p.log)
		c.check(err)
		output.Messages = append(output.Messages, response)
	}
	p.send(output.Messages)
	if output.Write != nil {
		p.startWrite(output.Write)
	}
	previous := p.status
	p.status = p.core.GetStatus()
	c.checkStatus(p, previous)
	p.pacer.setStatus(p.isLeader(), p.status.BlockInterval)
	if p.status.Phase != previous.Phase || p.status.HasLeader != previous.HasLeader || p.status.Leader != previous.Leader {
		p.inputs |= inputCertifier
	}
}

func (p *process) executeBlocks() {
	c := p.cluster
	for !p.isSyncing && !p.awaitsTransition && c.violation == nil {
		block, found, err := consensus.ReadBlock(p.log, &p.state.position, p.core.GetPosition(), p.core.GetLateIndex())
		if errors.Is(err, consensus.ErrStateSyncRequired) || (err == nil && !found && p.core.NeedsStateSync()) {
			p.startStateSync()
			return
		}
		if c.check(err); !found {
			return
		}
		signers := p.state.signers
		if block.Change != nil {
			if voters := block.Membership.ListVoters(consensus.IncomingHalf); len(voters) != signers.Len() || block.Change.IsSwap {
				p.state.signers = c.keys.getSignerSet(signers.Epoch()+1, voters)
				p.awaitsTransition = true
			}
		}
		p.state.header = certificate.Header{
			Epoch: signers.Epoch(), Height: block.Height, Timestamp: block.Timestamp, StateRoot: sha256.Sum256(block.Payload),
			PreviousHash: p.state.header.Hash(), NextSignerSetHash: p.state.signers.Hash(), NonceRoot: getNonceRoot(block.Payload),
		}
		c.checkBlock(p, block)
		p.pacer.window.AddCommitted(block.Timestamp, getAllowance(block.Payload))
		p.uncertified = append(p.uncertified, p.state)
		p.inputs |= inputCertifier
		p.certifier.Executed(p.state.header, p.state.signers, block.IsLate)
	}
}

func (p *process) startCertifier() {
	if p.state.signers == nil {
		return
	}
	p.certifier = certifier.NewCore(certifier.CoreConfig{
		Self: p.machine.index, Scheme: p.cluster.keys.scheme, SignerSet: p.state.signers, Record: p.machine.disk.record,
		FindNextHop: func(leader uint32) uint32 { return p.router.FindNextHop(p.getMonotonicTime(), leader) },
	})
}

func (p *process) flushCertifier() {
	c, core := p.cluster, p.certifier
	if p.certifierDeadline = (time.Time{}); core == nil {
		return
	}
	if p.status.Phase == consensus.PhaseActive || p.status.Phase == consensus.PhaseRemoved {
		core.EnableSigning()
	}
	if p.status.HasLeader {
		core.SetLeader(p.status.Leader)
	}
	output, err := core.Flush(p.getMonotonicTime())
	c.check(errors.Join(err, errors.Join(output.Warnings...)))
	p.send(output.Messages)
	if output.Record != nil {
		p.schedule(p.drawDiskDelay(), func() {
			if p.certifier == core {
				p.machine.disk.record = *output.Record
				p.inputs |= inputCertifier
				core.Persisted()
			}
		})
	}
	for _, verified := range output.Certificates {
		c.checkCertificate(verified)
		p.certified = verified.Header
		index := slices.IndexFunc(p.uncertified, func(state applicationState) bool { return state.header == p.certified })
		p.certifiedState, p.uncertified = p.uncertified[index], p.uncertified[index+1:]
		if p.awaitsTransition && p.certified == p.state.header {
			p.finishEpoch()
			p.inputs |= inputConsensus
		}
	}
	if verified := output.QuorumCertificate; verified != nil {
		p.pacer.addCertificate(verified.Header.Timestamp)
		if meter := p.machine.meter; meter != nil {
			meter.certificateDelay += time.Duration(c.getTrueWall()-verified.Header.Timestamp) * time.Microsecond
			meter.certificateCount++
		}
	}
	p.certifierDeadline = output.Deadline
}

func (p *process) writeCheckpoint() {
	if p.isSyncing || p.isCheckpointSuspended || p.machine.isDiskFull || p.certifiedState.position.Index <= p.machine.disk.checkpoint.position.Index {
		return
	}
	p.machine.disk.checkpoint = p.certifiedState
	if base, isDue := p.retention.AddCheckpoint(p.certifiedState.position, p.log.GetBase()); isDue {
		position := p.certifiedState.position
		p.cluster.check(p.log.Compact(base, raftlog.Base{Index: position.Index, Term: position.Term, Data: position.Encode()}))
	}
}

func (p *process) canCall(peer *process) bool {
	return peer != nil && peer.isRunning() && !peer.isPaused &&
		!p.cluster.isBlocked(peer.machine.index, p.machine.index) && !p.cluster.isBlocked(p.machine.index, peer.machine.index)
}

// fetchTransition asks a random peer for a certificate that this process missed.
func (p *process) fetchTransition() {
	if !p.awaitsTransition {
		return
	}
	peer := p.cluster.machines[p.cluster.random.IntN(len(p.cluster.machines))].process
	if p.canCall(peer) && peer.machine.disk.checkpoint.signers != nil && peer.machine.disk.checkpoint.signers.Epoch() > p.state.header.Epoch {
		p.finishEpoch()
	}
}

// finishEpoch makes the transition durable before execution continues. A voter
// that has signed a later header cannot sign this one again after a restart.
func (p *process) finishEpoch() {
	p.awaitsTransition, p.machine.disk.checkpoint = false, p.state
	p.machine.epochEndHeight = max(p.machine.epochEndHeight, p.state.header.Height)
}

// startStateSync copies the checkpoint of a random peer, which takes longer than
// the log's retention in about half of the cases.
func (p *process) startStateSync() {
	c := p.cluster
	p.isSyncing = true
	source := c.machines[c.random.IntN(len(c.machines))]
	peer, checkpoint := source.process, source.disk.checkpoint
	if !p.canCall(peer) || checkpoint.header.Height == 0 || checkpoint.position.Index <= p.state.position.Index {
		p.schedule(50*time.Millisecond, func() { p.isSyncing = false })
		return
	}
	duration := c.drawDuration(100*time.Millisecond, 2*logRetention)
	c.schedule(duration+logRetention, peer.retention.AddHold(checkpoint.position))
	p.schedule(duration, func() {
		if p.isSyncing = false; !p.canCall(peer) {
			return
		}
		c.tracef("replica %d installs height %d from replica %d", p.machine.index, checkpoint.header.Height, source.index)
		c.history.stateSyncCount++
		p.state, p.machine.disk.checkpoint = checkpoint, checkpoint
		p.startCertifier()
		p.core.Restore(checkpoint.position, source.index)
	})
}

func (p *process) resume() {
	deferred := p.deferred
	p.isPaused, p.deferred = false, nil
	// Timers and sockets wake in no particular order.
	if p.cluster.random.IntN(2) == 0 {
		p.handle(func() { p.core.Tick(p.readClocks()) })
	}
	for _, run := range deferred {
		run()
	}
}
