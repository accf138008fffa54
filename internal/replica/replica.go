// Package replica runs one replica. It connects the parts of the write path,
//
//	intake -> leader's queue -> consensus -> signature checks -> execution -> signing -> window
//
// and keeps them running through disk failures. Three lifetimes are nested. A Replica, with its
// peer network and its window of certified roots, lasts as long as the process. A consensus node is
// reopened after an error. A pipeline, which owns the store, is also replaced by a state sync.
package replica

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replica/watch"
	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// recoveryDelay is the pause before the replica restarts after an error, such as a full disk.
const recoveryDelay = time.Second

// The leader's queue may take a share of the memory setting. It is nearly empty except after a stall.
const queueMemoryDivisor, minQueueBytes = 16, 32 << 20

// Options configures a Replica.
type Options struct {
	// Directory is the replica's directory, and Config its replica.json.
	Directory string
	Config    *config.Replica
	// PeerListener accepts the connections of peers. Run closes it.
	PeerListener net.Listener
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Replica is one replica. It is safe for concurrent use.
type Replica struct {
	directory string
	paths     checkpoint.Paths
	config    *config.Replica
	settings  config.Settings
	keys      *membership.Keys
	genesis   *checkpoint.Chain
	logger    *slog.Logger
	metrics   *metrics
	faults    *faultInjector

	roster      atomic.Pointer[membership.Roster]
	network     *relay.Network
	window      *window
	waiters     *watch.Registry
	intake      *intake
	gate        flow.Gate
	queue       *flow.Queue
	flowWindow  flow.Window
	reports     flow.Collector
	builder     blockBuilder
	allowances  allowanceAssigner
	deletions   deletionMonitor
	nonceRoots  pendingNonceRoots
	leaderReads leaderReadLimit
	nonces      nonceBatcher
	forwarded   forwardedRequests
	forwarder   forwarder
	shed        shedWrites
	reclaimer   spaceReclaimer

	rosterFollower *rosterFollower
	// signers is the set that signs the next block that this replica executes.
	signers atomic.Pointer[certificate.SignerSet]
	// quorumTimestamp is that of the newest certificate, which may be ahead of this replica's execution.
	quorumTimestamp atomic.Int64
	// hasTriedSync means that the replica has not caught up since its last attempt of a state sync. The
	// executing goroutine and followLog use it in turn.
	hasTriedSync bool
	// nextPurgeCheck belongs to the running pipeline's waitForPurgeCheck.
	nextPurgeCheck time.Time
	// isStateUnreadable makes the next node try a state sync in place of opening the state. The state stays where it
	// is, and is opened again if that fails: it may be intact or become repairable, and the disks of all peers may have failed too.
	isStateUnreadable bool

	// hasDivergedWithoutChecks makes the next pipelines check all signatures. It changes only between two.
	hasDivergedWithoutChecks bool

	// peersMutex orders the updates of the roster and of the network's peers, and guards settledChangeCount. That is the
	// number of membership changes whose removed members may no longer connect.
	peersMutex         sync.Mutex
	settledChangeCount int

	// certificates is the last recorder that was opened, or nil. The status needs its highest header without a pipeline too.
	certificates atomic.Pointer[certificateRecorder]

	// node and pipeline are nil while they do not run.
	node       atomic.Pointer[consensus.Node]
	pipeline   atomic.Pointer[pipeline]
	leadership atomic.Pointer[leadership]
	condition  atomic.Pointer[condition]
}

// leadership is the last status that consensus reported.
type leadership struct {
	consensus.Status
	// replaced is closed when a newer status arrives.
	replaced chan struct{}
}

// condition is the state that the replica reports, and its cause.
type condition struct {
	state  api.State
	reason string
}

// New finishes an interrupted restore, and reads the replica's keys and roster.
func New(options Options) (*Replica, error) {
	if err := checkpoint.FinishRestore(vfs.Default, options.Directory); err != nil {
		return nil, err
	}
	roster, err := membership.LoadRoster(filepath.Join(options.Directory, membership.RosterFileName))
	if err != nil {
		return nil, err
	}
	settings := options.Config.WithDefaults()
	r := &Replica{
		directory: options.Directory, paths: checkpoint.GetPaths(options.Directory), config: options.Config, settings: settings,
		logger: options.Logger, faults: newFaultInjector(options.Directory), queue: flow.NewQueue(max(int(settings.Memory/queueMemoryDivisor), minQueueBytes)), leaderReads: newLeaderReadLimit(),
		window:  newWindow(time.Duration(settings.SnapshotRetention), settings.GetCacheBytes()/windowCacheDivisor),
		waiters: watch.NewRegistry(int(settings.GetSmallReadBytes())),
		intake:  newIntake(roster.ClusterID, settings.GetKeyCacheBytes()), forwarded: forwardedRequests{byID: make(map[uint64]*forwardedRequest)},
	}
	r.forwarder.window = flow.NewForwarder[*forwardedRequest](settings.GetPeerBufferBytes())
	roster.Version = membership.RosterVersion // It tells the member commands which release runs.
	r.roster.Store(roster)
	r.builder.replica = r
	r.reclaimer.stateReserve, r.reclaimer.logReserve = reserveFile{r.paths.State}, reserveFile{r.paths.Log}
	r.rosterFollower = newRosterFollower(r)
	r.settledChangeCount = roster.GetCompletedChangeCount()
	r.leadership.Store(&leadership{replaced: make(chan struct{})})
	r.setCondition(api.Starting, "")
	if r.keys, err = loadOwnKeys(options.Directory, roster, options.Config.Index); err != nil {
		return nil, err
	}
	if r.genesis, err = checkpoint.NewChain(roster); err != nil {
		return nil, err
	}
	r.signers.Store(r.genesis.GetSigners())
	if r.network, err = r.newNetwork(roster, options.PeerListener); err != nil {
		return nil, err
	}
	r.metrics = newMetrics(options.Metrics, r)
	return r, nil
}

func (r *Replica) newNetwork(roster *membership.Roster, listener net.Listener) (*relay.Network, error) {
	peers, err := r.listPeers(roster)
	if err != nil {
		return nil, err
	}
	return relay.New(relay.Config{
		ClusterID: sha256.Sum256(append(binary.BigEndian.AppendUint64(roster.ClusterID[:], roster.RestoreHeight), roster.RestoreDigest...)),
		Self:      r.config.Index, Key: r.keys.Peer, Listener: listener, Peers: peers, Introducer: r.rosterFollower, Logger: r.logger,
		BufferBytes: r.settings.GetPeerBufferBytes(),
		Handlers: map[relay.Channel]func(relay.Message){
			relay.ChannelConsensus: func(message relay.Message) {
				if node := r.node.Load(); node != nil {
					node.Receive(message)
				} else if r.condition.Load().state == api.Starting {
					r.network.Send(consensus.ReportOpening(r.config.Index, message)...)
				}
			},
			relay.ChannelCertifier: func(message relay.Message) {
				if message.IsFromNonVoter {
					return // It neither signs nor relays.
				}
				if p := r.pipeline.Load(); p != nil {
					p.certifier.Receive(message)
				} else {
					r.network.Send(certifier.PassOn(r.config.Index, message)...)
				}
			},
			relay.ChannelWrites:  r.receiveForwarded,
			relay.ChannelReports: r.receiveReports,
		},
		CallHandlers: map[relay.Channel]relay.CallHandler{
			relay.ChannelSync: func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
				return statesync.Serve(ctx, syncSource{r, peer}, request)
			},
			relay.ChannelCertifier:  r.serveTransition,
			relay.ChannelMembership: r.rosterFollower.serveProof,
			relay.ChannelRepair:     r.serveSubtree,
			relay.ChannelSurvey:     r.serveWriteReport,
		},
	})
}

