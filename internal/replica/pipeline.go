package replica

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// pipeline executes the log on one store. Consecutive blocks are in its stages at the same time:
// signature checks, execution with its disk reads, hashing and certification.
type pipeline struct {
	replica      *Replica
	node         *consensus.Node
	store        *store.Store
	certifier    *certifier.Certifier
	publisher    *publisher
	checkpointer *checkpointer
	certificates *certificateRecorder
	// failure holds the first error that fail received.
	failure chan error
	// initialChain is that of the checkpoint at which the pipeline started.
	initialChain *checkpoint.Chain
	// latest is the newest executed root, or nil.
	latest atomic.Pointer[Root]
	// lastWriteHeight is that of the newest executed block with writes or a change of the members, or else that of the
	// checkpoint at which the pipeline started. It is stored before latest.
	lastWriteHeight atomic.Uint64
	headers         headerRing
	// isPreloaded is set when preload returns.
	isPreloaded atomic.Bool
	// unprepared has an element for each block with writes from its signature checks until it has executed.
	unprepared chan struct{}
	// commitStarts has no buffer. It holds execution until the commit of its last group starts, unless that is empty.
	commitStarts chan struct{}
	// isSigner is set by updateSignatureChecks, and reliesOnCertificates by requireCertifiedHeader.
	isSigner, reliesOnCertificates atomic.Bool
	// lastSkipped is the position of the last block whose signature checks the replica has skipped as a voter, or nil. It is stored before that block executes.
	lastSkipped atomic.Pointer[consensus.Position]

	priority executionPriority
	machine  *state.Machine
	timer    flow.ExecutionTimer

	// Only the goroutine of commitBlocks uses these. They describe the state after the last block.
	position   consensus.Position
	headerHash certificate.Hash
	chain      *checkpoint.Chain
	changes    []membership.Change
	replay     replayMeter
	deferrals  flow.Deferrals
}

// runPipeline runs until ctx ends or an error occurs. renewLog, unless nil, keeps the log at the
// sources of a state sync, and is called until the replica has caught up.
func (r *Replica) runPipeline(ctx context.Context, node *consensus.Node, store *openedStore, renewLog func(context.Context)) error {
	r.setCondition(api.Starting, "")
	if err := r.recordGenesis(store); err != nil {
		return err
	}
	if err := r.settleCompletedChanges(store.metadata.Position.Membership); err != nil {
		return err
	}
	certificates, err := r.openCertificates()
	if err != nil {
		return err
	}
	defer certificates.file.Close()
	if err := removeLaterPurgeRecord(r.paths, store.metadata.Position.Height); err != nil {
		return fmt.Errorf("remove the record of the last purge: %w", err)
	}
	p, err := r.newPipeline(node, store, certificates)
	if err != nil {
		return err
	}
	r.logger.Info("state opened", "height", p.position.Height, "epoch", p.chain.GetSigners().Epoch())
	r.pipeline.Store(p)

	group, groupContext := errgroup.WithContext(ctx)
	checked, prepared := make(chan checkedBlock, maxQueuedBlockCount), make(chan preparedBlock, maxQueuedBlockCount)
	group.Go(func() error { return p.checkBlocks(groupContext, checked) })
	group.Go(func() error { return p.prepareBlocks(groupContext, checked, prepared) })
	group.Go(func() error { return p.commitBlocks(groupContext, prepared) })
	group.Go(func() error { return p.checkpointer.run(groupContext) })
	group.Go(func() error {
		certificates.run(groupContext, node.GetCommittedEntry)
		return nil
	})
	group.Go(func() error { return p.purgeTakedowns(groupContext) })
	group.Go(func() error { return p.scrubStore(groupContext) })
	group.Go(func() error { return p.watchOriginal(groupContext) })
	group.Go(func() error { return p.watchSpace(groupContext) })
	group.Go(func() error { return p.preload(groupContext) })
	group.Go(func() error { return p.settleChanges(groupContext) })
	group.Go(func() error { return p.followLeadership(groupContext) })
	group.Go(func() error {
		for renewLog != nil && sleep(groupContext, statesync.RenewalInterval) && r.GetNewestRoot() == nil {
			renewLog(groupContext)
		}
		return nil
	})
	err = p.explainDivergence(group.Wait())

	r.pipeline.Store(nil)
	p.machine.Close()
	closeErr := p.certifier.Close()
	// A last checkpoint spares the next start a replay, whose checkpoint would drop the progress of a state sync.
	p.checkpointer.close(ctx.Err() != nil || errors.Is(err, consensus.ErrStateSyncRequired))
	r.window.clear()
	return errors.Join(err, closeErr)
}

