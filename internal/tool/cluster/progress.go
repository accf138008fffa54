package cluster

import (
	"fmt"
	"io"

	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
)

// newLoadProgress returns the functions that draw and erase the bar of a bulk load or a check.
func newLoadProgress(output io.Writer, verb string) (update func(bulkload.Progress), finish func()) {
	const stepCount = 1000
	bar := terminal.NewProgressBar(output, stepCount, progressbar.OptionSetPredictTime(false))
	// The errors of a bar are those of writing to output, which must not fail the work.
	update = func(progress bulkload.Progress) {
		bar.Describe(fmt.Sprintf("%s: %d documents read", verb, progress.DocumentsRead))
		_ = bar.Set64(min(progress.EntriesDone*stepCount/max(progress.EntriesEstimated, 1), stepCount-1))
	}
	return update, func() { _ = bar.Finish() }
}
