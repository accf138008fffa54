package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/watch"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

const (
	// maxQueuedBlockCount is the buffer between two stages. An overloaded leader proposes empty blocks between
	// its large ones, and those must not keep the next large one out of a stage.
	maxQueuedBlockCount = 16
	// maxUnpreparedCount bounds the memory of parsed writes.
	maxUnpreparedCount = 4
)

// checkedBlock is a committed block whose signatures have been checked. If it has to wait for execution, its named documents are loaded too.
type checkedBlock struct {
	consensus.Block
	content   *state.Block
	writes    []*write.Signed
	checkTime time.Duration
	// hasSkippedSignatures means that only the privileged writes were checked.
	hasSkippedSignatures bool
}

func (b *checkedBlock) getInput() state.Input {
	return b.content.GetInput(b.Height, b.Timestamp, b.writes)
}

// preparedBlock is a block, or a group of a large one, that has executed and awaits its commit.
type preparedBlock struct {
	checkedBlock
	group *state.PreparedGroup
	// changedKeys covers the groups so far. It is nil if no request waits for a change.
	changedKeys *watch.KeySet
	// prepareTime and commitTime cover the groups so far.
	prepareTime, commitTime time.Duration
	// done is closed when finishBlock has succeeded.
	done chan struct{}
}

// getBusyTime returns the time of the slowest stage, since a replay overlaps them.
func (b *preparedBlock) getBusyTime() time.Duration {
	return max(b.checkTime, b.prepareTime, b.commitTime)
}

func (p *pipeline) checkBlocks(ctx context.Context, output chan<- checkedBlock) error {
	gate := preloadGate{deadline: time.Now().Add(maxReplayTime)}
	for {
		block, err := p.node.NextBlock(ctx)
		if errors.Is(err, consensus.ErrStopped) {
			<-ctx.Done() // runConsensus decides when the pipeline ends, and has the cause.
			return nil
		}
		if err != nil {
			return err
		}
		p.certificates.reportCommit()
		if err := p.waitForClock(ctx, time.UnixMicro(block.Timestamp)); err != nil {
			return err
		}
		p.replica.faults.delayBlock(ctx, block.Timestamp)
		content := &state.Block{}
		if len(block.Payload) > 0 {
			if content, err = state.ParseBlock(block.Payload); errors.Is(err, store.ErrUnknownVersion) {
				return fmt.Errorf("block %d: %w", block.Height, err)
			} else if err != nil {
				// Only a faulty leader proposes this. Every replica executes it as an empty block.
				p.replica.logger.Warn("ignored the content of a malformed block", "height", block.Height, "error", err)
				content = &state.Block{}
			}
		}
		allowance := getTimedWork(content)
		if p.replica.flowWindow.AddCommitted(block.Timestamp, allowance); allowance > 0 {
			p.timer.StartBlock(time.Now(), allowance)
			p.priority.startBlock(time.Now())
		}
		if len(content.Writes) > 0 && !sendUnlessDone(ctx, p.unprepared, struct{}{}) {
			return nil
		}
		checked, start := checkedBlock{Block: block, content: content}, time.Now()
		p.parseWrites(&checked)
		checked.checkTime = time.Since(start)
		p.replica.metrics.verificationSeconds.Observe(checked.checkTime.Seconds())
		gate.waitForPreload(ctx, p, &checked)
		// A block that no earlier one delays would gain nothing from searching its keys twice.
		if len(p.unprepared) > 1 {
			start = time.Now()
			p.machine.PrefetchNamedDocuments(checked.writes, content.GetAllowance())
			checked.checkTime += time.Since(start)
		}
		if !sendUnlessDone(ctx, output, checked) {
			return nil
		}
	}
}

// sendUnlessDone reports whether channel took value before ctx ended.
func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// waitForClock keeps the replica from signing a header from the future, which would stay fresh for
// too long.
func (p *pipeline) waitForClock(ctx context.Context, blockTime time.Time) error {
	for blockTime.Sub(p.replica.faults.readClock()) > consensus.ClockTolerance {
		if !sleep(ctx, consensus.TickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// prepareBlocks executes each block while the one before it is hashed.
func (p *pipeline) prepareBlocks(ctx context.Context, input <-chan checkedBlock, output chan<- preparedBlock) error {
	for {
		block := preparedBlock{done: make(chan struct{})}
		select {
		case block.checkedBlock = <-input:
		case <-ctx.Done():
			return nil
		}
		if block.hasSkippedSignatures {
			p.confirmSkippedSignatures(&block.checkedBlock)
		}
		start := time.Now()
		block.changedKeys = p.replica.waiters.NewKeySet(time.Now())
		err := p.machine.Prepare(block.getInput(), func(group *state.PreparedGroup) error {
			if block.changedKeys != nil {
				group.VisitChangedKeys(block.changedKeys.Add)
			}
			block.group, block.prepareTime = group, block.prepareTime+time.Since(start)
			if !sendUnlessDone(ctx, output, block) || !group.IsEmpty() && !sendUnlessDone(ctx, p.commitStarts, struct{}{}) {
				return ctx.Err()
			}
			start = time.Now()
			return nil
		})
		if err != nil {
			return err
		}
		if len(block.writes) > 0 {
			<-p.unprepared
		}
		// A membership change decides which signatures of the next block must be checked.
		if block.Change != nil {
			select {
			case <-block.done:
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (p *pipeline) commitBlocks(ctx context.Context, input <-chan preparedBlock) error {
	p.store.ExpectCommits()
	for {
		if err := p.advanceMembership(ctx); err != nil {
			return err
		}
		block, snapshot, effects, err := p.commitGroups(ctx, input)
		if err != nil {
			return err
		}
		if err := p.finishBlock(ctx, &block, snapshot, effects); err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
		p.updateSignatureChecks()
		close(block.done)
		p.checkpointer.requestIfNeeded()
		if err := p.checkReplaySpeed(&block.checkedBlock, block.getBusyTime()); err != nil {
			return err
		}
	}
}

// commitGroups commits the next block.
func (p *pipeline) commitGroups(ctx context.Context, input <-chan preparedBlock) (block preparedBlock, snapshot *store.Snapshot, effects *state.Effects, err error) {
	for effects == nil && err == nil {
		commitTime := block.commitTime
		select {
		case block = <-input:
		case <-ctx.Done():
			return block, nil, nil, ctx.Err()
		}
		start := time.Now()
		if !block.group.IsEmpty() {
			p.checkpointer.waitForSpace(ctx, block.group.GetBase())
			select {
			case <-p.commitStarts:
			case <-ctx.Done():
				return block, nil, nil, ctx.Err()
			}
		}
		if block.group.IsLast() {
			p.replica.faults.delayExecution(ctx, block.content)
		}
		snapshot, effects, err = p.machine.Commit(block.group)
		block.commitTime = commitTime + time.Since(start)
	}
	return block, snapshot, effects, err
}
