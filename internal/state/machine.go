// Package state is the deterministic state machine: it executes blocks of signed writes, and
// maintains every index and the join index. It uses no clock and no network.
//
// A block reads only the snapshot before it. It executes its writes on an in-memory set of documents,
// then derives their embedded values, then their pins, and only then writes each changed index entry,
// once. docs/spec/write.md specifies the rules, and docs/join-index.md explains the join index.
package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Options configures a Machine. All replicas of a cluster must have equal options.
type Options struct {
	// ChangeMembership returns the membership document that results from the body of an admin's
	// SetMembership operation, or an error to reject it. stored is nil before the first change.
	// It must be deterministic. If it is nil, each such operation is rejected.
	ChangeMembership func(stored, request []byte) ([]byte, error)
	// MaxBlockWork is the work limit of a block, in rewritten index entries. 0 selects DefaultMaxBlockWork.
	MaxBlockWork int
}

// Machine executes blocks on a store, of which it is the only writer. It is not safe for concurrent use.
type Machine struct {
	store   *store.Store
	options Options
	// schema and rules are those of the store's latest snapshot.
	schema    *schema.Schema
	rules     RulesVersion
	workspace *workspace
}

// Effects is what a replica must know about an executed block, beyond its snapshot.
type Effects struct {
	// Outcomes has one element for each write of the block.
	Outcomes []Outcome
	// Deferred holds the writes that did not fit the block's work limit, in wire form. They have no
	// result, and the leader proposes them again.
	Deferred [][]byte
	// Membership is the new membership document, or nil if it did not change.
	Membership []byte
}

// Outcome is what became of one write of a block.
type Outcome struct {
	// Key is zero if the write is malformed or its signature is invalid.
	Key write.ResultKey
	// Result is the stored result, which may come from an earlier block. Without one, its Status is
	// Expired or Pending.
	Result write.Result
	// Reason explains why this block rejected or ignored the write. It is not part of the state.
	Reason error
}

// The reasons for which a block ignores a write, and stores no result.
var (
	ErrInvalidSignature = errors.New("the write is malformed or its signature is invalid")
	ErrExpiryTooLate    = errors.New("the write's expiry is too far ahead of the cluster's time")
)

// NewMachine returns a machine that continues from the latest snapshot of store, which has a schema.
func NewMachine(store *store.Store, options Options) (*Machine, error) {
	current, err := LoadSchema(store.Latest())
	if err != nil {
		return nil, err
	}
	rules, err := LoadRulesVersion(store.Latest())
	if err != nil {
		return nil, err
	}
	if options.MaxBlockWork == 0 {
		options.MaxBlockWork = DefaultMaxBlockWork
	}
	return &Machine{store: store, options: options, schema: current, rules: rules, workspace: newWorkspace(current)}, nil
}

// LoadSchema parses the schema that snapshot holds.
func LoadSchema(snapshot *store.Snapshot) (*schema.Schema, error) {
	value, found, err := snapshot.Tree(schema.Tree).Get([]byte(schema.TreeKey))
	if err != nil {
		return nil, fmt.Errorf("read the schema: %w", err)
	}
	if !found {
		return nil, fmt.Errorf("the state has no tree %q", schema.Tree)
	}
	return schema.Parse(value.GetPart(0).Data)
}

// ListUnderivedTrees returns the names of the Plain trees that are neither the schema nor a function
// of the documents. They are empty at genesis.
func ListUnderivedTrees() []string {
	return []string{write.ResultsTree, usageTree, membershipTree, backfillTree, takedownsTree, rulesTree}
}

// GetSchema returns the schema of the latest snapshot.
func (m *Machine) GetSchema() *schema.Schema { return m.schema }

// Input is a block that is ready to execute. Heights and timestamps strictly increase.
type Input struct {
	Height    uint64
	Timestamp int64
	// Rules is Block.Rules, or 0 for a block without a payload.
	Rules RulesVersion
	// Writes come from VerifyWrites.
	Writes []*write.Signed
}

