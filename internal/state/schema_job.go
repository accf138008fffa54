package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// schemaJobName names the one job that executes the running tasks of the catalog, as a scan in key order.
// Its state is the number of items so far, as a uvarint, and the key at which the scan continues.
const schemaJobName = "scan"

// endOfScanKey is greater than every key of a tree.
var endOfScanKey = bytes.Repeat([]byte{0xff}, trie.MaxKeyBytes+1)

// encodeFirstScanState returns nil if c has no running task.
func encodeFirstScanState(c *catalog.Catalog) []byte {
	if len(c.Running) == 0 {
		return nil
	}
	return binary.AppendUvarint(nil, 0)
}

// decodeScanState returns the rest of keys, which is the range of the whole scan.
func decodeScanState(state []byte, keys trie.Range) (itemCount uint64, remaining trie.Range) {
	itemCount, length := binary.Uvarint(state)
	if length < len(state) {
		keys.Start = state[length:]
	}
	return itemCount, keys
}

// ReadScanProgress returns the number of items that the running tasks of c, the catalog of snapshot, have
// scanned, and the number that remain.
func ReadScanProgress(snapshot *store.Snapshot, c *catalog.Catalog) (doneCount, remainingCount uint64, err error) {
	if len(c.Running) == 0 {
		return 0, 0, nil
	}
	value, _, err := snapshot.Tree(JobsTree).Get(getJobKey(schemaJob, []byte(schemaJobName)))
	if err != nil {
		return 0, 0, fmt.Errorf("read the progress of the schema change: %w", err)
	}
	treeName, keys := c.GetScan(c.Running[0])
	doneCount, keys = decodeScanState(value.GetPart(0).Data, keys)
	remaining, err := snapshot.Tree(treeName).Aggregate(keys)
	return doneCount, remaining.Count, err
}

// scanPosition is how far the scan of the running tasks has come.
type scanPosition struct {
	nextKey    []byte
	isFinished bool
}

// isScanned reports whether the scan has passed v, a version of d. Only then is d part of a count or of the
// referrers that the scan builds: the scan adds each document once, and writes maintain it afterwards.
func (e *execution) isScanned(d *document, v *version) bool {
	return e.scan.isFinished || bytes.Compare(d.key, e.scan.nextKey) < 0 || d.isBackfilled && v == &d.current
}

// markRunningTasks tells the collections of w which of their parts the scan builds or removes.
func (w *workspace) markRunningTasks() {
	for _, task := range w.catalog.Running {
		switch c := w.collectionsByName[task.Collection]; task.Kind {
		case catalog.BuildEmbedded:
			w.builtEmbedded = c.Embedded[len(c.Embedded)-1]
		case catalog.BuildPins:
			c.isBuildingPins = true
		case catalog.CountStoredBytes:
			c.isCountingBytes = true
		case catalog.TrimEntries:
			for _, writer := range c.writers {
				writer.isRewritten = true
			}
		default:
		}
	}
}

// loadScanPosition sets scan to the stored position of the running tasks.
func (e *execution) loadScanPosition() {
	_, keys := e.catalog.GetScan(e.catalog.Running[0])
	_, keys = decodeScanState(e.readLeaf(JobsTree, getJobKey(schemaJob, []byte(schemaJobName))), keys)
	e.scan = scanPosition{nextKey: bytes.Clone(keys.Start)}
}

func (e *execution) continueSchemaJob(j *job) {
	task := e.catalog.Running[0]
	treeName, keys := e.catalog.GetScan(task)
	doneCount, keys := decodeScanState(j.state, keys)
	e.scan = scanPosition{nextKey: keys.Start}
	var documents []*document
	nextKey := e.scanItems(j, treeName, keys, func(key []byte, value trie.Value) {
		if doneCount++; task.Kind == catalog.ClearTree {
			e.changeLeaf(treeName, e.byteSlab.clone(key), nil)
			e.leafChanges[treeName].kind = task.TreeKind
			return
		}
		d := e.requestDocument(e.collectionsByName[treeName], key)
		d.setPrimaryValue(value)
		d.isRequired, documents = true, append(documents, d)
	})
	for _, task := range e.catalog.Running {
		e.executeTask(task, documents)
	}
	e.nextScan = &scanPosition{nextKey, nextKey == nil}
	j.state = append(binary.AppendUvarint(nil, doneCount), nextKey...)
	// A violation can end the scan early.
	hasEnded := func() bool { return e.nextCatalog != e.catalog && e.nextCatalog.IsScanNew }
	if nextKey == nil && !hasEnded() && !e.finishScan(task) && task.Kind != catalog.ClearTree {
		j.state = append(j.state, endOfScanKey...) // The next step must visit no document again.
	}
	if hasEnded() {
		j.state = encodeFirstScanState(e.nextCatalog)
	}
}

