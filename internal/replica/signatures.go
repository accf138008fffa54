package replica

import (
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// A replica that signs no header skips most signature checks. It serves only roots that the voters have
// certified, and they made the checks. Only a faulty replica puts an invalid signature into the log. The
// root then differs from the certified one, and the replica replays its log with all checks.

// updateSignatureChecks follows the signers of the next block.
func (p *pipeline) updateSignatureChecks() {
	_, isSigner := p.chain.GetSigners().FindPosition(p.replica.config.Index)
	p.skipsSignatures.Store(!isSigner && !p.replica.hasDivergedWithoutChecks)
}

// parseWrites sets the writes of block, with the checks that the replica makes now.
func (p *pipeline) parseWrites(block *checkedBlock) {
	if block.hasSkippedSignatures = p.skipsSignatures.Load(); block.hasSkippedSignatures {
		block.writes = state.VerifyPrivilegedWrites(block.content.Writes, p.replica.intake.verifier)
	} else {
		block.writes = p.replica.intake.verifyBlock(block.content.Writes)
	}
}

// explainDivergence turns the error of a stopped pipeline into one from which the replica recovers, if a
// skipped check may be its cause.
func (p *pipeline) explainDivergence(err error) error {
	if !errors.Is(err, certifier.ErrDiverged) || !p.skipsSignatures.Load() {
		return err
	}
	p.replica.hasDivergedWithoutChecks = true
	if p.checkpointer.height.Load() > 0 && p.checkpointer.stored.Load() == nil {
		return fmt.Errorf("%w: the uncertified checkpoint may hold a write with an invalid signature: %s", store.ErrCorrupt, err.Error())
	}
	return fmt.Errorf("signatures are checked from now on: %s", err.Error())
}
