package state

import (
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// checkOwnerHasNoDocuments keeps a registrar from gaining documents by choosing the key of an owner that has no account.
// It skips the collections that the author may write anyway.
func (e *execution) checkOwnerHasNoDocuments(author *author, owner string) *rejection {
	if e.rules < RulesVersion3 {
		return nil
	}
	for _, c := range e.collections {
		if c.OwnerField == nil || author.hasRole(c.WriteRoles...) {
			continue
		}
		if e.hasDocumentOfOwner(c, owner) {
			return rejectf(write.PermissionDenied, "%q owns a document of %q, so only an admin may create its account", owner, c.Name)
		}
		if e.rules >= RulesVersion4 && e.hasUnlistedOwners(c) {
			return rejectf(write.OwnerScanRunning, "the scan for the owners of %q has not ended", c.Name)
		}
	}
	return nil
}

// hasDocumentOfOwner reports whether owner, which has no account, had a document of c before the group or has gained one in it.
// Without an index by owner, a document that it has since lost counts too.
func (e *execution) hasDocumentOfOwner(c *collection, owner string) bool {
	e.addTicks(readTicks)
	if e.addWorkBytes(WorkUnitBytes); c.ownersWithoutAccount[owner] {
		return true
	}
	if index := c.FindOwnerIndex(); index != nil {
		return e.hasKeyIn(index.Tree, getOwnerRange(index, owner))
	}
	return e.readLeaf(ownersTree, getOwnerKey(c.Collection, owner)) != nil
}

// recordOwnerWithoutAccount notes that the current write gives owner a document of c.
func (e *execution) recordOwnerWithoutAccount(c *collection, owner string) {
	if !c.ownersWithoutAccount[owner] {
		c.ownersWithoutAccount[owner] = true
		e.undoLog = append(e.undoLog, undoRecord{revert: func() { delete(c.ownersWithoutAccount, owner) }})
	}
}

// getOwnerRange returns the keys of owner in a result of FindOwnerIndex.
func getOwnerRange(index *schema.Index, owner string) trie.Range {
	return trie.NewPrefixRange(index.Columns[0].AppendComponent(nil, schema.Value(owner)))
}
