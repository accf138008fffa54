package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A job is work that is too large for one block. Before its writes, each block that the leader selects executes
// one step for each kind of job, as a group of its own. The work of a step is measured like that of writes, and sets the
// number of items of the next one.

// JobsTree maps a jobKind and a name, as a key component, to the state of a job. The empty name has the kind's item limit,
// and from RulesVersion5 on then the name of the job with which its last step started.
const JobsTree = "$jobs"

const (
	// jobWorkDivisor is the ratio of a group's work limit to the work at which a step aims.
	jobWorkDivisor = 16
	// jobWorkFactor bounds the change of the item limit, and under RulesVersion2 the work of a step, relative to that target.
	jobWorkFactor = 4
	// initialItemLimit is the item limit of the first step.
	initialItemLimit = 256
)

// jobKind is the first byte of the key of a job. 0 is no kind.
type jobKind uint8

const (
	schemaJob jobKind = 1 + iota
	arrayPinsJob
	accountJob
	ownerScanJob
	ownerListJob
	expiryJob
	jobKindEnd
)

// jobKindSet has one bit for each jobKind.
type jobKindSet uint8

const allJobKinds jobKindSet = 1<<jobKindEnd - 1<<schemaJob

// job is one job during a step.
type job struct {
	name []byte
	// state is opaque. The step replaces it, with nil if the job is finished.
	state []byte
	// remainingItemCount is the number of documents or keys that the step may still process.
	remainingItemCount int
}

// continueJob processes items of j, which has the kind of the group, until it is finished or has none remaining.
func (e *execution) continueJob(j *job) {
	switch e.jobKind {
	case schemaJob:
		e.continueSchemaJob(j)
	case arrayPinsJob:
		e.continueArrayPinsJob(j)
	case accountJob:
		e.continueAccountJob(j)
	case ownerScanJob:
		e.continueOwnerScanJob(j)
	case ownerListJob:
		e.continueOwnerListJob(j)
	case expiryJob:
		e.continueExpiryJob(j)
	default:
		e.recordError(fmt.Errorf("job kind is %d, expected less than %d", e.jobKind, jobKindEnd))
	}
}

func getJobKey(kind jobKind, name []byte) []byte {
	return schema.String.AppendComponent([]byte{byte(kind)}, name)
}

// setJob stores the state of a job, whose name is not empty, or deletes the job if state is nil. A rollback
// of the current write reverts that.
func (e *execution) setJob(kind jobKind, name, state []byte) {
	e.writeLeaf(JobsTree, getJobKey(kind, name), state)
	e.changedJobKinds |= 1 << kind
	changes := e.leafChanges[JobsTree]
	last := len(changes.keys) - 1
	e.undoLog = append(e.undoLog, undoRecord{revert: func() { changes.keys, changes.data = changes.keys[:last], changes.data[:last] }})
}

// runJobs executes one step for each kind that may have jobs.
func (b *blockExecution) runJobs() error {
	if b.SkipsJobs {
		return b.skipJobs()
	}
	// A step is not work of the writes.
	defer func(remaining int) { b.remainingWorkBytes, b.effects.WorkBytes = remaining, 0 }(b.remainingWorkBytes)
	for kind := jobKind(1); kind < jobKindEnd; kind++ {
		if b.jobKinds&(1<<kind) != 0 {
			if err := b.runStep(kind); err != nil {
				return err
			}
		}
	}
	return nil
}

// skipJobs only reads the position of the schema job, which decides what the block's writes maintain.
func (b *blockExecution) skipJobs() error {
	if len(b.catalog.Running) == 0 {
		return nil
	}
	prepared := b.prepareGroup(group{jobKind: schemaJob, skipsStep: true, maxWorkBytes: math.MaxInt})
	defer b.machine.release(prepared)
	b.scan = prepared.scan
	return prepared.err
}

// runStep retries with fewer items while the work is too far above its target. A single item has no limit but the allowance, except
// that a deletion above MaxDeletionBytes waits until an arrayPinsJob, a rebuild of pins or a schema change has made it smaller.
func (b *blockExecution) runStep(kind jobKind) error {
	step, maxItemBytes := group{jobKind: kind, maxWorkBytes: jobWorkFactor * b.machine.options.getStepWorkBytes()}, math.MaxInt
	finishesDeletions := kind == schemaJob && slices.ContainsFunc(b.catalog.Running, func(task catalog.Task) bool { return task.Kind == catalog.FinishDeletions })
	if b.Rules >= RulesVersion3 && (kind == accountJob || kind == ownerScanJob || finishesDeletions) {
		maxItemBytes = step.maxWorkBytes + MaxDeletionBytes
	}
	if step.stepDivisor = max(int(b.StepDivisor), 1); b.Rules >= RulesVersion4 && b.JobAllowance > 0 {
		step.maxStepTicks = max(toTicks(b.JobAllowance)-b.jobTicks, 1)
	}
	if b.Rules >= RulesVersion3 {
		// A leader with little memory chooses small steps, which must not be much larger than it expects.
		step.maxWorkBytes = 2 * b.machine.options.getStepWorkBytes() / step.stepDivisor
	}
	for {
		prepared := b.prepareGroup(step)
		if prepared.err == nil && len(prepared.listChangedTrees()) == 0 {
			b.jobKinds &^= 1 << kind
			b.machine.release(prepared)
			return nil
		}
		itemLimit, lastDeletion := prepared.itemLimit, prepared.lastDeletion
		err := b.submitGroup(prepared)
		isOverrun := errors.Is(err, errOverrun)
		if !isOverrun && !errors.Is(err, errWorkLimit) {
			return err
		}
		if isOverrun && step.itemLimit == 1 {
			return b.deferStep(kind, prepared.meter.totalTicks)
		}
		if step.itemLimit == 1 {
			return b.deferDeletion(step, lastDeletion)
		}
		if step.itemLimit = max(itemLimit/jobWorkFactor, 1); step.itemLimit == 1 {
			step.maxWorkBytes = maxItemBytes
		}
	}
}

