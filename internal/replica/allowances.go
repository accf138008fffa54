package replica

import (
	"cmp"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// allowanceAssigner holds what a leader must know from executed blocks to assign allowances. Every replica
// keeps it, so a new leader starts with it. It is safe for concurrent use.
type allowanceAssigner struct {
	// activeSchema is nil before the first block. A write then gets too little, which costs a deferral.
	activeSchema atomic.Pointer[schema.Schema]
	// minJobAllowance is that of the last block that ran jobs.
	minJobAllowance atomic.Int64
}

func (a *allowanceAssigner) addBlock(block *state.Block, effects *state.Effects) {
	a.activeSchema.Store(effects.Catalog.Active)
	if block.JobAllowance > 0 {
		a.minJobAllowance.Store(int64(effects.MinJobAllowance))
	}
}

func (a *allowanceAssigner) assignToWrites(writes [][]byte) flow.Batch {
	return flow.Batch{Writes: writes, Allowances: state.AssignAllowances(cmp.Or(a.activeSchema.Load(), &schema.Schema{}), writes)}
}

// raiseJobAllowance returns allowance, or more if a job cannot continue with it.
func (a *allowanceAssigner) raiseJobAllowance(allowance work.Units) work.Units {
	return max(allowance, work.Units(a.minJobAllowance.Load()))
}
