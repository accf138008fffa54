package query

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// batchGrowth multiplies the number of rows that each further round of an anti-join examines, so
// the number of rounds is logarithmic in the number of excluded rows.
const batchGrowth = 4

// extent describes what a scan examined for one parent row, in the order of reading.
type extent struct {
	// firstKey and lastKey are index keys, or nil if there was no entry.
	firstKey, lastKey []byte
	hasMore           bool
}

// scan is the state of a scanOperator for one parent row.
type scan struct {
	*Executor
	*node
	state     *nodeState
	direction bool // true if the index is read in descending order
}

func (e *Executor) runScan(n *node, state *nodeState, parents []row) error {
	isPage := n == e.plan.getPage()
	from, offset, limit := cursor{}, n.offset, e.getLimit(n)
	if isPage {
		from, offset = e.cursor, e.pageOffset
	}
	s := scan{e, n, state, n.descending != from.isBackward()}
	state.witnessed, state.spentBytes = state.witnessed[:0], 0
	for index := range parents {
		start := len(state.rows)
		if err := s.seekStreams(&parents[index], from, offset); err != nil {
			return err
		}
		examined, err := s.readRows(limit)
		if err != nil {
			return err
		}
		if examined.hasMore = examined.hasMore && !n.isSingle; isPage {
			if examined.hasMore && len(state.rows) == limit {
				isLast, err := s.endsPrefix(examined.lastKey)
				if err != nil {
					return err
				}
				examined.hasMore = !isLast
			}
			e.extent = examined
		}
		if from.isBackward() {
			slices.Reverse(state.rows[start:])
		}
		state.spans = append(state.spans, span{int32(start), int32(len(state.rows)), examined.hasMore && len(state.rows)-start < limit})
	}
	return nil
}

// seekStreams opens the streams for parent, at the position of from or else at offset.
func (s scan) seekStreams(parent *row, from cursor, offset uint64) error {
	s.openStreams(s.node, s.state, parent)
	if from.flags&hasPositionFlag != 0 {
		s.advanceStreams(from.position)
	} else if from.flags&(backwardFlag|ignoresOffsetFlag) == 0 && offset > 0 && len(s.state.streams) > 0 {
		return s.skipOffset(offset)
	}
	return nil
}

// DependencyRecorder is a trie.Reader that records on which keys an answer depends.
type DependencyRecorder interface {
	// RecordFirstEntry adds a dependency, which is not a read of the proof, on the first entry of keys or its absence.
	RecordFirstEntry(tree string, keys trie.Range, descending bool) error
}

// endsPrefix reports whether a proof shows that key is the last with the prefix of the only stream.
// That takes no further read, and every proof gives the same answer: each sibling on the path to
// key either holds only keys with the prefix, or none.
func (s scan) endsPrefix(key []byte) (bool, error) {
	proof, isProof := s.reader.(*trie.Proof)
	recorder, isRecorder := s.reader.(DependencyRecorder)
	if !isProof && !isRecorder || len(s.state.streams) != 1 {
		return false, nil
	}
	whole := s.state.streams[0]
	whole.keys = s.narrowRange(trie.Range{}, Prefix, whole.prefix)
	remaining := s.skipTo(&whole, s.getPosition(key), s.direction)
	if isRecorder {
		return false, recorder.RecordFirstEntry(s.index.Tree, remaining, s.direction)
	}
	return proof.ShowsEmpty(s.index.Tree, remaining), nil
}

func (s scan) advanceStreams(p position) {
	for index := range s.state.streams {
		s.state.streams[index].keys = s.skipTo(&s.state.streams[index], p, s.direction)
	}
}

// skipOffset drops the first offset entries of the only stream.
func (s scan) skipOffset(offset uint64) error {
	only := &s.state.streams[0]
	key, err := s.reader.Select(s.index.Tree, only.keys, s.direction, offset)
	switch {
	case key == nil:
		s.state.streams = s.state.streams[:0]
	case s.direction:
		only.keys = s.narrowRange(only.keys, LessOrEqual, key)
	default:
		only.keys = s.narrowRange(only.keys, GreaterOrEqual, key)
	}
	return err
}

// readRows appends up to limit rows to state.rows.
func (s scan) readRows(limit int) (examined extent, err error) {
	state := s.state
	if len(s.excludes) > 0 {
		examined, err = s.readUnexcluded(limit)
	} else if state.entries, err = s.readEntries(state.entries[:0], limit, s.parts); len(state.entries) > 0 {
		examined = extent{state.entries[0].Key, state.entries[len(state.entries)-1].Key, len(state.entries) == limit}
	}
	state.rows = s.appendRows(state.rows, state.entries)
	return examined, err
}

