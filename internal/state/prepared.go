package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
)

// maxReusedDocumentCount keeps the workspace of one huge group from holding its memory forever.
const maxReusedDocumentCount = 1 << 16

// PreparedGroup is a block, or a part of a large one, that has executed and awaits Machine.Commit.
type PreparedGroup struct {
	*execution
	// pin keeps the snapshot that the execution has read.
	pin store.Pin
	// overlay lets the next group read the changes. It is nil until one does.
	overlay *overlay
	// referenceCount counts the users of the workspace: the commit, and the next group while it
	// executes. Machine.mutex guards it.
	referenceCount int
	blockEffects   *Effects
	isEmpty        bool
	// prefetch is that of startPrefetch, or nil.
	prefetch *store.Prefetch
}

// IsLast reports whether g completes its block.
func (g *PreparedGroup) IsLast() bool { return g.isLast }

// IsEmpty reports whether the commit of g only prunes. Such a group holds no snapshot and little memory.
func (g *PreparedGroup) IsEmpty() bool { return g.isEmpty }

// GetBase returns the snapshot that g pins until its commit, unless it IsEmpty.
func (g *PreparedGroup) GetBase() *store.Snapshot { return g.snapshot.base }

// Prepare executes a block, with the disk reads that its results need, and passes each group to submit. The groups go to
// Commit in order, which may run on another goroutine. Unless a group IsEmpty, submit must return only after
// the commits of all groups before it.
// An invalid write is never an error. After an error of Prepare or Commit, the store may hold a part of a
// block, and only Close may follow.
func (m *Machine) Prepare(input Input, submit func(*PreparedGroup) error) error {
	input.Rules = max(input.Rules, m.rules)
	b := m.newBlockExecution(input)
	b.submit, b.previousRules = submit, m.rules
	if err := b.run(); err != nil {
		return fmt.Errorf("execute block %d: %w", input.Height, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.catalog, m.rules, m.jobKinds = b.effects.Catalog, input.Rules, b.jobKinds
	return nil
}

func (m *Machine) newBlockExecution(input Input) *blockExecution {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	b := &blockExecution{
		Input: input, machine: m, catalog: m.catalog, effects: &Effects{Outcomes: make([]Outcome, len(input.Writes)), Catalog: m.catalog},
		remainingWorkBytes: BlockWorkFactor * m.options.getMaxGroupBytes(), jobKinds: m.jobKinds, budget: newBudget(&input, cmp.Or(m.options.SharedAllowance, SharedAllowance)),
	}
	b.checks = checkCache{results: map[checkInput]error{}, remainingWorkBytes: b.getMaxUnsplitBytes()}
	return b
}

// prepareAttempt executes g on the result of all submitted groups. The caller submits or releases the result.
func (b *blockExecution) prepareAttempt(g group) *PreparedGroup {
	m := b.machine
	previous := m.acquirePending()
	if previous == nil {
		return b.executeOnLatest(g, view{})
	}
	defer m.release(previous)
	if previous.overlay == nil {
		previous.overlay = newOverlay(previous.workspace)
	}
	return b.executeOnLatest(g, view{overlay: previous.overlay})
}

// executeOnLatest executes g on the store's latest snapshot, which becomes the base of snapshot.
func (b *blockExecution) executeOnLatest(g group, snapshot view) *PreparedGroup {
	m := b.machine
	prepared := &PreparedGroup{referenceCount: 1, blockEffects: b.effects}
	snapshot.base, prepared.pin = m.pinLatest()
	e := newExecution(b, g, snapshot, m.takeWorkspace(b.catalog))
	prepared.execution = e
	switch {
	case g.readsSegments:
		e.loadSegments()
		return prepared
	case g.skipsStep:
		e.loadScanPosition()
		return prepared
	case g.rebuildingCatalog != nil:
		e.setCatalog(g.rebuildingCatalog)
		return prepared
	case g.jobKind != 0:
		e.executeStep()
		return prepared
	}
	e.executeWrites(b.Writes[g.start:g.end], b.effects.Outcomes[g.start:g.end])
	b.addOperationWork(e)
	if g.isLast && e.err == nil && e.rules == RulesVersion1 {
		e.backfillIndexes()
	}
	if e.deriveChanges(); g.isLast && e.err == nil {
		e.finishBlock(b)
	}
	return prepared
}

func (m *Machine) pinLatest() (*store.Snapshot, store.Pin) {
	for {
		snapshot := m.store.Latest()
		if pin, err := snapshot.Pin(); err == nil { // It fails only if a newer snapshot exists.
			return snapshot, pin
		}
	}
}

// submitGroup returns the error of the execution of g, if it has one, and then changes nothing.
func (b *blockExecution) submitGroup(g *PreparedGroup) error {
	m := b.machine
	if err := g.err; err != nil {
		m.release(g)
		return err
	}
	if b.remainingWorkBytes -= g.getWorkBytes(); b.accountWorkBytes != nil {
		b.chargeAccounts(g.group, g.getWorkBytes())
	}
	if g.jobKind == 0 {
		b.budget.remainingTicks -= g.meter.totalTicks
	} else {
		b.jobTicks += g.meter.totalTicks
	}
	b.spentTicks += g.meter.entryTicks
	b.effects.Work = toUnits(b.spentTicks)
	b.jobKinds |= g.changedJobKinds
	b.effects.HasJobs = b.jobKinds != 0
	b.effects.WorkBytes += g.getWorkBytes()
	b.effects.Deferred = append(b.effects.Deferred, g.effects.Deferred...)
	b.effects.DeferredAllowances = append(b.effects.DeferredAllowances, g.effects.DeferredAllowances...)
	if g.nextScan != nil {
		b.scan = *g.nextScan
	}
	if b.effects.Catalog = g.nextCatalog; g.effects.Membership != nil {
		b.effects.Membership = g.effects.Membership
	}
	if g.isEmpty = len(g.results) == 0 && len(g.listChangedTrees()) == 0; g.isEmpty {
		m.release(g)
		g.workspace = &workspace{}
		return b.submit(g)
	}
	g.dropUnchangedDocuments()
	m.mutex.Lock()
	if !m.store.IsResident() {
		g.startPrefetch(m.store, m.pending)
	}
	m.pending = append(m.pending, g)
	m.mutex.Unlock()
	return b.submit(g)
}

// startPrefetch starts to load the leaves that g changes, once the earlier groups, whose commits come first, have theirs. The disk then
// works while those are hashed. See journal/block-pipeline.md.
func (g *PreparedGroup) startPrefetch(target *store.Store, earlier []*PreparedGroup) {
	var trees []store.ChangedKeys
	for _, changes := range g.listChangedTrees() {
		trees = append(trees, store.ChangedKeys{TreeName: changes.treeName, Keys: changes.keys, IsDeleted: changes.isDeleted})
	}
	var previous *store.Prefetch
	if len(earlier) > 0 {
		previous = earlier[len(earlier)-1].prefetch
	}
	g.prefetch = target.StartPrefetch(trees, math.MaxInt, previous)
}

// acquirePending returns the last submitted group with a new reference, or nil if it is committed.
func (m *Machine) acquirePending() *PreparedGroup {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.pending) == 0 {
		return nil
	}
	if len(m.pending) > 1 {
		panic(fmt.Sprintf("%d groups await their commit, expected at most 1", len(m.pending)))
	}
	m.pending[0].referenceCount++
	return m.pending[0]
}

func (m *Machine) takeWorkspace(c *catalog.Catalog) *workspace {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.workspaces) > 0 {
		last := len(m.workspaces) - 1
		free := m.workspaces[last]
		if m.workspaces = slices.Delete(m.workspaces, last, last+1); free.catalog == c {
			return free
		}
	}
	return newWorkspace(c)
}

