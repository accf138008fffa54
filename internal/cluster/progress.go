package cluster

import (
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/bulkload"
	"github.com/proofjoin/proofjoin/internal/terminal"
)

// newLoadProgress returns the functions that draw and erase the bar of a bulk load or a check. The
// bar appears only if the work takes more than a moment.
func newLoadProgress(output io.Writer, verb string) (update func(bulkload.Progress), finish func()) {
	const stepCount = 1000
	var bar *progressbar.ProgressBar
	start := time.Now()
	// The errors of a bar are those of writing to output, which must not fail the work.
	update = func(progress bulkload.Progress) {
		if time.Since(start) < time.Second {
			return
		}
		if bar == nil {
			bar = terminal.NewProgressBar(output, stepCount, progressbar.OptionSetPredictTime(false))
		}
		bar.Describe(fmt.Sprintf("%s: %d documents read", verb, progress.DocumentsRead))
		_ = bar.Set64(min(progress.EntriesDone*stepCount/max(progress.EntriesEstimated, 1), stepCount-1))
	}
	return update, func() {
		if bar != nil {
			_ = bar.Finish()
		}
	}
}
