package transfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
)

// historyStatus is what the change stream proves about the blocks of an import.
type historyStatus int

const (
	historyIntact historyStatus = iota
	// historyRestored means that the stream was started anew after the first of them, as a restore does.
	historyRestored
	// historyPruned means that the stream no longer reaches back to the last of them.
	historyPruned
)

// fetchHistoryStatus returns the status of the blocks from firstHeight to lastHeight.
func fetchHistoryStatus(ctx context.Context, session *proofjoin.Session, firstHeight, lastHeight uint64) (historyStatus, error) {
	_, err := session.ReadChanges(ctx, proofjoin.ChangeQuery{After: proofjoin.AfterHeight(firstHeight), OmitDocuments: true, Limit: 1})
	pruned, isPruned := errors.AsType[*proofjoin.PrunedError](err)
	if !isPruned {
		return historyIntact, err
	}
	var start changes.Position
	if _, err := fmt.Sscanf(string(pruned.Start), "%d.%d.", &start.Height, &start.Sequence); err != nil {
		return historyPruned, fmt.Errorf("position %q: %w", pruned.Start, err)
	}
	switch {
	// An earlier release's restore records no height. Pruning ends at a record, and those count from 1.
	case pruned.RestoreHeight > firstHeight, start.Sequence == 0:
		return historyRestored, nil
	case start.Height > lastHeight:
		return historyPruned, nil
	}
	return historyIntact, nil
}

// checkNoRestore fails if the cluster was restored while the import, whose first receipt has firstHeight, was running.
func checkNoRestore(ctx context.Context, session *proofjoin.Session, firstHeight uint64) error {
	status, err := fetchHistoryStatus(ctx, session, firstHeight, session.Height())
	if err != nil {
		return fmt.Errorf("check that no restore has removed the written lines: %w", err)
	}
	if status == historyRestored {
		return errors.New("the cluster was restored during the import, which may have removed written lines")
	}
	return nil
}
