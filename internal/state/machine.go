// Package state is the deterministic state machine: it executes blocks of signed writes, and
// maintains every index and the join index. It uses no clock and no network.
//
// A block reads only the state before it. It executes its writes on an in-memory set of documents,
// then derives their embedded values, then their pins, and only then writes each changed index entry,
// once. docs/spec/write.md specifies the rules, and docs/join-index.md explains the join index.
package state

import (
	"errors"
	"sync"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Options configures a Machine. All replicas of a cluster must have equal options.
type Options struct {
	// ClusterID is part of a schema's revision, and of the message that a write signs.
	ClusterID certificate.ClusterID
	// ChangeMembership returns the membership document that results from the body of an admin's
	// SetMembership operation, or an error to reject it. stored is nil before the first change.
	// keepsSoleVoter is set from RulesVersion4 on, and forbids a change of the voters while there is only one.
	// It must be deterministic. If it is nil, each such operation is rejected.
	ChangeMembership func(stored, request []byte, keepsSoleVoter bool) ([]byte, error)
	// MaxBlockWork replaces DefaultMaxBlockWork unless it is 0.
	MaxBlockWork int
	// SharedAllowance replaces the constant unless it is 0.
	SharedAllowance work.Units
}

func (o *Options) getMaxGroupBytes() int { return o.MaxBlockWork * WorkUnitBytes }

// Machine executes blocks on a store, of which it is the only writer. One call of Prepare and one of
// Commit may run at the same time.
type Machine struct {
	store   *store.Store
	options Options
	// verifier checks the signatures of split writes.
	verifier *write.Verifier
	// committedCatalog is that of the latest snapshot. Only Commit uses it.
	committedCatalog *catalog.Catalog

	mutex sync.Mutex
	// catalog, rules and jobKinds are those after the last prepared block. Only Prepare changes them.
	catalog  *catalog.Catalog
	rules    RulesVersion
	jobKinds jobKindSet
	// pending holds the submitted groups that are neither empty nor committed, oldest first.
	pending []*PreparedGroup
	// workspaces are free. Each keeps the memory of its largest recent use.
	workspaces []*workspace
}

// Effects is what a replica must know about an executed block, beyond its snapshot.
type Effects struct {
	// Outcomes has one element for each write of the block.
	Outcomes []Outcome
	// Deferred holds the writes that did not fit their allowance or the block's work limit, in wire form. They have no
	// result, and the leader proposes them again, with the parallel DeferredAllowances.
	Deferred           [][]byte
	DeferredAllowances []work.Units
	// Work is that of the whole execution: the writes, the jobs and the discarded attempts.
	Work work.Units
	// MinJobAllowance, unless 0, is the Block.JobAllowance that a job needs, because its next item did not fit this block's.
	MinJobAllowance work.Units
	// Membership is the new membership document, or nil if it did not change.
	Membership []byte
	// Catalog is that of the snapshot.
	Catalog *catalog.Catalog
	// WorkBytes is the work of the writes that have a result.
	WorkBytes int
	// HasJobs is true if a job remains. It may also be true until a Machine has run its first step.
	HasJobs bool
	// BlockedDeletion, unless nil, is a document that a step could not delete within MaxDeletionBytes.
	BlockedDeletion *OwnedDocument
}

// OwnedDocument identifies a document of a deleted account, without its key.
type OwnedDocument struct{ Collection, Owner string }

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
	current, err := LoadCatalog(store.Latest())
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
	store.SetFingerprinter(NewFingerprinter(current))
	return &Machine{
		store: store, options: options, verifier: write.NewVerifier(options.ClusterID[:], 0), committedCatalog: current, catalog: current, rules: rules, jobKinds: allJobKinds,
	}, nil
}

// LoadSchema returns the public schema of snapshot.
func LoadSchema(snapshot *store.Snapshot) (*schema.Schema, error) {
	loaded, err := LoadCatalog(snapshot)
	if err != nil {
		return nil, err
	}
	return loaded.Public, nil
}

// ListUnderivedTrees returns the names of the Plain trees that are neither the schema nor a function
// of the documents. At genesis, they hold at most the status of the change stream.
func ListUnderivedTrees() []string {
	return []string{write.ResultsTree, usageTree, ratesTree, freeOperationsTree, membershipTree, backfillTree, takedownsTree, fingerprintsTree, rulesTree, JobsTree, deletionsTree, ownersTree, segmentsTree, write.PositionsTree, changes.Tree}
}

// GetSchema returns the public schema after the last prepared block. It must not be called during Prepare.
func (m *Machine) GetSchema() *schema.Schema { return m.catalog.Public }

// Input is a block that is ready to execute. Heights and timestamps strictly increase.
type Input struct {
	Height    uint64
	Timestamp int64
	// Rules is Block.Rules, or 0 for a block without a payload.
	Rules RulesVersion
	// SkipsJobs means that Block.StepDivisor is 0.
	SkipsJobs bool
	// StepDivisor is Block.StepDivisor. 0 means 1.
	StepDivisor uint8
	// Allowances and JobAllowance are those of a Block of RulesVersion4. nil and 0 leave the writes and the jobs unmetered.
	Allowances   []work.Units
	JobAllowance work.Units
	// Segment is the wire form of the last of Writes, unless SegmentKind is NoSegment.
	SegmentKind write.SegmentKind
	Segment     []byte
	// Writes come from VerifyWrites.
	Writes []*write.Signed
}

// Execute is ExecuteBlock for a block of CurrentRulesVersion.
func (m *Machine) Execute(height uint64, timestamp int64, writes []*write.Signed) (*store.Snapshot, *Effects, error) {
	return m.ExecuteBlock(Input{Height: height, Timestamp: timestamp, Rules: CurrentRulesVersion, Writes: writes})
}

// ExecuteBlock is Prepare with an immediate Commit of each group.
func (m *Machine) ExecuteBlock(input Input) (snapshot *store.Snapshot, effects *Effects, err error) {
	prepareErr := m.Prepare(input, func(prepared *PreparedGroup) error {
		snapshot, effects, err = m.Commit(prepared)
		return err
	})
	if prepareErr != nil {
		return nil, nil, prepareErr
	}
	return snapshot, effects, nil
}