// Run runs the replica until ctx ends, and recovers from errors by itself. It returns an error only
// for data in a format that this binary does not know, or from another cluster or restore. A replica that must
// not continue, because it diverged or was removed, keeps reporting that in its status.
func (r *Replica) Run(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { r.faults.run(ctx) })
	background.Go(func() { r.intake.run(ctx) })
	background.Go(func() { r.intake.nonVoters.run(ctx) })
	r.network.Start()
	defer r.network.Close()
	background.Go(func() { r.exchangeReports(ctx) })

	for {
		err := r.runNode(ctx)
		r.reclaimer.isRecovering = isDiskFull(err)
		r.isStateUnreadable = false
		switch {
		case ctx.Err() != nil:
			return nil
		case isUnknownFormat(err), errors.Is(err, membership.ErrOtherRestore), errors.Is(err, membership.ErrOtherCluster):
			return fmt.Errorf("refusing the data directory %s: %w", r.paths.Data, err)
		case errors.Is(err, certifier.ErrDiverged), errors.Is(err, errRemoved):
			r.logger.Error("replica stopped", "error", err)
			r.setCondition(api.Stopped, err.Error())
			<-ctx.Done()
			return nil
		case errors.Is(err, errOriginalIsNewer):
			err = errors.Join(err, r.returnToOriginal())
		case isDiskFull(err) && r.paths.IsOriginalRedundant():
			err = errors.Join(err, r.deleteOriginal())
		case isUnreadable(err):
			r.isStateUnreadable = true
		case errors.Is(err, store.ErrCorrupt):
			err = errors.Join(err, r.markStateCorrupt())
		}
		level := slog.LevelError
		if errors.Is(err, errSkippedSignature) {
			level = slog.LevelWarn // The fault is the leader's. A divergence with all checks is an error.
		}
		r.logger.Log(ctx, level, "replica restarts after an error", "error", err)
		r.metrics.recoveries.Inc()
		r.setCondition(api.Recovering, err.Error())
		if !errors.Is(err, errHasRoom) && !sleep(ctx, recoveryDelay) {
			return nil
		}
	}
}

func isUnknownFormat(err error) bool {
	return errors.Is(err, checkpoint.ErrUnknownVersion) || errors.Is(err, store.ErrUnknownVersion) || errors.Is(err, raftlog.ErrUnknownVersion) ||
		errors.Is(err, slotfile.ErrUnknownVersion)
}

// isUnreadable reports whether err is damage that may pass, or that a peer may yet repair.
func isUnreadable(err error) bool {
	return errors.Is(err, store.ErrUnrepaired) || errors.Is(err, store.ErrCorrupt) && errors.Is(err, diskread.ErrUnreadable)
}

func isDiskFull(err error) bool {
	return errors.Is(err, store.ErrDiskFull) || errors.Is(err, syscall.ENOSPC)
}

func (r *Replica) setCondition(state api.State, reason string) {
	r.condition.Store(&condition{state, reason})
}

func (r *Replica) setLeadership(status consensus.Status) {
	previous := r.leadership.Swap(&leadership{status, make(chan struct{})})
	if previous.Term != status.Term || !r.isLeader(status) {
		r.queue.Clear()
	}
	if r.isLeader(previous.Status) && !r.isLeader(status) {
		r.flowWindow.EndTerm()
	}
	close(previous.replaced)
}

// waitForLeader reports whether consensus knows a leader within timeout.
func (r *Replica) waitForLeader(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		current := r.leadership.Load()
		if current.HasLeader || current.HearsLeader {
			return true
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return false
		}
	}
}

func (r *Replica) isLeader(status consensus.Status) bool {
	return status.HasLeader && status.Leader == r.config.Index
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
