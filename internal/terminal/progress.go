package terminal

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// NewProgressBar returns a bar that is redrawn rarely unless output is a terminal. A total of -1 is unknown.
func NewProgressBar(output io.Writer, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	interval := 5 * time.Second
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		interval = 200 * time.Millisecond
	}
	return progressbar.NewOptions64(total, append(options, progressbar.OptionSetWriter(output), progressbar.OptionThrottle(interval),
		progressbar.OptionSetWidth(20), progressbar.OptionClearOnFinish(), progressbar.OptionSetSpinnerChangeInterval(0))...)
}
