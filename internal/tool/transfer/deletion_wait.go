package transfer

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func (r *run) addDeletedAccount(written record) {
	if written.deletedAccount != "" {
		r.deletedAccounts = append(r.deletedAccounts, written.deletedAccount)
	}
}

// awaitAccountDeletions waits until r.deletedAccounts have no documents, which later blocks remove. A later line may
// reuse their keys or unique values. A deletion has no time limit, and failed reads are retried for progressTimeout.
func (r *run) awaitAccountDeletions(ctx context.Context) error {
	defer terminal.ScheduleDeletionNotice(r.Notify).Stop()
	for len(r.deletedAccounts) > 0 {
		account := slices.Max(r.deletedAccounts)
		err := retryRead(ctx, func() error {
			if _, err := r.Session.WaitForAccountDeletion(ctx, account); err != nil {
				return err
			}
			return r.removeFinishedDeletions(ctx)
		})
		if err != nil {
			return fmt.Errorf("wait for the deletion of account %q: %w", account, err)
		}
	}
	return nil
}

// removeFinishedDeletions reads all of r.deletedAccounts in one query. They are at most those of one batch.
func (r *run) removeFinishedDeletions(ctx context.Context) error {
	query := proofjoin.From(schema.AccountsName).Where("owner", proofjoin.In, proofjoin.Parameter("accounts")).Build()
	result, err := r.Session.Query(ctx, query.Bind("accounts", r.deletedAccounts))
	if err != nil {
		return err
	}
	defer result.Release()
	isDone := map[string]bool{}
	for row := range result.Page().All() {
		if row.Exists() {
			isDone[row.GetString("owner")] = row.GetString("deletion") == write.DeletionDone
		}
	}
	r.deletedAccounts = slices.DeleteFunc(r.deletedAccounts, func(account string) bool { return isDone[account] })
	return nil
}