// Execute is ExecuteBlock for a block of CurrentRulesVersion.
func (m *Machine) Execute(height uint64, timestamp int64, writes []*write.Signed) (*store.Snapshot, *Effects, error) {
	return m.ExecuteBlock(Input{Height: height, Timestamp: timestamp, Rules: CurrentRulesVersion, Writes: writes})
}

// ExecuteBlock executes a block and commits its snapshot. An invalid write is never an error: an error
// means that storage failed, and the replica must stop.
func (m *Machine) ExecuteBlock(input Input) (*store.Snapshot, *Effects, error) {
	e := newExecution(m, &input)
	defer m.workspace.reset()
	if e.rules != m.rules {
		e.writeRulesVersion()
	}
	e.prefetchWrites(input.Writes)
	for position, signed := range input.Writes {
		e.effects.Outcomes[position] = e.executeWrite(position, signed)
	}
	e.backfillIndexes()
	e.updateEmbedded()
	e.updatePins()
	snapshot, err := e.commit()
	if err != nil {
		return nil, nil, fmt.Errorf("execute block %d: %w", input.Height, err)
	}
	m.rules = e.rules
	if e.nextSchema != m.schema {
		m.schema, m.workspace = e.nextSchema, newWorkspace(e.nextSchema)
	}
	return snapshot, e.effects, nil
}

// execution is the state of one block while it executes.
type execution struct {
	options   *Options
	height    uint64
	timestamp int64
	rules     RulesVersion
	// snapshot is the state before the block, and the only source of reads. batch is never read.
	snapshot *store.Snapshot
	batch    *store.Batch
	// schema governs the whole block. nextSchema is the schema of the resulting state.
	schema, nextSchema *schema.Schema
	*workspace

	// usage caches the operation counts of limited accounts in the current window.
	usage   map[string]int
	effects *Effects
	// work is the cost of the block's writes so far; see DefaultMaxBlockWork.
	work int
	// undoLog reverts the current write.
	undoLog []undoRecord

	// err is the first storage error. After it, reads find nothing and the block is not committed.
	err error
}

func newExecution(m *Machine, input *Input) *execution {
	return &execution{
		options: &m.options, height: input.Height, timestamp: input.Timestamp, rules: max(m.rules, input.Rules),
		snapshot: m.store.Latest(), batch: m.store.NewBatch(),
		schema: m.schema, nextSchema: m.schema, workspace: m.workspace, usage: map[string]int{},
		effects: &Effects{Outcomes: make([]Outcome, len(input.Writes))},
	}
}

// recordError keeps err if it is the first storage error.
func (e *execution) recordError(err error) {
	if e.err == nil {
		e.err = err
	}
}

// readValue returns the value of key in the tree with this name, or nil.
func (e *execution) readValue(treeName string, key []byte) trie.Value {
	value, _, err := e.snapshot.Tree(treeName).Get(key)
	e.recordError(err)
	return value
}

// readLeaf returns the first part of the leaf of key in the tree with this name, or nil.
func (e *execution) readLeaf(treeName string, key []byte) []byte {
	return e.readValue(treeName, key).GetPart(0).Data
}

// writeLeaf sets the only part of a leaf in a Plain tree, and deletes the leaf if data is empty.
func (e *execution) writeLeaf(treeName string, key, data []byte) {
	if tree := e.batch.Tree(treeName, trie.Plain); len(data) == 0 {
		tree.Delete(key)
	} else {
		tree.Put(key, trie.AppendValue(nil, trie.NewPart(data)))
	}
}

// pruneBefore deletes the leaves of a Plain tree whose keys start with a big-endian time before timestamp.
func (e *execution) pruneBefore(treeName string, timestamp int64) {
	end := binary.BigEndian.AppendUint64(nil, uint64(max(timestamp, 0)))
	e.recordError(e.batch.Tree(treeName, trie.Plain).DeleteRange(trie.Range{End: end}))
}

func (e *execution) commit() (*store.Snapshot, error) {
	if e.nextSchema != e.schema {
		e.writeLeaf(schema.Tree, []byte(schema.TreeKey), e.nextSchema.JSON)
	}
	e.writeResults()
	e.writeUsage()
	e.writeTakedowns()
	e.writeIndexEntries()
	if e.err != nil {
		return nil, e.err
	}
	return e.batch.Commit()
}
