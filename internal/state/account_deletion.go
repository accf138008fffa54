package state

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A deleted account keeps only its name, and no write can give it a document. An accountJob deletes its documents
// from each collection that has an index by owner, an ownerScanJob from the others, and the last marks it done.
// After a change of an owner field, a catalog.FinishDeletions task covers all accounts that were deleted before, and no deletion is
// marked done until that task has ended.

const (
	// heightBytes is the length of the height that precedes the owner in the name of an accountJob.
	heightBytes = 8
	// indexScanWorkBytes is the work of starting a scan, which reads one leaf even if it finds nothing.
	indexScanWorkBytes = 4 << 10
	// accountJobState never changes, because each step deletes the first entries of the owner.
	accountJobState = "\x01"
)

func getAccountJobName(height uint64, owner string) []byte {
	return append(binary.BigEndian.AppendUint64(nil, height), owner...)
}

// NewDeletionJobLeaf returns the leaf of JobsTree that makes a genesis state continue the running deletion of an account.
// The keys are in the order of the owners.
func NewDeletionJobLeaf(owner string) trie.Leaf {
	return trie.Leaf{Key: getJobKey(accountJob, getAccountJobName(0, owner)), Value: trie.NewValue([]byte(accountJobState))}
}

// queueAccountJob puts the job of owner behind all others.
func (e *execution) queueAccountJob(owner string) {
	e.setJob(accountJob, getAccountJobName(e.height, owner), []byte(accountJobState))
}

// getDeletion returns Account.Deletion of an account's body, or nil.
func (e *execution) getDeletion(body []byte) schema.Value {
	return e.schema.Accounts.Fields[schema.AccountDeletion].ReadBodyValue(body)
}

// isOtherOwner reports whether owner, the value of an owner field, may name an account other than signer.
func isOtherOwner(owner schema.Value, signer string) bool {
	return owner != nil && string(owner) != signer && len(owner) <= write.MaxOwnerBytes
}

// checkOwnerIsNotDeleted rejects a document with these values if it would belong to a deleted account.
func (e *execution) checkOwnerIsNotDeleted(author *author, c *collection, values []schema.Value) *rejection {
	if c.OwnerField == nil {
		return nil
	}
	owner := values[c.OwnerField.Number]
	// An earlier operation of the write may have deleted its author.
	if !isOtherOwner(owner, author.owner) && (e.rules < RulesVersion3 || string(owner) != author.owner) {
		return nil
	}
	if account := e.loadAccount(string(owner)).current.body; account == nil {
		e.recordOwnerWithoutAccount(c, string(owner))
	} else if e.getDeletion(account) != nil {
		return rejectf(write.AccountDeleted, "the document's owner %q is deleted", owner)
	}
	return nil
}

// continueAccountJob requeues a job that exhausts the step, so that a large account delays no other for long.
func (e *execution) continueAccountJob(j *job) {
	owner := string(j.name[heightBytes:])
	j.state = nil
	var unindexedNames []string
	for _, c := range e.collections {
		if c.OwnerField == nil {
			continue
		}
		index := c.FindOwnerIndex()
		if index == nil {
			unindexedNames = append(unindexedNames, c.Name)
			continue
		}
		e.addWorkBytes(indexScanWorkBytes)
		var documents []*document
		nextKey := e.scanItems(j, index.Tree, getOwnerRange(index, owner), func(key []byte, _ trie.Value) {
			documents = append(documents, e.requireDocument(c, index.AppendPrimaryKey(nil, key)))
		})
		if e.deleteDocuments(documents); nextKey != nil || e.defersDeletion && len(documents) > 0 {
			e.queueAccountJob(owner)
			return
		}
	}
	switch {
	case len(unindexedNames) > 0:
		e.queueOwnerScan(owner, unindexedNames)
	case e.catalog.HasNewOwnerField():
		e.queueAccountJob(owner)
	default:
		e.finishAccountDeletion(owner)
	}
}

// requireAccount is requireDocument for the account of owner. It returns nil if owner is too long to have one.
func (e *execution) requireAccount(owner schema.Value) *document {
	if len(owner) > write.MaxOwnerBytes {
		return nil
	}
	e.scratch = write.AppendAccountKey(e.scratch[:0], string(owner))
	return e.requireDocument(e.getCollection(e.schema.Accounts), e.scratch)
}

// deleteIfOwnerIsDeleted deletes those of documents, which are loaded and belong to c, whose owner field names a deleted account.
func (e *execution) deleteIfOwnerIsDeleted(c *collection, documents []*document) {
	accounts := map[*document]*document{}
	for _, d := range documents {
		accounts[d] = e.requireAccount(c.ReadValue(c.OwnerField, d.key, d.current.body))
	}
	if !e.loadRequired() {
		return
	}
	documents = slices.DeleteFunc(slices.Clone(documents), func(d *document) bool { return accounts[d] == nil || e.getDeletion(accounts[d].current.body) == nil })
	if e.deleteDocuments(documents); len(documents) > 0 {
		e.recordTakedown(c)
	}
}

// deleteDocuments reads documents, which are required, and deletes them, unless the step defers that.
func (e *execution) deleteDocuments(documents []*document) {
	if len(documents) == 0 || !e.loadRequired() || e.defersDeletion {
		return
	}
	if last := documents[len(documents)-1]; e.jobKind != expiryJob {
		e.lastDeletion = &OwnedDocument{last.collection.Name, string(last.collection.ReadValue(last.collection.OwnerField, last.key, last.current.body))}
	}
	for _, d := range documents {
		if d.collection.Tombstones {
			e.requestTombstone(d)
		}
	}
	e.loadRequested()
	for _, d := range documents {
		e.deleteDocument(d)
	}
}

// finishAccountDeletion also has the replicas purge each collection in which the account may ever have had a document.
func (e *execution) finishAccountDeletion(owner string) {
	e.setBody(e.loadAccount(owner), (&write.Account{Owner: owner, Deletion: write.DeletionDone}).Encode(e.schema).Body, nil)
	e.deletePositions(owner)
	for _, c := range e.collections {
		if c.OwnerField != nil || c.Collection == e.schema.Accounts {
			e.recordTakedown(c)
		}
	}
}