// Commit hashes the changes of g, and returns the store's new snapshot. That is the state after a block, and
// the effects are not nil, only if g IsLast.
func (m *Machine) Commit(g *PreparedGroup) (*store.Snapshot, *Effects, error) {
	changesCatalog := g.nextCatalog != m.committedCatalog
	if changesCatalog {
		m.store.SetFingerprinter(nil)
	}
	if err := g.commit(m.store); err != nil {
		return nil, nil, fmt.Errorf("commit block %d: %w", g.height, err)
	}
	if m.committedCatalog = g.nextCatalog; changesCatalog {
		m.store.SetFingerprinter(NewFingerprinter(g.nextCatalog))
	}
	if !g.isEmpty {
		m.mutex.Lock()
		m.pending = slices.Delete(m.pending, 0, 1)
		m.mutex.Unlock()
		m.release(g)
	}
	if !g.isLast {
		return m.store.Latest(), nil, nil
	}
	return m.store.Latest(), g.blockEffects, nil
}

func (m *Machine) release(g *PreparedGroup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if g.referenceCount--; g.referenceCount > 0 {
		return
	}
	g.pin.Release()
	if g.documentSlab.usedCount*slabChunkLength <= maxReusedDocumentCount {
		g.reset()
		m.workspaces = append(m.workspaces, g.workspace)
	}
}

// Close releases the snapshots of the groups that were not committed. No other call may run or follow.
func (m *Machine) Close() {
	for _, g := range m.pending {
		g.prefetch.Wait()
		g.pin.Release()
	}
}
