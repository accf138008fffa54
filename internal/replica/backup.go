package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// A backup waits backupReplayTimeout for each committed block to execute, or for a state sync, and then backupCertificateTimeout
	// for the certificate of the last write. That covers an election.
	backupReplayTimeout      = 2 * maxReplayTime
	backupCertificateTimeout = 5 * time.Second
)

// ErrIncompleteBackup is wrapped by the error for a backup that is not known to have every acknowledged write.
var ErrIncompleteBackup = errors.New("the backup may lack acknowledged writes")

// loggedBlock describes a block with writes.
type loggedBlock struct {
	height     uint64
	writeCount int
}

// acquireBackupLease leases the newest certified root for holder. Unless allowsLoss is set, that root has
// every write that the log holds now or that has been acknowledged, or the error wraps ErrIncompleteBackup.
func (r *Replica) acquireBackupLease(ctx context.Context, holder *backupHolder, allowsLoss bool) (*leaseTable, *lease, error) {
	survey := &writeSurvey{ask: r.fetchWriteReport, reports: map[uint32]writeReport{}}
	defer survey.requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A replica that is behind may choose a state sync, and one with a full disk may restart. Both replace its pipeline.
	for deadline := (time.Time{}); ; {
		if p := r.pipeline.Load(); p != nil {
			leases, held, err := p.acquireBackupLease(ctx, holder, survey, allowsLoss)
			hasNoSpace := isDiskFull(err) || p.checkpointer.diskFault.Load() != nil
			if err == nil || r.pipeline.Load() == p && (!hasNoSpace || !p.shouldRestartForSpace(0)) {
				return leases, held, err
			}
		}
		if deadline = cmp.Or(deadline, time.Now().Add(backupReplayTimeout)); time.Now().After(deadline) || !sleep(ctx, checkpointPollInterval) {
			return nil, nil, r.refuseAsUnavailable()
		}
	}
}

func (p *pipeline) acquireBackupLease(ctx context.Context, holder *backupHolder, survey *writeSurvey, allowsLoss bool) (*leaseTable, *lease, error) {
	highest := p.certificates.getHighestHeader()
	blocks, err := p.waitForLoggedWrites(ctx, &highest, survey)
	if err != nil {
		return nil, nil, err
	}
	leases := &p.checkpointer.leases
	held, err := p.checkpointer.acquireCopyLease(holder, 0)
	if err != nil {
		return nil, nil, err
	}
	surveyed := survey.check(ctx, held.root.chain.GetSigners(), held.root.Header.Height)
	if err := cmp.Or(checkBackupRoot(&held.root.Header, &highest, blocks), surveyed.err); err != nil && !allowsLoss {
		leases.releaseBelow(holder, held.root.Header.Height+1)
		if fault := p.checkpointer.diskFault.Load(); fault != nil {
			return nil, nil, fmt.Errorf("%w; free space on the replica, which cannot save its newer state: %s", err, (*fault).Error())
		}
		return nil, nil, fmt.Errorf("%w; pass --allow-loss to back it up anyway", err)
	}
	return leases, held, nil
}

// PrepareBackup returns the function that writes the backup of the root that acquireBackupLease selects.
func (r *Replica) PrepareBackup(ctx context.Context, allowsLoss bool) (func(io.Writer) error, error) {
	holder := &backupHolder{}
	leases, held, err := r.acquireBackupLease(ctx, holder, allowsLoss)
	if err != nil {
		return nil, err
	}
	height := held.root.Header.Height
	renew := func() error {
		if leases.renewAtHeight(holder, height) == nil {
			return fmt.Errorf("the lease of height %d has ended", height)
		}
		return nil
	}
	return func(output io.Writer) error {
		defer leases.releaseBelow(holder, height+1)
		return statesync.WriteBackup(output, statesync.Checkpoint{View: held.view, Metadata: held.root.getMetadata()}, renew)
	}, nil
}

func isLaterState(header, other *certificate.Header) bool {
	return header.Height > other.Height && header.StateRoot != other.StateRoot
}

// checkBackupRoot returns an error if one of blocks is above supplied, or if highest is a later certified state. The log
// lacks the blocks of highest if it was behind or corrupt.
func checkBackupRoot(supplied, highest *certificate.Header, blocks []loggedBlock) error {
	height := supplied.Height
	first := slices.IndexFunc(blocks, func(block loggedBlock) bool { return block.height > height })
	if first < 0 && isLaterState(highest, supplied) {
		return fmt.Errorf("%w: the replica can supply height %d, and has the certificate of another state at height %d, from %s",
			ErrIncompleteBackup, height, highest.Height, highest.Time().UTC().Format(time.RFC3339))
	}
	if first < 0 {
		return nil
	}
	writeCount := 0
	for _, block := range blocks[first:] {
		writeCount += block.writeCount
	}
	return fmt.Errorf("%w: the replica can supply height %d, and its log has %d later writes, at heights %d to %d",
		ErrIncompleteBackup, height, writeCount, blocks[first].height, blocks[len(blocks)-1].height)
}

// waitForLoggedWrites waits until the committed blocks have executed and a certified root passes checkBackupRoot and
// survey, or until that is not likely to happen. It returns the blocks with writes that were above the first certified root.
func (p *pipeline) waitForLoggedWrites(ctx context.Context, highest *certificate.Header, survey *writeSurvey) (blocks []loggedBlock, err error) {
	committedHeight := p.node.GetStatus().Height
	var executedHeight uint64
	var deadline time.Time
	var surveyed surveyResult
	for isListed := false; ; {
		targetHeight := max(committedHeight, min(surveyed.requiredHeight, p.node.GetStatus().Height))
		if height := min(p.getExecutedHeight(), targetHeight); height > executedHeight || deadline.IsZero() {
			if executedHeight, deadline = height, time.Now().Add(backupReplayTimeout); height == targetHeight {
				deadline = time.Now().Add(backupCertificateTimeout)
			}
		}
		root := p.checkpointer.getNewestCertified()
		if root != nil && !isListed {
			if blocks, err = p.listBlocksWithWrites(root); err != nil {
				return nil, err
			}
			isListed = true
		}
		if root != nil {
			surveyed = survey.check(ctx, root.chain.GetSigners(), root.Header.Height)
		}
		isComplete := root != nil && surveyed.isFinal && surveyed.err == nil && executedHeight >= committedHeight && checkBackupRoot(&root.Header, highest, blocks) == nil
		switch isExpired := time.Now().After(deadline); {
		case isComplete || isExpired && isListed:
			if root != nil && surveyed.err == nil {
				survey.finish(root.Header.Height)
			}
			return blocks, nil
		case isExpired || p.replica.pipeline.Load() != p:
			return nil, p.replica.refuseAsUnavailable()
		case !sleep(ctx, checkpointPollInterval):
			return nil, ctx.Err()
		}
	}
}

// listBlocksWithWrites returns those of the log above root, in ascending order of height.
func (p *pipeline) listBlocksWithWrites(root *Root) (blocks []loggedBlock, err error) {
	err = p.node.VisitLogTail(root.position, func(height uint64, payload []byte, _ bool) {
		if writeCount := countWrites(payload); writeCount > 0 {
			blocks = append(blocks, loggedBlock{height, writeCount})
		}
	})
	return blocks, err
}

// countWrites returns 0 for an empty or malformed payload, which executes no write.
func countWrites(payload []byte) int {
	content, err := state.ParseBlock(payload)
	if err != nil {
		return 0
	}
	return len(content.Writes)
}
