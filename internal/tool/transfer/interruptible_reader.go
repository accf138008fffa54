package transfer

import (
	"context"
	"io"
	"time"
)

// stallTimeout is how long reads block in total before the input counts as stalled.
const stallTimeout = time.Second

// interruptibleReader reads input on another goroutine, because a blocking read of standard input cannot be canceled.
type interruptibleReader struct {
	ctx   context.Context
	input io.Reader
	// onStall, unless nil, is called whenever blockedTime reaches stallTimeout.
	onStall func() error
	// blockedTime is the duration of all reads since the last stall.
	blockedTime time.Duration
	// err is the error of ctx or onStall that abandoned a read. Every later Read returns it.
	err error
}

func (r *interruptibleReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	// An abandoned read must not write to buffer.
	data, byteCount, result := make([]byte, len(buffer)), 0, make(chan error, 1)
	go func() {
		var err error
		byteCount, err = r.input.Read(data)
		result <- err
	}()
	for r.err == nil {
		start := time.Now()
		select {
		case err := <-result:
			r.blockedTime += time.Since(start)
			return copy(buffer, data[:byteCount]), err
		case <-r.ctx.Done():
			r.err = context.Cause(r.ctx)
		case <-time.After(stallTimeout - r.blockedTime):
			r.blockedTime = 0
			if r.onStall != nil {
				r.err = r.onStall()
			}
		}
	}
	return 0, r.err
}
