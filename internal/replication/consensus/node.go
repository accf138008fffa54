package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const (
	// inboxMessages and inboxBytes bound the received messages that wait for
	// the Core. More are dropped, which Raft tolerates.
	inboxMessages = 1 << 15
	inboxBytes    = 128 << 20
	// fetchQueueLength bounds the peers' requests that wait for the disk.
	fetchQueueLength = 64
)

// ErrStopped is returned by NextBlock after Run has returned.
var ErrStopped = errors.New("consensus stopped")

// Config configures a Node. The callbacks must not block.
type Config struct {
	// Directory holds the log. If it is missing, empty or corrupt, the replica
	// rejoins under a new Raft id.
	Directory string
	// Self is this replica's index.
	Self uint32
	// Checkpoint is the position of the application's state, after which
	// NextBlock starts. It is zero if the application has no state.
	Checkpoint Position
	// Committed is CoreConfig.Committed.
	Committed CommittedEntry
	// GetMinHeight is CoreConfig.GetMinHeight.
	GetMinHeight func() uint64
	// LostVoters is CoreConfig.LostVoters.
	LostVoters []uint32
	// Send transmits messages on a best-effort basis, from any goroutine.
	Send func(...relay.Message)
	// BuildPayload returns the next block's payload of at most MaxPayloadBytes,
	// as described for CoreConfig. A payload is lost if the leader changes
	// before it is committed.
	BuildPayload func(targetBytes int) []byte
	// OnStatus, if not nil, is called when the phase, role or leader changes.
	OnStatus func(Status)
	// Pacer is CoreConfig.Pacer.
	Pacer Pacer
	// BlockInterval is CoreConfig.BlockInterval.
	BlockInterval time.Duration
	// Retention defaults to DefaultRetention.
	Retention time.Duration
	// GetStateBytes, if not nil, returns the size of the application's state, which limits that of the retained log.
	GetStateBytes func() int64
	// Now is the wall clock. It defaults to time.Now.
	Now func() time.Time
	// AlterTimestamp is CoreConfig.AlterTimestamp.
	AlterTimestamp func(timestamp, minTimestamp int64) int64
	// ListFastPeers and ListSources are those of CoreConfig.
	ListFastPeers, ListSources func() []uint32
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Node runs a Core. Its methods are safe for concurrent use and do not block,
// except Run, NextBlock and Retire.
type Node struct {
	config Config
	log    *raftlog.Log
	start  time.Time
	// core and reported, the last argument of Config.OnStatus, belong to the goroutine of runCore.
	core     *Core
	reported Status

	wake        chan struct{}
	writes      chan *raftlog.Batch
	written     chan struct{}
	compactions chan compaction
	fetches     chan Fetch
	stopped     chan struct{}

	// mutex guards the fields below.
	mutex       sync.Mutex
	inbox       []relay.Message
	queuedBytes int
	// calls are run on the Core in order.
	calls     []func(*Core)
	retention *Retention
	status    Status
	committed Position
	lateIndex uint64
	// cursor is the position after which NextBlock continues.
	cursor         Position
	needsStateSync bool
	// changed is closed and replaced when committed or needsStateSync changes.
	changed chan struct{}
}

// Open reads the log after its last checkpoint. The caller must then call Run, which closes it.
func Open(config Config) (*Node, error) {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Now == nil {
		config.Now = time.Now
	}
	log, err := OpenLog(config.FileSystem, config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	log.OnDamage = func(err error) {
		config.Logger.Error("raft log entries before the checkpoint are damaged, so peers must fetch them from another replica", "error", err)
	}
	n := &Node{
		config: config, log: log, start: time.Now(), retention: NewRetention(config.Retention), cursor: config.Checkpoint,
		wake: make(chan struct{}, 1), writes: make(chan *raftlog.Batch, 1), written: make(chan struct{}, 1),
		compactions: make(chan compaction, 1), fetches: make(chan Fetch, fetchQueueLength),
		stopped: make(chan struct{}), changed: make(chan struct{}),
	}
	if err := n.compactForSpace(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	n.core, err = NewCore(CoreConfig{
		Self: config.Self, Checkpoint: config.Checkpoint, BuildPayload: config.BuildPayload, BlockInterval: config.BlockInterval,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger, AlterTimestamp: config.AlterTimestamp,
		ListFastPeers: config.ListFastPeers, ListSources: config.ListSources, Committed: config.Committed,
		Pacer: config.Pacer, GetMinHeight: config.GetMinHeight, LostVoters: config.LostVoters,
	}, log, n.readClocks())
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	n.status, n.committed, n.needsStateSync = n.core.GetStatus(), n.core.GetPosition(), n.core.NeedsStateSync()
	n.lateIndex = n.core.GetLateIndex()
	return n, nil
}

// Run takes part in consensus until ctx ends, and then returns nil. After an
// error, such as a full disk, the caller may Open the directory again.
func (n *Node) Run(ctx context.Context) error {
	defer close(n.stopped)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.runCore(ctx) })
	group.Go(func() error { return n.runWriter(ctx) })
	group.Go(func() error { return n.runFetchServer(ctx) })
	group.Go(func() error { return n.resumeRetention(ctx) })
	group.Go(func() error { return n.watchDamagedLog(ctx) })
	return errors.Join(group.Wait(), n.log.Close())
}

// Receive queues a message of relay.ChannelConsensus and retains its buffers.
func (n *Node) Receive(message relay.Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.inbox) >= inboxMessages || n.queuedBytes >= inboxBytes {
		return
	}
	n.inbox = append(n.inbox, message)
	n.queuedBytes += len(message.Payload)
	for _, body := range message.Bodies {
		n.queuedBytes += len(body)
	}
	n.wakeCore()
}

