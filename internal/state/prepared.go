package state

import (
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store"
)

// PreparedBlock is a block that has executed and awaits Machine.Commit.
type PreparedBlock struct {
	blockExecution
	// whole is the block as one group. It is nil if the block exceeds the work limit of one.
	whole *execution
	// pin keeps the snapshot that whole has read.
	pin *store.Pin
	// referenceCount counts the users of the workspace: the commit, and the next Prepare. Machine.mutex guards it.
	referenceCount int
	allowsOverlap  bool
}

// AllowsOverlap reports whether the next block may be prepared before the commit of p has returned.
func (p *PreparedBlock) AllowsOverlap() bool { return p.allowsOverlap }

// Prepare executes a block up to its commit, and does its disk reads. Of the blocks before it, only the last
// may still await or run its Commit, on another goroutine, and only if it AllowsOverlap. The caller passes
// each result, in order, to Commit, or else calls Close.
func (m *Machine) Prepare(input Input) (*PreparedBlock, error) {
	p, previous := m.startBlock(input)
	snapshot := view{}
	for p.pin == nil {
		snapshot.base = m.store.Latest()
		p.pin, _ = snapshot.base.Pin() // It fails only if a newer snapshot exists.
	}
	if previous != nil {
		defer m.release(previous)
		snapshot.overlay = newOverlay(previous.workspace)
	}
	e := p.prepareGroup(p.getWholeGroup(), snapshot)
	// Without a commit to overlap, the block's own commit does these reads as fast.
	if e.err == nil && previous != nil && m.hasReadDisk() {
		e.prefetchChanges()
	}
	if e.err == nil {
		p.whole, p.allowsOverlap = e, e.nextSchema == e.schema
	} else if !errors.Is(e.err, errWorkLimit) {
		return nil, fmt.Errorf("execute block %d: %w", input.Height, e.err)
	}
	return p, nil
}

func (m *Machine) hasReadDisk() bool {
	previousCount := m.loadCount
	m.loadCount = m.store.GetStatistics().PageLoadCount
	return m.loadCount != previousCount
}

// startBlock returns a new block, and the previous one with a new reference if its commit has not ended.
func (m *Machine) startBlock(input Input) (p, previous *PreparedBlock) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.pending); count > 0 {
		if previous = m.pending[0]; count > 1 || !previous.allowsOverlap {
			panic(fmt.Sprintf("block %d is prepared before the commit of block %d", input.Height, previous.Height))
		}
		previous.referenceCount++
	}
	input.Rules = max(input.Rules, m.rules)
	p = &PreparedBlock{referenceCount: 1, blockExecution: blockExecution{
		Input: input, store: m.store, options: &m.options, schema: m.schema, nextSchema: m.schema, hasNewRules: input.Rules != m.rules,
		effects: &Effects{Outcomes: make([]Outcome, len(input.Writes))}, remainingWorkBytes: BlockWorkFactor * m.options.getMaxGroupBytes(),
	}}
	if last := len(m.workspaces) - 1; last >= 0 {
		p.workspace, m.workspaces = m.workspaces[last], m.workspaces[:last]
	} else {
		p.workspace = newWorkspace(m.schema)
	}
	m.rules, m.pending = input.Rules, append(m.pending, p)
	return p, previous
}

// Commit hashes the changes of p, and makes them the store's latest snapshot. An invalid write is never an
// error. An error means that storage failed, and the replica must stop: the store may hold a part of the block.
func (m *Machine) Commit(p *PreparedBlock) (*store.Snapshot, *Effects, error) {
	var err error
	if p.whole != nil {
		err = p.commitGroup(p.whole)
	} else {
		err = p.executeInGroups()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("execute block %d: %w", p.Height, err)
	}
	m.mutex.Lock()
	if m.pending = append(m.pending[:0], m.pending[1:]...); p.nextSchema != m.schema {
		m.schema, m.workspaces = p.nextSchema, nil
	}
	m.mutex.Unlock()
	m.release(p)
	return m.store.Latest(), p.effects, nil
}

func (m *Machine) release(p *PreparedBlock) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p.referenceCount--; p.referenceCount > 0 {
		return
	}
	p.pin.Release()
	if p.schema == m.schema {
		p.workspace.reset()
		m.workspaces = append(m.workspaces, p.workspace)
	}
}

// Close releases the snapshots of the blocks that were not committed. No other call may run or follow.
func (m *Machine) Close() {
	for _, p := range m.pending {
		p.pin.Release()
	}
}
