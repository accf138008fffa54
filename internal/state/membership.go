package state

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The Plain tree, and the key of its one leaf, that holds the membership document.
const (
	membershipTree = api.MembershipTree
	membershipKey  = api.MembershipKey
)

// LoadMembership returns the membership document of snapshot, or nil if it has none.
func LoadMembership(snapshot *store.Snapshot) ([]byte, error) {
	value, _, err := snapshot.Tree(membershipTree).Get([]byte(membershipKey))
	if err != nil {
		return nil, fmt.Errorf("read the membership: %w", err)
	}
	return bytes.Clone(value.GetPart(0).Data), nil
}

// GetRestoreKeys returns, by tree name, the only key that LoadMembership, ReplaceMembership and RestartChangeStream use in each tree.
func GetRestoreKeys() map[string][]byte {
	return map[string][]byte{membershipTree: []byte(membershipKey), changes.Tree: []byte(changes.StatusKey)}
}

// ReplaceMembership commits document as the membership document, outside of any block, for a restore.
func ReplaceMembership(target *store.Store, document []byte) error {
	batch := target.NewBatch()
	batch.Tree(membershipTree, trie.Plain).Put([]byte(membershipKey), trie.NewValue(document))
	_, err := batch.Commit()
	return err
}

// changeMembership applies an admin's SetMembership. It is its write's only operation and has no
// work, so nothing rolls it back.
func (e *execution) changeMembership(operation *write.Operation) *rejection {
	if e.options.ChangeMembership == nil {
		return rejectf(write.InvalidMembership, "the cluster does not support membership changes")
	}
	stored := e.effects.Membership
	if stored == nil {
		stored = bytes.Clone(e.readLeaf(membershipTree, []byte(membershipKey))) // The effects outlive the snapshot.
	}
	if !operation.Condition.Holds(stored) {
		return rejectf(write.ConditionFailed, "the condition on the membership does not hold")
	}
	request := operation.Body
	if e.rules == RulesVersion1 {
		request = keepVersion1Keys(request)
	}
	next, err := e.options.ChangeMembership(stored, request, e.rules >= RulesVersion4)
	if err != nil {
		return &rejection{write.InvalidMembership, err}
	}
	if len(next) > trie.MaxPartBytes {
		e.addWorkBytes(getLeafWorkBytes([]byte(membershipKey), next)) // The work decided how older blocks were split.
		return rejectf(write.InvalidMembership, "the membership document would have %d bytes, expected at most %d", len(next), trie.MaxPartBytes)
	}
	e.effects.Membership = next
	e.writeLeaf(membershipTree, []byte(membershipKey), next)
	return nil
}
