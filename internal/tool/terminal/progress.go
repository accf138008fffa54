package terminal

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// NewProgressBar returns a bar that appears only if the work outlasts its redraw interval, which is
// long unless output is a terminal. A total of -1 is unknown.
func NewProgressBar(output io.Writer, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	interval := 5 * time.Second
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		interval = 200 * time.Millisecond
	}
	return progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetWriter(delayedWriter{output, time.Now().Add(interval)}), progressbar.OptionThrottle(interval),
		progressbar.OptionSetWidth(20), progressbar.OptionClearOnFinish(), progressbar.OptionSetSpinnerChangeInterval(0))...)
}

// delayedWriter discards what is written before start.
type delayedWriter struct {
	output io.Writer
	start  time.Time
}

func (w delayedWriter) Write(data []byte) (int, error) {
	if time.Now().Before(w.start) {
		return len(data), nil
	}
	return w.output.Write(data)
}
