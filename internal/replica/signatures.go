package replica

import (
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// A replica skips most signature checks of a block whose header it will not sign: a non-voter of every block, and a voter of
// those up to its highest certificate. It serves only roots that the voters have certified, and they made the checks. Only a faulty
// replica puts an invalid signature into the log. The root then differs from the certified one, and the replica replays its log with all checks.
//
// Invariant: a voter signs a header only after it has matched a certificate at or above each block whose checks it has skipped.
// See journal/certified-blocks.md.

// errSkippedSignature ends a pipeline that has diverged, possibly because of a skipped check.
var errSkippedSignature = errors.New("signatures are checked from now on")

// updateSignatureChecks follows the signers of the next block.
func (p *pipeline) updateSignatureChecks() {
	_, isSigner := p.chain.GetSigners().FindPosition(p.replica.config.Index)
	p.isSigner.Store(isSigner)
}

// maySkipSignatures requires a certificate that has arrived since the start. After a crash of all voters, each could otherwise
// checkpoint a forged write, and none would have a state for the others to copy.
func (p *pipeline) maySkipSignatures(block *checkedBlock) bool {
	certifiedHeight := p.certificates.getHighestHeader().Height
	isCertified := block.Height <= certifiedHeight && certifiedHeight > p.certificates.getRecoveredHeight()
	return !p.replica.hasDivergedWithoutChecks && (isCertified || !p.isSigner.Load())
}

// parseWrites sets the writes of block, with the checks that the replica makes now.
func (p *pipeline) parseWrites(block *checkedBlock) {
	if block.hasSkippedSignatures = len(block.content.Writes) > 0 && p.maySkipSignatures(block); block.hasSkippedSignatures {
		p.requireCertifiedHeader()
		block.writes = state.VerifyPrivilegedWrites(block.content.Writes, p.replica.intake.verifier)
	} else {
		block.writes = p.replica.intake.verifyBlock(block.content.Writes)
	}
}

// requireCertifiedHeader makes the highest certificate the check of the blocks up to it.
func (p *pipeline) requireCertifiedHeader() {
	p.reliesOnCertificates.Store(true)
	p.certifier.RequireHeader(p.certificates.getHighestHeader())
}

// hasUncertifiedCheckpoint reports whether the checkpoint may hold unchecked writes. The disk then has a later certificate; see saveNewest.
func (p *pipeline) hasUncertifiedCheckpoint() bool {
	return p.checkpointer.height.Load() > 0 && p.checkpointer.stored.Load() == nil
}

// explainDivergence turns the error of a stopped pipeline into one from which the replica recovers, if a
// skipped check may be its cause.
func (p *pipeline) explainDivergence(err error) error {
	if !errors.Is(err, certifier.ErrDiverged) || p.replica.hasDivergedWithoutChecks || !p.reliesOnCertificates.Load() {
		return err
	}
	p.replica.hasDivergedWithoutChecks = true
	if p.hasUncertifiedCheckpoint() {
		return fmt.Errorf("%w: the uncertified checkpoint may hold a write with an invalid signature: %s", store.ErrCorrupt, err.Error())
	}
	return fmt.Errorf("%w: %s", errSkippedSignature, err.Error())
}