// deferDeletion replaces a step whose single item has exceeded MaxDeletionBytes by deleting blocked, which may be nil. If it can start a
// rebuild of the pins, the step is omitted, so that the next one begins with the same document and finds no pins to maintain.
func (b *blockExecution) deferDeletion(step group, blocked *OwnedDocument) error {
	b.effects.BlockedDeletion = blocked
	if b.Rules >= RulesVersion5 && blocked != nil {
		step.rebuildingCatalog = planPinRebuild(b.effects.Catalog, blocked.Collection)
	}
	if step.defersDeletion = true; step.jobKind != schemaJob || step.rebuildingCatalog != nil {
		if err := b.executeWithoutLimit(step); err != nil {
			return err
		}
	}
	if step.jobKind == schemaJob {
		return b.skipJobs()
	}
	return nil
}

// deferStep omits a step whose single item has exceeded the allowance after measuredTicks, and asks the leader for more.
func (b *blockExecution) deferStep(kind jobKind, measuredTicks int) error {
	b.effects.MinJobAllowance = max(b.effects.MinJobAllowance, min(toUnits(b.jobTicks+partialGrowth*measuredTicks), work.MaxAllowance))
	if kind == schemaJob {
		return b.skipJobs()
	}
	return nil
}

func (o *Options) getStepWorkBytes() int { return o.getMaxGroupBytes() / jobWorkDivisor }

// executeStep continues the jobs of the group's kind in the cyclic order of their names, and derives the changes. It starts behind the
// first job of the last step, so each of n jobs has a whole step in every n. It changes nothing only if the kind has no leaf.
func (e *execution) executeStep() {
	limitKey := getJobKey(e.jobKind, nil)
	storedLimit := e.readLeaf(JobsTree, limitKey)
	if e.itemLimit == 0 {
		if e.itemLimit = int(schema.DecodeCount(storedLimit)); storedLimit == nil {
			e.itemLimit = initialItemLimit
		}
		e.itemLimit = max(e.itemLimit/e.stepDivisor, 1)
	}
	_, limitLength := binary.Uvarint(storedLimit)
	previousName, remainingItemCount := storedLimit[limitLength:], e.itemLimit
	var firstName []byte
	visitJob := func(key []byte, value trie.Value) bool {
		j := job{name: bytes.Clone(schema.String.DecodeComponent(key[1:])), state: bytes.Clone(value.GetPart(0).Data), remainingItemCount: remainingItemCount}
		if firstName == nil && e.rules >= RulesVersion5 {
			firstName = j.name
		}
		e.continueJob(&j)
		e.writeLeaf(JobsTree, getJobKey(e.jobKind, j.name), j.state)
		remainingItemCount = min(j.remainingItemCount, remainingItemCount-1)
		return remainingItemCount > 0 && e.err == nil
	}
	startKey := trie.AppendPrefixEnd(nil, getJobKey(e.jobKind, previousName))
	e.recordError(e.snapshot.Tree(JobsTree).Scan(trie.Range{Start: startKey, End: []byte{byte(e.jobKind + 1)}}, false, visitJob))
	if len(previousName) > 0 && remainingItemCount > 0 && e.err == nil {
		e.recordError(e.snapshot.Tree(JobsTree).Scan(trie.Range{Start: trie.AppendPrefixEnd(nil, limitKey), End: startKey}, false, visitJob))
	}
	e.deriveChanges()
	if itemCount := e.itemLimit - remainingItemCount; itemCount > 0 {
		nextLimit := min(itemCount*e.options.getStepWorkBytes()/e.getWorkBytes(), itemCount*jobWorkFactor*e.stepDivisor)
		if e.maxStepTicks != 0 {
			// The next step probably has the same allowance and divisor.
			targetTicks := min(e.maxStepTicks, toTicks(WholeStepAllowance)) / 2
			nextLimit = min(nextLimit, itemCount*e.stepDivisor*targetTicks/e.meter.totalTicks)
		}
		if remainingItemCount > 0 {
			nextLimit = e.itemLimit * e.stepDivisor // The jobs ended before they measured the limit.
		}
		e.writeLeaf(JobsTree, limitKey, append(schema.AppendCount(nil, uint64(max(nextLimit, 1))), firstName...))
	} else if storedLimit != nil {
		e.writeLeaf(JobsTree, limitKey, nil)
	}
}

// scanItems visits the leaves of a tree in keys, one for each remaining item of j. It returns the key at
// which the scan continues, or nil at the end of keys.
func (e *execution) scanItems(j *job, treeName string, keys trie.Range, visit func(key []byte, value trie.Value)) (nextKey []byte) {
	tree := e.snapshot.Tree(treeName)
	// The item limit comes from earlier items, which may have been far smaller.
	e.recordError(tree.PrefetchWindows([]store.ScanWindow{{Range: keys, Limit: j.remainingItemCount + 1}}, false, e.getRemainingWorkBytes()))
	e.recordError(tree.Scan(keys, false, func(key []byte, value trie.Value) bool {
		if j.remainingItemCount <= 0 || e.err != nil {
			nextKey = bytes.Clone(key)
			return false
		}
		j.remainingItemCount--
		e.addWorkBytes(readOverheadBytes + len(value))
		e.addTicks(readTicks)
		visit(key, value)
		return true
	}))
	return nextKey
}
