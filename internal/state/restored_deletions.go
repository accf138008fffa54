package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// DeletedAccountSet has the names of accounts whose deletion is running or done.
type DeletedAccountSet map[string]bool

// AddState adds the deleted accounts of snapshot.
func (s DeletedAccountSet) AddState(snapshot *store.Snapshot) error {
	return visitAccounts(snapshot, func(account *write.Account) {
		if account.Deletion != "" {
			s[account.Owner] = true
		}
	})
}

func visitAccounts(snapshot *store.Snapshot, visit func(*write.Account)) error {
	current, err := LoadCatalog(snapshot)
	if err != nil {
		return err
	}
	var decodeErr error
	if err := snapshot.Tree(current.Active.Accounts.Primary().Tree).Scan(trie.Range{}, false, func(key []byte, value trie.Value) bool {
		var account *write.Account
		if account, decodeErr = write.DecodeAccount(current.Active, key, value.GetPart(schema.BodyPart).Data); decodeErr == nil {
			visit(account)
		}
		return decodeErr == nil
	}); err != nil {
		return err
	}
	return decodeErr
}

// ApplyAccountDeletions is ApplyTakedowns for the deletions of accounts. It only starts them, so the restored cluster's jobs delete the
// documents. It deletes no active admin if none would remain, because the admin that signed the deletion is then not in the state.
func (m *Machine) ApplyAccountDeletions(deleted DeletedAccountSet, height uint64, timestamp int64, onCommit func() error) (int, error) {
	if len(deleted) == 0 {
		return 0, nil
	}
	missing := maps.Clone(deleted)
	var admins []string
	if err := visitAccounts(m.store.Latest(), func(account *write.Account) {
		if account.Deletion != "" {
			delete(missing, account.Owner)
		} else if !account.Suspended && slices.Contains(account.Roles, write.RoleAdmin) {
			admins = append(admins, account.Owner)
		}
	}); err != nil {
		return 0, fmt.Errorf("find the accounts to delete: %w", err)
	}
	if !slices.ContainsFunc(admins, func(owner string) bool { return !missing[owner] }) {
		for _, owner := range admins {
			delete(missing, owner)
		}
	}
	for owners := range slices.Chunk(slices.Sorted(maps.Keys(missing)), restoredTakedownBatchSize) {
		var batch []restoredTakedown
		for _, owner := range owners {
			batch = append(batch, restoredTakedown{deletedOwner: owner})
		}
		if err := m.commitRestoredTakedowns(batch, height, timestamp, onCommit); err != nil {
			return 0, err
		}
	}
	return len(missing), nil
}

// startRestoredDeletion also reserves the name of an account that the state lacks, as its deletion did.
func (e *execution) startRestoredDeletion(owner string) {
	e.setBody(e.loadAccount(owner), (&write.Account{Owner: owner, Deletion: write.DeletionRunning}).Encode(e.schema).Body, nil)
	e.queueAccountJob(owner)
}
