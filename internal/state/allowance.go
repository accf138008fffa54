package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// A leader assigns the first allowance of a write from its operations and the schema, without a read of the state. That
// is no rule of execution. Too little costs a deferral, and too much leaves the window emptier, so these values assume
// ordinary documents and not the largest that the schema allows. journal/metering.md has the alternatives.
const (
	// assumedValueBytes is the size of a stored entry beyond what the operation carries.
	assumedValueBytes = 2 << 10
	// assumedElementCount is the length of a stored array.
	assumedElementCount = 8
	// assumedReferrerCount is the number of documents that pin a changed one along each path. Where a collection
	// refers to itself, each document makes one reference, so the average has few.
	assumedReferrerCount, assumedOwnReferrerCount = 16, 2
	// counterTicks covers the change of one counter of a quota.
	counterTicks = readTicks + entryTicks + 2*WorkUnitBytes
)

// AssignAllowances returns the first allowance of each of writes, which are in wire form and need not be valid.
// s is a catalog's active schema, because the public one omits write rules and unfinished indexes.
func AssignAllowances(s *schema.Schema, writes [][]byte) []work.Units {
	allowances := make([]work.Units, len(writes))
	for index, data := range writes {
		allowances[index] = assignAllowance(s, data)
	}
	return allowances
}

func assignAllowance(s *schema.Schema, data []byte) work.Units {
	ticks := 0
	supersededCount := write.VisitOperations(data, func(operation write.Operation) { ticks += estimateOperation(s, &operation) })
	return min(toUnits(ticks+getFixedTicks(data, supersededCount)), work.MaxAllowance)
}

// estimateOperation and the functions below return ticks.
func estimateOperation(s *schema.Schema, operation *write.Operation) int {
	ticks := getOperationTicks(operation) + WorkUnitBytes + estimateRead()
	if !operation.Kind.IsDocumentOperation() {
		keyCount := 0
		if operation.Kind.IsAccountOperation() {
			keyCount = len(operation.Account.Keys) + 2 // The account's stored key and its recovery key are validated too.
		}
		return ticks + estimateEntries(1, 0) + keyCount*keyTicks
	}
	for _, c := range s.Collections {
		if c.Name == operation.Collection && operation.Kind != write.Check {
			ticks += estimateChange(c, operation)
		}
	}
	if operation.Collection == schema.AccountsName {
		const encodedKeyBytes = 64
		ticks += len(operation.Body) / encodedKeyBytes * keyTicks
	}
	return ticks
}

func estimateRead() int { return readTicks + readOverheadBytes + assumedValueBytes }

func estimateEntries(entryCount, bodyBytes int) int {
	return entryCount * (entryTicks + WorkUnitBytes + assumedValueBytes + bodyBytes)
}

// estimateChange covers an operation that stores or deletes a document of c.
func estimateChange(c *schema.Collection, operation *write.Operation) int {
	bodyBytes := len(operation.Key) + len(operation.Body)
	ticks := bodyBytes + len(c.LookupRules)*estimateRead() // The stored document is probably as large.
	for _, index := range c.Indexes {
		entryCount := countEntries(index, operation.Body)
		if ticks += estimateEntries(entryCount, bodyBytes); index.Unique {
			ticks += entryCount * (claimTicks + 2*WorkUnitBytes)
		}
		if index.HasActivitySets {
			ticks += estimateRead() + estimateEntries(1, 0)
		}
		if entryCount > assumedElementCount {
			ticks += entryCount * entryTicks // The stored array may have as many other elements.
		}
	}
	if c.Quota.MaxStoredBytes != 0 {
		ticks += counterTicks
	}
	if c.Quota.MaxOperations != 0 && c.Quota.FreePerBlock == 0 {
		ticks += counterTicks
	}
	for _, pattern := range c.Patterns {
		valueBytes := len(operation.Key)
		if pattern.Field.BodyIndex >= 0 {
			valueBytes = len(pattern.Field.ReadBodyValue(operation.Body))
		}
		ticks += pattern.Size * valueBytes * patternStepTicks
	}
	if !operation.Kind.HasBody() && (c.Tombstones || operation.Kind == write.Takedown) {
		ticks += estimateEntries(1, 0)
	}
	for _, embedded := range c.EmbeddedIn {
		ticks += estimateRewrite(embedded.Collection, 0)
		for _, p := range embedded.Collection.PinnedBy {
			ticks += estimateRewrite(p.Collection, 0)
		}
	}
	for range c.Pins {
		// The document takes the pin of another referrer of its target, or leaves its own to one.
		ticks += 2*estimateRead() + estimateRewrite(c, 0)
	}
	for _, p := range c.PinnedBy {
		referrerCount := assumedReferrerCount
		if p.Collection == c {
			referrerCount = assumedOwnReferrerCount
		}
		ticks += readTicks + min(p.Limit, referrerCount)*estimateRewrite(p.Collection, bodyBytes)
	}
	return ticks
}

// estimateRewrite covers the read of a stored document of c and the change of all its entries, which gain addedBytes.
func estimateRewrite(c *schema.Collection, addedBytes int) int {
	ticks := estimateRead()
	for _, index := range c.Indexes {
		ticks += estimateEntries(countEntries(index, nil), addedBytes)
	}
	return ticks
}

// countEntries returns the probable number of entries in index of a document with body, which may be partial or malformed.
func countEntries(index *schema.Index, body []byte) int {
	for _, column := range index.Columns {
		if column.Field.Type != schema.StringArray {
			continue
		}
		array := column.Field.ReadBodyValue(body)
		if array == nil {
			return min(assumedElementCount, column.Field.MaxItems)
		}
		elementCount := 0
		for range array.Elements() {
			elementCount++
		}
		return min(elementCount, column.Field.MaxItems)
	}
	return 1
}
