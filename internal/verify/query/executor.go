package query

import (
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxRetainedArenaBytes keeps one large query from inflating a pooled Executor permanently.
const maxRetainedArenaBytes = 4 << 20

// source tells how a row is proven.
type source uint8

const (
	unresolved source = iota
	// fromPrimary and fromSecondary are entries of the node's own index.
	fromPrimary
	fromSecondary
	fromPin
	fromEmbedded
	// fromOtherRow is a copy of another row of the same document.
	fromOtherRow
)

// The values of row.origin. A row that came from node.pins[i] has the origin i+1.
const (
	ownOrigin = 0
	noOrigin  = math.MaxUint8
)

// row is a document, or the proven absence of a primary key.
type row struct {
	key []byte
	// parts belongs to the entry that holds the document, and is nil if the document is absent.
	// The body is parts[bodyPart], and the embedded values follow it.
	parts    [][]byte
	bodyPart uint8
	// origin selects the pins in parts that belong to this document.
	origin uint8
	source source
}

func (r *row) getBody() []byte { return r.parts[r.bodyPart] }

func (r *row) getPart(index int) []byte { return trie.Entry{Parts: r.parts}.GetPart(index) }

// span is the result of a node for one parent row: a range of nodeState.rows.
type span struct {
	start, end int32
	// isTruncated means that the scan limit ended the span before the limit did.
	isTruncated bool
}

// nodeState is the result of a node. spans or aggregates has one element for each parent row.
type nodeState struct {
	rows       []row
	spans      []span
	aggregates []trie.Aggregate
	// entries and candidates are scratch space of a scan, which its excludes must not overwrite.
	entries    []trie.Entry
	candidates []row
	streams    []stream
	// witnessed holds the sorted, disjoint ranges whose entries a server proves in the primary index, and spentBytes estimates the proof of its activity sets.
	witnessed  []trie.Range
	spentBytes int
}

// appendRow appends a row with its own origin, and returns it. Setting the fields in place is faster
// than copying a composite literal, whose narrow stores stall the wide loads of the copy.
func appendRow(rows *[]row, key []byte, parts [][]byte, provenBy source) *row {
	*rows = append(*rows, row{})
	added := &(*rows)[len(*rows)-1]
	added.key, added.parts, added.source = key, parts, provenBy
	return added
}

// Executor runs plans. The zero Executor is ready for use. Once its buffers have grown, a query
// allocates nothing. It is not safe for concurrent use.
type Executor struct {
	// TierReader, unless nil, makes a server select a compact proof, which has the copies of frequent targets, activity sets, and no
	// read that a count of 0 answers. It reads the same state as the reader of the query, and its reads are not proven.
	TierReader trie.Reader

	plan   *Plan
	reader trie.Reader
	// isProving means that no Result is needed, so rows that nothing depends on are not read.
	isProving bool

	parameters [][][]byte
	pageLimit  int
	pageOffset uint64
	cursor     cursor
	cost       int64
	// knowsActivitySets means that the client's query version has them.
	knowsActivitySets bool

	states []nodeState
	// extent is that of the page's scan.
	extent extent
	// arena holds the bytes of derived keys. When it grows, earlier slices keep the old array alive.
	arena []byte

	// The remaining fields are scratch space that no nested node uses at the same time.
	table    keyTable
	elements [][]byte
	keys     [][]byte
	indexes  []int32
	entries  []trie.Entry
	ranges   []trie.Range
	sums     []trie.Aggregate
	heads    []head
	copies   copyFinder
	walk     *activityWalk

	joinProver joinProver
}

// Execute runs a query against reader. The result aliases the reader's entries, and is valid until
// the next use of e. An error wraps ErrInvalidQuery or comes from the reader.
func (e *Executor) Execute(plan *Plan, arguments, cursor []byte, reader trie.Reader) (Result, error) {
	e.isProving = false
	if err := e.runQuery(plan, arguments, cursor, reader); err != nil {
		return Result{}, err
	}
	return Result{e}, nil
}

// Prove makes reader select exactly what Execute selects, without building a result.
func (e *Executor) Prove(plan *Plan, arguments, cursor []byte, reader trie.Reader) error {
	e.isProving = true
	return e.runQuery(plan, arguments, cursor, reader)
}

// runQuery stops at an incomplete list. The server proves the reads up to there, so the client
// reaches the same error without trusting it.
func (e *Executor) runQuery(plan *Plan, arguments, cursor []byte, reader trie.Reader) error {
	if err := e.Bind(plan, arguments, cursor); err != nil {
		return err
	}
	e.reader = reader
	// A top-level node runs once, for a parent row that exists and is never read.
	parents := []row{{parts: [][]byte{}}}
	if streaming, canStream := reader.(trie.StreamingReader); e.isProving && canStream && e.plan.joinSteps != nil {
		return e.joinProver.prove(e, streaming, &parents[0])
	}
	for _, n := range e.plan.roots {
		if err := e.runNode(n, parents); err != nil {
			return err
		}
		if state := &e.states[n.number]; n.isListSource && n.operator == scanOperator && (len(state.rows) > n.limit || state.spans[0].isTruncated) {
			if e.isProving {
				return nil
			}
			return fmt.Errorf("%w: %w: sibling %q is the list of a condition, but it is incomplete at its limit of %d rows or at its scan_limit",
				ErrInvalidQuery, ErrCostLimit, n.name, n.limit)
		}
	}
	return nil
}

func (e *Executor) reset(plan *Plan) {
	if cap(e.arena) > maxRetainedArenaBytes {
		e.arena = nil
	}
	e.plan, e.arena, e.extent = plan, e.arena[:0], extent{}
	e.states = slices.Grow(e.states[:0], len(plan.nodes))[:len(plan.nodes)]
	e.parameters = slices.Grow(e.parameters[:0], len(plan.parameters))[:len(plan.parameters)]
}

// runNode computes the result of n and of its joins for each of parents.
func (e *Executor) runNode(n *node, parents []row) (err error) {
	state := &e.states[n.number]
	state.rows, state.spans, state.aggregates = state.rows[:0], state.spans[:0], state.aggregates[:0]
	switch {
	case n.embedded != nil:
		if e.needsRows(n) {
			readEmbedded(n.embedded, state, parents)
		}
	case n.operator == lookupOperator:
		err = e.runLookup(n, state, parents)
	case n.operator == scanOperator:
		err = e.runScan(n, state, parents)
	default:
		err = e.runAggregate(n, state, parents)
	}
	for index := 0; err == nil && index < len(n.joins); index++ {
		err = e.runNode(n.joins[index], state.rows)
	}
	return err
}

func (e *Executor) needsRows(n *node) bool {
	return !e.isProving || len(n.joins) > 0 || len(n.excludes) > 0 || n.isExclusion || n.isListSource
}

func readEmbedded(embedded *schema.Embedded, state *nodeState, parents []row) {
	for index := range parents {
		parent, start := &parents[index], int32(len(state.rows))
		part := int(parent.bodyPart) + embedded.Part
		data := parent.getPart(part)
		if embedded.IsCount {
			state.aggregates = append(state.aggregates, trie.Aggregate{Count: schema.DecodeCount(data)})
			continue
		}
		if len(data) > 0 {
			state.rows = append(state.rows, row{parent.key, parent.parts, uint8(part), noOrigin, fromEmbedded})
		}
		state.spans = append(state.spans, span{start: start, end: int32(len(state.rows))})
	}
}

func (e *Executor) runAggregate(n *node, state *nodeState, parents []row) (err error) {
	e.ranges, e.indexes = e.ranges[:0], e.indexes[:0]
	for index := range parents {
		state.aggregates = append(state.aggregates, trie.Aggregate{})
		for _, s := range e.openStreams(n, state, &parents[index]) {
			e.ranges, e.indexes = append(e.ranges, s.keys), append(e.indexes, int32(index))
		}
	}
	if e.sums, err = e.reader.Aggregate(e.sums[:0], n.index.Tree, e.ranges); err != nil {
		return err
	}
	for position, index := range e.indexes {
		state.aggregates[index] = state.aggregates[index].Add(e.sums[position])
	}
	return nil
}

// store copies data to the arena.
func (e *Executor) store(data []byte) []byte {
	start := len(e.arena)
	e.arena = append(e.arena, data...)
	return e.getStored(start)
}

// getStored returns the bytes that were appended to the arena since it had the length start.
func (e *Executor) getStored(start int) []byte { return e.arena[start:len(e.arena):len(e.arena)] }
