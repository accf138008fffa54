package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin"
)

// SentBatch is a batch that was signed, and whose lines Progress does not yet record as written.
type SentBatch struct {
	WriteID   proofjoin.WriteID `json:"write_id"`
	FirstLine int               `json:"first_line"`
	LastLine  int               `json:"last_line"`
	// Digest is that of the input up to LastLine.
	Digest []byte `json:"digest"`
	// Height precedes the block that executes the batch.
	Height uint64 `json:"height"`
	// IsApplied means that a later run has verified the receipt.
	IsApplied bool `json:"is_applied,omitempty"`
}

// resolveSentBatches leaves in c.SentBatches only those that were applied, and those whose result is no longer retained.
func (c *checkpoint) resolveSentBatches(ctx context.Context, session *proofjoin.Session, notify func(message string)) error {
	if len(c.SentBatches) > 0 {
		notify(fmt.Sprintf("resolving the last writes of an earlier run, which can take %v", proofjoin.DefaultWriteLifetime))
	}
	var kept []SentBatch
	for _, sent := range c.SentBatches {
		switch receipt, err := session.Resolve(ctx, sent.WriteID); {
		case sent.IsApplied: // Its result need not be retained any more.
			kept = append(kept, sent)
		case err == nil:
			sent.IsApplied, c.FirstHeight = true, min(c.FirstHeight, receipt.Height)
			kept = append(kept, sent)
		case errors.Is(err, proofjoin.ErrNotRetained):
			kept = append(kept, sent)
		case !errors.Is(err, proofjoin.ErrWriteRejected):
			return fmt.Errorf("lines %d to %d of an earlier run: %w", sent.FirstLine, sent.LastLine, err)
		}
	}
	c.SentBatches = kept
	return nil
}

// findSentBatch returns the batch in which an earlier run has sent next, with the same input up to its last line.
// It finds none if a run with other input has since overwritten one of the documents.
func (p *Progress) findSentBatch(next *batch) (sent SentBatch, isFound bool) {
	for _, sent := range p.SentBatches {
		if sent.FirstLine == next.lines.First && bytes.Equal(sent.Digest, next.digest) && !slices.ContainsFunc(next.records, p.hasOtherBody) {
			return sent, true
		}
	}
	return SentBatch{}, false
}

// removeSentBatches removes those that overlap lines.
func (p *Progress) removeSentBatches(lines LineRange) {
	p.SentBatches = slices.DeleteFunc(p.SentBatches, lines.overlapsBatch)
}

func (r LineRange) overlapsBatch(sent SentBatch) bool {
	return sent.FirstLine <= r.Last && r.First <= sent.LastLine
}
