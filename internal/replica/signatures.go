package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

// A replica skips most signature checks of a block whose header it will not sign: a non-voter of every block, and a voter of
// those up to its highest certificate. It serves only roots that the voters have certified, and they made the checks. Only a faulty
// voter puts an invalid signature into the log. The root then differs from the certified one, and the replica replays its log with all checks.
//
// Invariant: a voter signs a header only after it has matched a certificate at or above each block whose checks it has skipped.
// It saves a checkpoint only after that match, or after making those checks, so a forged write never reaches a voter's checkpoint.
// See journal/certified-blocks.md.

// errSkippedSignature ends a pipeline that has diverged, possibly because of a skipped check.
var errSkippedSignature = errors.New("signatures are checked from now on")

// updateSignatureChecks follows the signers of the next block.
func (p *pipeline) updateSignatureChecks() {
	_, isSigner := p.chain.GetSigners().FindPosition(p.replica.config.Index)
	p.isSigner.Store(isSigner)
}

// maySkipSignatures requires a certificate that has arrived since the start. After a crash of all voters, a forged write
// could otherwise make each of them replay twice.
func (p *pipeline) maySkipSignatures(block *checkedBlock) bool {
	certifiedHeight := p.certificates.getHighestHeader().Height
	isCertified := block.Height <= certifiedHeight && certifiedHeight > p.certificates.getRecoveredHeight()
	return !p.replica.hasDivergedWithoutChecks && (isCertified && !p.checkpointer.requiresAllChecks.Load() || !p.isSigner.Load())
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

// confirmSkippedSignatures precedes the execution of a block that has skipped checks. The replica may have become a voter since parseWrites.
func (p *pipeline) confirmSkippedSignatures(block *checkedBlock) {
	if !p.maySkipSignatures(block) {
		p.parseWrites(block)
	}
	if block.hasSkippedSignatures && p.isSigner.Load() {
		p.requireCertifiedHeader() // The one that a non-voter has required may be below block.
		p.lastSkipped.Store(new(block.Position))
	}
}

// checkSkippedSignatures makes the checks that a voter has skipped, from its log, if it needs an uncertified checkpoint. Later blocks
// then skip none, so the loop ends. An invalid signature gives certifier.ErrDiverged.
func (c *checkpointer) checkSkippedSignatures(ctx context.Context) error {
	for ctx.Err() == nil {
		if isFinished, err := c.checkNextBlock(); isFinished || err != nil {
			return err
		}
	}
	return nil
}

// checkNextBlock holds the mutex, so that no checkpoint lets the log drop the block after checkedPosition.
func (c *checkpointer) checkNextBlock() (isFinished bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if root, isCertified := c.selectRoot(); root == nil || isCertified {
		return true, nil
	}
	if c.requiresAllChecks.Store(true); !c.hasUncheckedBlocksLocked() {
		return true, nil
	}
	p := c.pipeline
	block, isFound, err := p.node.ReadBlockAfter(c.checkedPosition, *p.lastSkipped.Load())
	if err == nil && !isFound {
		err = errors.New("the log has none")
	}
	if err != nil {
		return false, fmt.Errorf("read the block after height %d: %w", c.checkedPosition.Height, err)
	}
	// A malformed block has executed as an empty one.
	if content, err := state.ParseBlock(block.Payload); err == nil {
		verifier := p.replica.intake.verifier
		assumed := state.VerifyPrivilegedWrites(content.Writes, verifier)
		for index, verified := range state.VerifyWrites(content.Writes, verifier) {
			if verified == nil && assumed[index] != nil {
				return false, fmt.Errorf("%w: write %d of block %d has an invalid signature", certifier.ErrDiverged, index, block.Height)
			}
		}
	}
	c.checkedPosition = block.Position
	return false, nil
}

// hasUncheckedBlocksLocked covers each root that the caller has loaded before.
func (c *checkpointer) hasUncheckedBlocksLocked() bool {
	lastSkipped := c.pipeline.lastSkipped.Load()
	return lastSkipped != nil && lastSkipped.Height > c.checkedPosition.Height
}

// requireCertifiedHeader makes the highest certificate the check of the blocks up to it.
func (p *pipeline) requireCertifiedHeader() {
	p.reliesOnCertificates.Store(true)
	p.certifier.RequireHeader(p.certificates.getHighestHeader())
}

// hasUncertifiedCheckpoint reports whether the checkpoint has no certificate. The disk then has a later one; see selectRoot.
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
	// A non-voter becomes a voter only by matching the certificate that ends an epoch, so a voter's checkpoint has no forged write.
	if p.hasUncertifiedCheckpoint() && !p.isSigner.Load() {
		return fmt.Errorf("%w: the uncertified checkpoint may hold a write with an invalid signature: %s", store.ErrCorrupt, err.Error())
	}
	return fmt.Errorf("%w: %s", errSkippedSignature, err.Error())
}
