package state

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// RulesVersion identifies the rules by which a block executes. A leader writes its version into each
// payload, and a block executes by the greater of that and the version in the state before it. So a
// log replays to the roots that were certified, and no leader can return to older rules.
//
// Code that changes the effect of any write tests execution.rules, and keeps the older behavior.
type RulesVersion uint8

const (
	// RulesVersion1 applies until a block states a greater version.
	RulesVersion1 RulesVersion = 1
	// RulesVersion2 differs from it as docs/spec/write.md lists.
	RulesVersion2 RulesVersion = 2
	// RulesVersion3 differs from RulesVersion2 as that page lists.
	RulesVersion3 RulesVersion = 3
	// RulesVersion4 differs from RulesVersion3 as that page lists.
	RulesVersion4 RulesVersion = 4
	// RulesVersion5 differs from RulesVersion4 as that page lists.
	RulesVersion5 RulesVersion = 5
	// CurrentRulesVersion is the version that this binary proposes.
	CurrentRulesVersion = RulesVersion5
)

// The Plain tree, and the key of its one leaf, that holds a version above RulesVersion1 as a uvarint.
const (
	rulesTree = "$rules"
	rulesKey  = "v"
)

// LoadRulesVersion returns the version by which the last block of snapshot executed.
func LoadRulesVersion(snapshot *store.Snapshot) (RulesVersion, error) {
	value, _, err := snapshot.Tree(rulesTree).Get([]byte(rulesKey))
	if err != nil {
		return 0, fmt.Errorf("read the rules version: %w", err)
	}
	version := max(schema.DecodeCount(value.GetPart(0).Data), uint64(RulesVersion1))
	if version > uint64(CurrentRulesVersion) {
		return 0, fmt.Errorf("%w: the state has rules version %d, expected at most %d", store.ErrUnknownVersion, version, CurrentRulesVersion)
	}
	return RulesVersion(version), nil
}

func (e *execution) writeRulesVersion() {
	e.writeLeaf(rulesTree, []byte(rulesKey), schema.AppendCount(nil, uint64(e.rules)))
}
