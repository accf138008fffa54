package bulkload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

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

// resolveDeletedOwners passes to onDeletedOwner each account whose deletion is done and that owns a document. Unless the
// state is a stored one, it makes that deletion run again, as the import of the account into a running cluster does.
func (d *derivation) resolveDeletedOwners() error {
	owners := d.pool.NewSorter()
	defer owners.Close()
	if err := runEach(d.tables, func(t *table) error { return d.listDeletedOwners(t, owners) }); err != nil {
		return err
	}
	accounts := d.tables[d.schema.Accounts.Number].documents.NewWriter()
	defer accounts.Close()
	var previousKey []byte
	return visitSorted(owners)(func(key, _ []byte) error {
		if bytes.Equal(key, previousKey) {
			return nil
		}
		previousKey = bytes.Clone(key)
		account := write.Account{Owner: string(schema.String.DecodeComponent(key)), Deletion: write.DeletionRunning}
		if d.onDeletedOwner != nil {
			d.onDeletedOwner(account.Owner)
		}
		if d.stored == nil {
			accounts.Add(binary.BigEndian.AppendUint64(bytes.Clone(key), math.MaxUint64), account.Encode(d.schema).Body)
		}
		return nil
	})
}

// listDeletedOwners adds to output the key of each account whose deletion is done, once for each of its documents in t. It
// sorts the owners of all documents, unless there is no such account.
func (d *derivation) listDeletedOwners(t *table, output *extsort.Sorter) error {
	if t.OwnerField == nil {
		return nil
	}
	defer d.startPass()()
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
			key = write.AppendAccountKey(key[:0], string(owner))
			writer.Add(key, nil)
		}
	}
	writer.Close()
	writer = output.NewWriter()
	defer writer.Close()
	err := visitSorted(owners)(func(key, _ []byte) error {
		if accounts.skipTo(key) && getDeletion(accounts) == write.DeletionDone {
			writer.Add(key, nil)
		}
		return nil
	})
	return errors.Join(err, documents.getError(), accounts.getError())
}