func (r *Replica) newPipeline(node *consensus.Node, opened *openedStore, certificates *certificateRecorder) (*pipeline, error) {
	p := &pipeline{replica: r, node: node, store: opened.Store, position: opened.metadata.Position, headerHash: opened.metadata.HeaderHash}
	p.failure, p.unprepared = make(chan error, 1), make(chan struct{}, maxUnpreparedCount)
	p.commitStarts, p.certificates = make(chan struct{}), certificates
	p.lastWriteHeight.Store(p.position.Height)
	p.checkpointer = newCheckpointer(p)
	p.publisher = newPublisher(r, p.store, p.checkpointer.requestIfLastCertified)
	roster := r.roster.Load()
	var err error
	if p.chain, err = r.genesis.Extend(opened.metadata.Transitions...); err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	p.initialChain = p.chain
	if committed := node.GetStatus().Timestamp; committed != 0 {
		r.queue.ReportCertificate(time.UnixMicro(committed)) // The downtime of a restart may be a stall of the cluster.
	}
	p.updateSignatureChecks()
	p.checkpointer.setStored(opened.metadata.Certificate, p.position, p.chain)
	if p.machine, err = state.NewMachine(p.store, state.Options{ClusterID: roster.ClusterID, ChangeMembership: roster.Genesis.AppendChange}); err != nil {
		return nil, err
	}
	document, err := state.LoadMembership(p.store.Latest())
	if err != nil {
		return nil, err
	}
	if err := p.setChanges(document); err != nil {
		return nil, err
	}
	p.certifier, err = certifier.Start(certifier.Config{
		ClusterID: roster.ClusterID, Self: r.config.Index, Key: r.keys.Signing, SignerSet: p.chain.GetSigners(), RecordPath: r.paths.Signed,
		Send: r.network.Send, FindNextHop: r.network.FindNextHop, OnCertificate: p.publisher.addCertificate, OnFailure: p.fail, Logger: r.logger,
		OnQuorum: func(verified *certificate.Certificate) {
			p.addQuorumCertificate(verified)
			r.queue.ReportCertificate(time.Now())
			r.flowWindow.AddCertificate(time.Now(), verified.Header.Timestamp)
		},
	})
	if err == nil && p.hasUncertifiedCheckpoint() {
		p.requireCertifiedHeader()
	}
	return p, err
}

// getExecutedHeight returns the height of the newest executed root, or that of the checkpoint.
func (p *pipeline) getExecutedHeight() uint64 {
	if latest := p.latest.Load(); latest != nil {
		return latest.Header.Height
	}
	return p.checkpointer.height.Load()
}

// fail stops the pipeline with err.
func (p *pipeline) fail(err error) {
	select {
	case p.failure <- err:
	default:
	}
}

// followLeadership tells the certifier and the publisher what consensus reports. The replica signs
// and answers only after consensus has established that its log is not behind what it once promised.
func (p *pipeline) followLeadership(ctx context.Context) error {
	for {
		current := p.replica.leadership.Load()
		if current.HasLeader {
			p.certifier.SetLeader(current.Leader)
		}
		// The old quorum may need the signature of a voter for the block that removes it.
		if current.Phase == consensus.PhaseActive || current.Phase == consensus.PhaseRemoved {
			p.certifier.EnableSigning()
		}
		if current.Phase == consensus.PhaseActive {
			p.publisher.enable(p.node.GetStatus().Height)
		}
		select {
		case <-current.replaced:
		case err := <-p.failure:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

// finishBlock has the header of a committed block certified.
func (p *pipeline) finishBlock(ctx context.Context, block *preparedBlock, snapshot *store.Snapshot, effects *state.Effects) error {
	r := p.replica
	r.metrics.executionSeconds.Observe((block.prepareTime + block.commitTime).Seconds())
	r.metrics.commitSeconds.Observe(block.commitTime.Seconds())
	p.checkpointer.addReplayTime(block.getBusyTime())
	r.metrics.executedWrites.Add(float64(len(block.writes) - len(effects.Deferred)))
	if getTimedWork(block.content) > 0 {
		p.timer.FinishBlock(time.Now(), effects.Work)
		p.priority.finishBlock()
	}
	r.builder.hasJobs.Store(effects.HasJobs)
	r.allowances.addBlock(block.content, effects)
	r.metrics.deferredWrites.Add(float64(len(effects.Deferred)))
	r.deletions.addBlock(r.logger, block.Height, effects)
	p.deferrals.AddBlock(time.Now(), block.content.Writes, flow.Batch{Writes: effects.Deferred, Allowances: effects.DeferredAllowances})
	if status := r.leadership.Load().Status; r.isLeader(status) {
		r.queue.AddDeferred(time.Now(), p.deferrals.TakeUnqueued(status.Term))
	}
	r.queue.ReportExecution(block.Timestamp)
	if effects.Membership != nil {
		if err := p.setChanges(effects.Membership); err != nil {
			return err
		}
	}
	signers := p.chain.GetSigners()
	nextSigners, err := p.getNextSigners(block.Change)
	if err != nil {
		return err
	}
	r.signers.Store(nextSigners)
	schemaChange, err := readSchemaChange(snapshot, effects.Catalog)
	if err != nil {
		return err
	}
	root := &Root{
		Header: certificate.Header{
			ClusterID: r.roster.Load().ClusterID, Epoch: signers.Epoch(), Height: block.Height, Timestamp: block.Timestamp,
			StateRoot: snapshot.Root(), NonceRoot: api.NewNonceSet(block.content.NonceRoots).Root(),
			PreviousHash: p.headerHash, NextSignerSetHash: nextSigners.Hash(),
		},
		Snapshot: snapshot, Schema: effects.Catalog.Public, position: block.Position, chain: p.chain, nonceRoots: block.content.NonceRoots,
		Catalog: effects.Catalog, schemaChange: schemaChange,
	}
	p.position, p.headerHash = block.Position, root.Header.Hash()
	p.headers.addHeader(root.Header)
	r.waiters.AddBlock(block.Height, block.changedKeys)
	if len(block.content.Writes) > 0 || block.Change != nil {
		p.lastWriteHeight.Store(block.Height)
	}
	if nextSigners != signers {
		return p.finishEpoch(ctx, root, nextSigners)
	}
	p.publisher.addExecuted(root)
	if recovered := p.certificates.findRecovered(&root.Header); recovered != nil {
		p.publisher.addRecovered(root.withCertificate(recovered))
	}
	p.latest.Store(root)
	p.certifier.Executed(root.Header, signers, block.IsLate)
	return nil
}