// countColumnsBeforeKey reports whether the primary key is the end of the index key, as it usually is, and then
// returns the number of columns before it.
func (n *node) countColumnsBeforeKey() (leadingCount int, endsWithKey bool) {
	leadingCount = len(n.index.Columns) - len(n.collection.PrimaryKey)
	return leadingCount, n.index.Sum == nil && slices.EqualFunc(n.index.Columns[leadingCount:], n.collection.PrimaryKey,
		func(column schema.Column, field *schema.Field) bool { return column.Field == field })
}

func (s scan) appendRows(rows []row, entries []trie.Entry) []row {
	provenBy := fromSecondary
	if s.index.Number == 0 {
		provenBy = fromPrimary
	}
	leadingCount, endsWithKey := s.countColumnsBeforeKey()
	for _, entry := range entries {
		var key []byte
		if start := len(s.arena); endsWithKey {
			key = s.index.SkipColumns(entry.Key, leadingCount)
		} else {
			s.arena = s.index.AppendPrimaryKey(s.arena, entry.Key)
			key = s.getStored(start)
		}
		appendRow(&rows, key, entry.Parts, provenBy)
	}
	return rows
}

// readEntries appends the first limit entries of the merged streams.
func (s scan) readEntries(destination []trie.Entry, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	switch len(s.state.streams) {
	case 0:
		return destination, nil
	case 1:
		return s.reader.Scan(destination, s.index.Tree, s.state.streams[0].keys, s.direction, limit, parts)
	}
	isMerged, err := s.mergeActiveStreams(limit)
	if !isMerged && err == nil {
		err = s.mergeStreams(limit)
	}
	if err != nil {
		return nil, err
	}
	return s.lookUpEntries(destination, parts)
}

// readUnexcluded sets state.entries to the first limit entries that no exclusion matches. It reads
// them in rounds with only the parts that the exclusions need, and then reads the rest of the parts.
func (s scan) readUnexcluded(limit int) (examined extent, err error) {
	state, budget := s.state, s.getScanLimit(s.node)
	state.entries, examined.hasMore = state.entries[:0], true
	for scale := 1; examined.hasMore && budget > 0 && len(state.entries) < limit; scale *= batchGrowth {
		keptCount := len(state.entries)
		batchSize := min((limit-keptCount)*scale, budget)
		if examined.lastKey != nil {
			s.advanceStreams(s.getPosition(examined.lastKey))
		}
		if state.entries, err = s.readEntries(state.entries, batchSize, s.filterParts); err != nil {
			return extent{}, err
		}
		batch := state.entries[keptCount:]
		budget, examined.hasMore = budget-batchSize, len(batch) == batchSize
		if err := s.filterBatch(keptCount, limit, &examined); err != nil {
			return extent{}, err
		}
	}
	s.keys = s.keys[:0]
	for _, entry := range state.entries {
		s.keys = append(s.keys, entry.Key)
	}
	state.entries, err = s.lookUpEntries(state.entries[:0], s.parts)
	return examined, err
}

// filterBatch removes the excluded entries from state.entries[keptCount:], and those beyond limit.
func (s scan) filterBatch(keptCount, limit int, examined *extent) error {
	state, batch := s.state, s.state.entries[keptCount:]
	state.candidates = s.appendRows(state.candidates[:0], batch)
	for _, exclusion := range s.excludes {
		if err := s.runNode(exclusion, state.candidates); err != nil {
			return err
		}
	}
	state.entries = state.entries[:keptCount]
	for index, entry := range batch {
		if len(state.entries) == limit {
			examined.hasMore = true
			break
		}
		if examined.lastKey = entry.Key; examined.firstKey == nil {
			examined.firstKey = entry.Key
		}
		if !s.findsDocument(s.excludes, index) {
			state.entries = append(state.entries, entry)
		}
	}
	return nil
}

// findsDocument reports whether one of exclusions has a document for this parent row, at the end of its joins.
func (e *Executor) findsDocument(exclusions []*node, parentIndex int) bool {
	for _, exclusion := range exclusions {
		state := &e.states[exclusion.number]
		for index := int(state.spans[parentIndex].start); index < int(state.spans[parentIndex].end); index++ {
			if state.rows[index].parts != nil && (len(exclusion.joins) == 0 || e.findsDocument(exclusion.joins, index)) {
				return true
			}
		}
	}
	return false
}
