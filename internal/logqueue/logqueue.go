// Package logqueue keeps a process independent of the reader and the disk of its log.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Writer passes lines to an output that may block or fail for any length of time. Each call of Write is one line,
// and only one goroutine, which nothing waits for, ever calls the output.
//
// The queued lines have at most maxBytes, or are a single line. The oldest are dropped first, because the
// last lines before an exit explain it. Every line is written whole and in order, or counted as dropped.
type Writer struct {
	output       io.Writer
	maxBytes     int
	droppedCount atomic.Uint64
	// hasPartialLine means that the output ends within a line. It belongs to the writing goroutine.
	hasPartialLine bool

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil unless the writing goroutine runs, which closes it once lines is empty.
	drained chan struct{}
}

// NewWriter returns a Writer that queues up to maxBytes for output.
func NewWriter(output io.Writer, maxBytes int) *Writer {
	return &Writer{output: output, maxBytes: maxBytes}
}

// Write queues a copy of line. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 && w.queuedBytes+len(line) > w.maxBytes {
		w.removeOldestLocked()
		w.droppedCount.Add(1)
	}
	w.lines = append(w.lines, bytes.Clone(line))
	w.queuedBytes += len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	return len(line), nil
}

// Flush waits until no line is queued or being written, or for timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
}

// GetDroppedCount returns the number of lines that left a full queue or that the output has refused.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

func (w *Writer) removeOldestLocked() []byte {
	line := w.lines[0]
	w.lines[0] = nil
	w.lines = w.lines[1:]
	w.queuedBytes -= len(line)
	return line
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.removeOldestLocked()
		w.mutex.Unlock()
		w.writeLine(line)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// writeLine first ends a line that a full disk has cut, so that the next one can be parsed.
func (w *Writer) writeLine(line []byte) {
	if w.hasPartialLine {
		line = append([]byte{'\n'}, line...)
	}
	writtenBytes, err := w.output.Write(line)
	if writtenBytes > 0 {
		w.hasPartialLine = err != nil && line[writtenBytes-1] != '\n'
	}
	if err != nil {
		w.droppedCount.Add(1)
	}
}
