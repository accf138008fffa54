package bulkload

import (
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ErrDeletedOwner means that a document belongs to an account whose deletion is done.
var ErrDeletedOwner = errors.New("a document belongs to a deleted account")

func getDeletion(accounts *cursor) string {
	return string(accounts.collection.Fields[schema.AccountDeletion].ReadBodyValue(accounts.parts[schema.BodyPart]))
}

// deriveDeletionJobs makes a new cluster continue each running deletion. Those of a stored state are further on.
func (d *derivation) deriveDeletionJobs() error {
	if d.stored != nil {
		return nil
	}
	return d.consume(derivedTree{name: state.JobsTree, kind: trie.Plain, visitEntries: func(visit func([]byte, trie.Value) error) error {
		accounts := d.newCursor(d.tables[d.schema.Accounts.Number])
		for accounts.readNext() {
			if getDeletion(accounts) == write.DeletionRunning {
				leaf := state.NewDeletionJobLeaf(string(schema.String.DecodeComponent(accounts.key)))
				if err := visit(leaf.Key, leaf.Value); err != nil {
					return err
				}
			}
		}
		return accounts.getError()
	}})
}

// checkOwners checks that no document of t belongs to an account whose deletion is done. It sorts the owners of
// all documents, unless there is no such account.
func (d *derivation) checkOwners(t *table) error {
	if t.OwnerField == nil {
		return nil
	}
	accounts := d.newCursor(d.tables[d.schema.Accounts.Number])
	for getDeletion(accounts) != write.DeletionDone {
		if !accounts.readNext() {
			return accounts.getError()
		}
	}
	owners, documents := d.pool.NewSorter(), d.newCursor(t)
	defer owners.Close()
	writer := owners.NewWriter()
	for key := []byte(nil); documents.readNext(); {
		if owner := t.ReadValue(t.OwnerField, documents.key, documents.parts[schema.BodyPart]); len(owner) <= write.MaxOwnerBytes {
			key = append(write.AppendAccountKey(key[:0], string(owner)), documents.key...)
			writer.Add(key, nil)
		}
	}
	writer.Close()
	err := visitSorted(owners)(func(key, _ []byte) error {
		if accountKey, documentKey := schema.String.CutComponent(key); accounts.skipTo(accountKey) && getDeletion(accounts) == write.DeletionDone {
			return fmt.Errorf("%w: key %q of collection %q has owner %q", ErrDeletedOwner, documentKey, t.Name, schema.String.DecodeComponent(accountKey))
		}
		return nil
	})
	return errors.Join(err, documents.getError(), accounts.getError())
}
