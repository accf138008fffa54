package replica

import (
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// readSchemaChange returns nil unless current, the catalog of snapshot, has a task or a violation.
func readSchemaChange(snapshot *store.Snapshot, current *catalog.Catalog) (_ *api.SchemaChange, err error) {
	if len(current.Running)+len(current.Pending)+len(current.Violations) == 0 {
		return nil, nil
	}
	change := &api.SchemaChange{Running: catalog.DescribeTasks(current.Running), Pending: catalog.DescribeTasks(current.Pending), Violations: current.DescribeViolations()}
	change.ScannedItems, change.RemainingItems, err = state.ReadScanProgress(snapshot, current)
	return change, err
}
