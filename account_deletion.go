package proofjoin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// deletionPollInterval is the time between two reads of an account whose deletion is running.
const deletionPollInterval = 250 * time.Millisecond

// DeleteAccount deletes the account owner with all its documents, and returns a height at which that is proven
// done. The cluster continues if ctx ends first, and a repeated call waits again. See the operation DeleteAccount
// for the keys that may sign.
func (s *Session) DeleteAccount(ctx context.Context, key *Key, owner string) (height uint64, err error) {
	_, err = s.Write(ctx, key, DeleteAccount(owner))
	if rejected, isRejected := errors.AsType[*RejectedError](err); isRejected && rejected.Reason == write.AccountDeleted.String() && key.Account == owner {
		err = nil
	}
	if err != nil {
		return 0, err
	}
	height, err = s.WaitForAccountDeletion(ctx, owner)
	if err != nil {
		return 0, fmt.Errorf("account %q is deleted, but the wait for the removal of its documents failed: %w", owner, err)
	}
	return height, nil
}

// WaitForAccountDeletion returns a height at which the deleted account owner is proven to have no document left.
// Only each of its reads has a timeout. It fails with ErrInvalidRequest if the account is not deleted.
func (s *Session) WaitForAccountDeletion(ctx context.Context, owner string) (height uint64, err error) {
	query := From(schema.AccountsName).Where("owner", Equal, owner).Build()
	for {
		scope := s.newReadScope()
		scope.prefersNewest = true
		result, err := s.client.runQuery(ctx, scope, &query)
		if err != nil {
			return 0, err
		}
		height, deletion := result.Height, ""
		for row := range result.Page().All() {
			deletion = row.GetString("deletion")
		}
		result.Release()
		switch deletion {
		case write.DeletionDone:
			return height, nil
		case "":
			return 0, fmt.Errorf("%w: account %q is not deleted at height %d", ErrInvalidRequest, owner, height)
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(deletionPollInterval):
		}
	}
}
