package state

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ownersTree lists, for each collection without a finished index by owner, the owners that had a document there and no
// account. Writes add their own owners, and an ownerListJob adds those of earlier documents. No leaf is removed, so a
// key has only the hash of the owner.
const ownersTree = "$owners"

func hasUnindexedOwners(c *schema.Collection) bool {
	return c.OwnerField != nil && c.FindOwnerIndex() == nil
}

func getOwnerKey(c *schema.Collection, owner string) []byte {
	hash := sha256.Sum256([]byte(owner))
	return slices.Concat(schema.String.AppendComponent(nil, schema.Value(c.Name)), []byte{byte(c.OwnerField.Number)}, hash[:])
}

func (e *execution) writeUnindexedOwners() {
	for _, c := range e.collections {
		if e.rules >= RulesVersion3 && len(c.ownersWithoutAccount) > 0 && hasUnindexedOwners(c.Collection) {
			for _, owner := range slices.Sorted(maps.Keys(c.ownersWithoutAccount)) {
				e.writeLeaf(ownersTree, getOwnerKey(c.Collection, owner), []byte{1})
			}
		}
	}
}

// startOwnerListJobs starts the job of each collection that may have documents whose owners ownersTree must list after this
// block, and whose writes did not add them. The job's name is that of the collection, and its state is a byte and the next primary key.
func (e *execution) startOwnerListJobs(previousRules RulesVersion) {
	for _, next := range e.nextCatalog.Active.Collections {
		c := e.collectionsByName[next.Name]
		if c == nil || !hasUnindexedOwners(next) {
			continue
		}
		isUnchanged := hasUnindexedOwners(c.Collection) && c.OwnerField.Number == next.OwnerField.Number
		if !isUnchanged || previousRules < RulesVersion3 && e.hasKeyIn(c.Primary().Tree, trie.Range{}) {
			e.setJob(ownerListJob, []byte(c.Name), []byte{0})
		}
	}
}

// hasUnlistedOwners reports whether c may have a document whose owner ownersTree does not list yet. In the first block
// of a cluster or of its upgrade, the job has not even started.
func (e *execution) hasUnlistedOwners(c *collection) bool {
	if !hasUnindexedOwners(c.Collection) {
		return false
	}
	precedesFirstJob := schema.DecodeCount(e.readLeaf(rulesTree, []byte(rulesKey))) < uint64(RulesVersion3)
	hasJob := e.readLeaf(JobsTree, getJobKey(ownerListJob, []byte(c.Name))) != nil
	return (precedesFirstJob || hasJob) && e.hasKeyIn(c.Primary().Tree, trie.Range{})
}

func (e *execution) continueOwnerListJob(j *job) {
	c, keys := e.collectionsByName[string(j.name)], trie.Range{Start: j.state[1:]}
	if j.state = nil; c == nil || !hasUnindexedOwners(c.Collection) {
		return
	}
	accounts := map[string]*document{}
	if nextKey := e.scanItems(j, c.Primary().Tree, keys, func(key []byte, value trie.Value) {
		owner := c.ReadValue(c.OwnerField, key, value.GetPart(schema.BodyPart).Data)
		accounts[string(owner)] = e.requireAccount(owner)
	}); nextKey != nil {
		j.state = append([]byte{0}, nextKey...)
	}
	if !e.loadRequired() {
		return
	}
	for owner, account := range accounts {
		if account != nil && account.current.body == nil {
			e.recordOwnerWithoutAccount(c, owner)
		}
	}
}
