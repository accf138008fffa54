package state

import (
	"errors"
	"math"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A tick is the fraction of a work.Units in which execution counts. Each byte toward the size limit of work.go
// is one tick, and these prices add the time of what takes longer than its bytes. They are part of RulesVersion4.
// BenchmarkWorkUnit measures the time of a unit for each, and docs/metering.md has the results.
const (
	ticksPerUnit = 2048
	// writeTicks covers the signature, the account and the result. Each byte of a write is also hashed and logged.
	writeTicks, writeByteTicks = 14 * ticksPerUnit, 4
	operationTicks             = 1 * ticksPerUnit
	// p256Ticks is added for a P-256 signature, which no batch can check.
	p256Ticks = 128 * ticksPerUnit
	// readTicks is the price of a lookup or of the start of a scan, and scannedKeyTicks that of each key of a scan.
	readTicks, scannedKeyTicks = 1 * ticksPerUnit, ticksPerUnit / 16
	// entryTicks is the price of a changed leaf of any tree.
	entryTicks = 6 * ticksPerUnit
	claimTicks = 2 * ticksPerUnit
	// patternStepTicks is the price of each byte of a value times the size of its pattern.
	patternStepTicks = 10
	keyTicks         = 8 * ticksPerUnit
	// definitionByteTicks is the price of a byte of a proposed schema or membership change.
	definitionByteTicks = ticksPerUnit / 4
)

// errOverrun ends an attempt whose work exceeds the allowances. The attempt then has no effect.
var errOverrun = errors.New("the work exceeds the allowances")

// payer is the index in its group of the write that is charged for some work. A step of jobs is one payer.
type payer int32

// noPayer makes work free. It is for what a group does once, and for the one leaf that counts an account's operations.
const noPayer payer = -1

// meter measures the work of one attempt, and attributes it to the writes that cause it.
//
// Operations run one write at a time. What follows from them is derived for all writes at once, so each changed document
// names a payer, who also pays for the documents that change because of it. Where several writes reach one document, one pays.
//
// Invariant: ticks depends only on the state and on the block, because it decides which writes are deferred.
type meter struct {
	// ticks has an element for each payer, and totalTicks is their sum.
	ticks                []int
	totalTicks, maxTicks int
	// entryTicks is the part of totalTicks that only a commit spends.
	entryTicks int
	payer      payer
	// shares lists the payers that reached a document for which another pays.
	shares []share
	// maxOperationTicks limits the ticks of the current write while its operations run.
	maxOperationTicks int
	// isComplete means that ticks covers all entries of the attempt, even if it is an overrun.
	isComplete bool
}

type share struct{ payer, other payer }

func newMeter(payerCount, maxTicks int) meter {
	return meter{ticks: make([]int, payerCount), maxTicks: maxTicks, maxOperationTicks: math.MaxInt}
}

func toTicks(units work.Units) int { return int(units) * ticksPerUnit }

// toUnits rounds up.
func toUnits(ticks int) work.Units { return work.Units((ticks + ticksPerUnit - 1) / ticksPerUnit) }

// isDefinition reports whether operation changes the schema or the membership.
func isDefinition(operation *write.Operation) bool {
	return operation.Kind == write.SetSchema || operation.Kind == write.SetMembership
}

func getOperationTicks(operation *write.Operation) int {
	if isDefinition(operation) {
		return operationTicks + len(operation.Body)*definitionByteTicks
	}
	return operationTicks
}

func (m *meter) getRemainingTicks() int { return m.maxTicks - m.totalTicks }

func (m *meter) chargePayer(charged payer, ticks int) {
	if charged != noPayer {
		m.ticks[charged] += ticks
		m.totalTicks += ticks
	}
}

// addEntries adds the meter of an entryWriter.
func (m *meter) addEntries(writer *meter) {
	for index, ticks := range writer.ticks {
		m.ticks[index] += ticks
	}
	m.totalTicks += writer.totalTicks
	m.entryTicks += writer.totalTicks
	m.isComplete = m.isComplete && writer.isComplete
}

// addShare notes that other has reached a document of charged.
func (m *meter) addShare(charged, other payer) {
	if charged != other {
		m.shares = append(m.shares, share{charged, other})
	}
}

// isWriteOverAllowance reports whether the operations of the current write must stop. The write is then deferred.
func (m *meter) isWriteOverAllowance() bool {
	return m.payer != noPayer && m.ticks[m.payer] > m.maxOperationTicks
}

// getSpentTicks returns the work that a discarded attempt has cost.
func (m *meter) getSpentTicks() int { return m.totalTicks - m.entryTicks }

// addTicks charges the current payer. A step stops at once. A group of writes continues up to the next checkOverrun,
// which precedes each batch of reads, so that one attempt finds all writes that exceed their allowances in that stage.
func (e *execution) addTicks(ticks int) {
	if e.meter.chargePayer(e.meter.payer, ticks); e.jobKind != 0 {
		e.checkOverrun()
	}
}

// addEntryTicks charges the current payer for entryCount changed leaves.
func (e *execution) addEntryTicks(entryCount int) {
	if e.meter.payer != noPayer {
		e.meter.entryTicks += entryCount * entryTicks
		e.addTicks(entryCount * entryTicks)
	}
}

// resetPayer ends the charges to a write. A step pays for all its work.
func (e *execution) resetPayer() {
	if e.jobKind == 0 {
		e.meter.payer = noPayer
	}
}

func (e *execution) checkOverrun() {
	if e.meter.getRemainingTicks() < 0 {
		e.recordError(errOverrun)
	}
}

// runChargedLookups is runLookups for lists whose keys are parallel to documents. Each document's payer pays for its values.
func (e *execution) runChargedLookups(documents []*document, lists ...lookups) {
	byteCounts := make([]int, len(lists)*len(documents))
	for number := range lists {
		visit, listCounts := lists[number].visit, byteCounts[number*len(documents):]
		lists[number].visit = func(index int, value trie.Value) {
			listCounts[index] = len(value)
			visit(index, value)
		}
	}
	e.runLookups(lists...)
	for index, byteCount := range byteCounts {
		e.meter.payer = documents[index%len(documents)].payer
		e.addWorkBytes(byteCount)
		e.addTicks(readTicks)
	}
	e.checkOverrun()
}