// NextBlock waits for the next committed block. It reads the block from the
// log, so a slow caller costs neither memory nor progress of consensus. It may
// return ErrStateSyncRequired. Calls must not overlap each other or Restore.
func (n *Node) NextBlock(ctx context.Context) (Block, error) {
	for {
		n.mutex.Lock()
		cursor, committed, lateIndex, needsStateSync, changed := n.cursor, n.committed, n.lateIndex, n.needsStateSync, n.changed
		n.mutex.Unlock()
		block, found, err := ReadBlock(n.log, &cursor, committed, lateIndex)
		if err != nil {
			return Block{}, err
		}
		n.mutex.Lock()
		n.cursor = cursor
		n.mutex.Unlock()
		if found {
			return block, nil
		}
		if needsStateSync {
			return Block{}, ErrStateSyncRequired
		}
		select {
		case <-changed:
		case <-n.stopped:
			return Block{}, ErrStopped
		case <-ctx.Done():
			return Block{}, ctx.Err()
		}
	}
}

// Restore makes NextBlock continue after position, which comes from a verified
// checkpoint. Sources are peers that retain the log after it.
func (n *Node) Restore(position Position, sources ...uint32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cursor, n.needsStateSync = position, false
	n.queueCall(func(core *Core) { core.Restore(position, sources...) })
}

// SetAwaitsCertificate is Core.SetAwaitsCertificate.
func (n *Node) SetAwaitsCertificate(isWaiting bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.queueCall(func(core *Core) { core.SetAwaitsCertificate(isWaiting) })
}

// ProposeChange is Core.ProposeChange. Every replica calls it for a change that
// its state has authorized. NextBlock returns the change once.
func (n *Node) ProposeChange(change Change) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.queueCall(func(core *Core) { core.ProposeChange(change) })
}

// Retire hands over any leadership before the process stops. It returns when
// another replica leads, when none can, or when ctx ends.
func (n *Node) Retire(ctx context.Context) {
	n.mutex.Lock()
	n.queueCall((*Core).Retire)
	mustWait := n.status.HasLeader && n.status.Leader == n.config.Self && len(n.committed.Membership.ListReplicas(RoleVoter)) > 1
	n.mutex.Unlock()
	// This replica may be needed to vote, and to relay, until then.
	for mustWait {
		select {
		case <-time.After(TickInterval):
		case <-n.stopped:
			return
		case <-ctx.Done():
			return
		}
		status := n.GetStatus()
		mustWait = !status.HasLeader || status.Leader == n.config.Self
	}
}

// ReportCheckpoint says that the application's state at position is durable.
// The log is compacted up to a checkpoint that is Config.Retention older, or that the state's size or the free space demands.
func (n *Node) ReportCheckpoint(position Position) {
	current, tailIndex := n.log.GetBase(), uint64(0)
	if n.config.GetStateBytes != nil {
		// The replay of a larger log would fetch more than a whole state sync.
		tailIndex = n.log.FindTail(max(n.config.GetStateBytes(), minRetainedBytes))
	}
	spaceIndex := n.findSpaceIndex()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.retention.tailIndex, n.retention.spaceIndex = tailIndex, spaceIndex
	if base, isDue := n.retention.AddCheckpoint(position, current); isDue {
		n.requestCompaction(base, position)
	}
}

// compaction holds the arguments of raftlog.Log.Compact.
type compaction struct{ base, checkpoint raftlog.Base }