func (e *execution) executeTask(task catalog.Task, documents []*document) {
	switch task.Kind {
	case catalog.CheckUnique:
		e.checkUniqueness(task, documents)
		return
	case catalog.CountStoredBytes:
		for _, d := range documents {
			e.addStoredBytes(d, d.current.body, 1)
		}
		return
	case catalog.FinishDeletions:
		e.deleteIfOwnerIsDeleted(e.collectionsByName[task.Collection], documents)
		return
	default:
	}
	for _, d := range documents {
		if task.Kind != catalog.EraseFields {
			d.isBackfilled = true
			d.markDirty()
		} else if body := e.getVisibleBody(d); !bytes.Equal(body, d.current.body) {
			// Unlike setBody, this is no change for a client, which sees no dropped field.
			d.current = version{body: body}
			d.markDirty()
			e.countBodyChange(d, d.stored.body)
		}
	}
}

// findMissingPeriodField returns a period field of index that one of documents lacks, or nil.
func findMissingPeriodField(index *schema.Index, documents []*document) *schema.Field {
	for _, column := range index.Columns {
		if column.Field.Period != 0 && slices.ContainsFunc(documents, func(d *document) bool { return column.Field.ReadBodyValue(d.current.body) == nil }) {
			return column.Field
		}
	}
	return nil
}

// checkUniqueness records the first of documents whose values another document has too. It also fails for a document that
// predates a period field, whose next write or import could give it the values of another.
func (e *execution) checkUniqueness(task catalog.Task, documents []*document) {
	c := e.collectionsByName[task.Collection]
	index, err := c.FindIndex(task.Name)
	if e.recordError(err); e.err != nil {
		return
	}
	if field := findMissingPeriodField(index, documents); field != nil {
		e.advanceCatalog(e.nextCatalog.RecordMissingField(task, field.Name))
		return
	}
	var ranges []trie.Range
	for _, d := range documents {
		for _, key := range e.getUniqueKeys(index, d) {
			if e.addWorkBytes(len(key)); e.err != nil {
				return
			}
			ranges = append(ranges, trie.NewPrefixRange(index.GetDeclaredPrefix(key)))
		}
	}
	e.recordError(e.snapshot.Tree(index.Tree).PrefetchScans(ranges, false, 2))
	for _, d := range documents {
		if holder := e.claimValues(index, d); holder != nil && e.err == nil {
			e.advanceCatalog(e.nextCatalog.RecordViolation(catalog.Violation{
				Collection: c.Name, Index: index.Name, PrimaryKeys: [2][]byte{bytes.Clone(holder.key), bytes.Clone(d.key)},
			}))
			return
		}
	}
}

// finishScan starts the tasks that follow those of a scan, one of which is task. It returns false if the public schema would then be too
// large, which only RulesVersion2 has admitted. The tasks keep running, without items, until an admin sends a smaller schema.
func (e *execution) finishScan(task catalog.Task) (isFinished bool) {
	// What a scan has removed may have been taken down before, when no purge could erase it.
	switch task.Kind {
	case catalog.ClearTree:
		e.recordClearedTree(task.Name)
	case catalog.TrimEntries, catalog.EraseFields:
		e.recordTakedown(e.collectionsByName[task.Collection])
	default:
	}
	next, err := e.nextCatalog.FinishScan()
	if err == nil {
		e.nextCatalog = next
	}
	return err == nil
}

func (e *execution) advanceCatalog(next *catalog.Catalog, err error) {
	if e.recordError(err); err == nil {
		e.nextCatalog = next
	}
}