func (n *Node) requestCompaction(base raftlog.Base, checkpoint Position) {
	select {
	case n.compactions <- compaction{base, checkpoint.toBase()}:
	default: // The disk is busy, and a later checkpoint compacts further.
	}
}

// HoldLog retains the entries after position, for a peer that is copying that
// checkpoint, until release is called or MaxRetention has passed.
func (n *Node) HoldLog(position Position) (release func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	releaseHold := n.retention.AddHold(position)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		releaseHold()
	}
}

// GetStatus returns the current status.
func (n *Node) GetStatus() Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.status
}

// GetCommittedEntry returns the last entry that NextBlock can reach.
func (n *Node) GetCommittedEntry() CommittedEntry {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return CommittedEntry{n.committed.Index, n.committed.Term, n.committed.CommitTerm}
}

// queueCall requires n.mutex.
func (n *Node) queueCall(call func(*Core)) {
	n.calls = append(n.calls, call)
	n.wakeCore()
}

func (n *Node) wakeCore() {
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

func (n *Node) readClocks() Time {
	return Time{Monotonic: time.Since(n.start), Wall: n.config.Now().UnixMicro()}
}

func (n *Node) runCore(ctx context.Context) error {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.wake:
			n.drainInputs()
		case <-n.written:
			n.core.FinishWrite(n.readClocks())
		case <-ticker.C:
			// Messages first, so that a delayed process does not time out a
			// leader whose heartbeat is waiting.
			n.drainInputs()
			n.core.Tick(n.readClocks())
		}
		output, err := n.core.TakeOutput()
		if err != nil {
			return fmt.Errorf("consensus: %w", err)
		}
		if len(output.Messages) > 0 {
			n.config.Send(output.Messages...)
		}
		if output.Write != nil {
			n.writes <- output.Write
		}
		if err := n.publishState(output.Fetches); err != nil {
			return err
		}
	}
}

func (n *Node) drainInputs() {
	n.mutex.Lock()
	inbox, calls := n.inbox, n.calls
	n.core.ReportExecuted(n.cursor.Timestamp)
	n.inbox, n.calls, n.queuedBytes = nil, nil, 0
	n.mutex.Unlock()
	for _, call := range calls {
		call(n.core)
	}
	now := n.readClocks()
	for _, message := range inbox {
		if err := n.core.Receive(now, message); err != nil {
			n.config.Logger.Warn("dropping a message", "error", err)
		}
	}
}

// publishState copies the Core's state for other goroutines and queues fetches.
func (n *Node) publishState(fetches []Fetch) error {
	status, committed := n.core.GetStatus(), n.core.GetPosition()
	n.mutex.Lock()
	if !n.core.disk.isConfigurationDurable() {
		// A removed voter erases its key once a later block is certified, so no signer of one may need it after a crash.
		committed = n.committed
	}
	// A queued Restore may be about to satisfy the need.
	needsStateSync := n.core.NeedsStateSync() && (n.needsStateSync || len(n.calls) == 0)
	if committed.Index != n.committed.Index || needsStateSync != n.needsStateSync {
		close(n.changed)
		n.changed = make(chan struct{})
	}
	n.status, n.committed, n.lateIndex, n.needsStateSync = status, committed, n.core.GetLateIndex(), needsStateSync
	for _, fetch := range fetches {
		n.retention.AddFetch(fetch, committed)
		select {
		case n.fetches <- fetch:
		default: // The peer asks another replica.
		}
	}
	n.mutex.Unlock()

	previous := n.reported
	if status.Phase == previous.Phase && status.Voter == previous.Voter && status.HasLeader == previous.HasLeader && status.Leader == previous.Leader &&
		status.HearsLeader == previous.HearsLeader {
		return nil
	}
	n.reported = status
	n.config.Logger.Info("consensus status changed", "phase", status.Phase, "voter", status.Voter,
		"has_leader", status.HasLeader, "leader", status.Leader, "term", status.Term, "height", status.Height)
	if n.config.OnStatus != nil {
		n.config.OnStatus(status)
	}
	return nil
}

func (n *Node) runWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case batch := <-n.writes:
			if err := n.log.Write(*batch); err != nil {
				return err
			}
			n.written <- struct{}{}
		case request := <-n.compactions:
			if err := n.log.Compact(request.base, request.checkpoint); err != nil {
				return err
			}
		}
	}
}

func (n *Node) runFetchServer(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case fetch := <-n.fetches:
			response, err := fetch.BuildResponse(n.log)
			if err != nil {
				return err
			}
			n.config.Send(response)
		}
	}
}
