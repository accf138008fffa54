package configfile

import "context"

// interruption ends with Interrupt. Like a signal, it concerns the whole process, so the SDK's functions that read a file need no context.
var interruption, interrupt = context.WithCancelCause(context.Background())

// interrupted is taken at the start, because Done creates it on first use, and a channel from a testing/synctest bubble is fatal outside it.
var interrupted = interruption.Done()

// Interrupt makes each pending and later RunInterruptibly, and so each Read of a FIFO or a terminal, fail with cause.
func Interrupt(cause error) { interrupt(cause) }

// RunInterruptibly returns the result of function(path), or abandons it at Interrupt. Neither the opening of a FIFO
// without a writer nor a read of standard input can be canceled.
func RunInterruptibly[T any](function func(path string) (T, error), path string) (zero T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = function(path)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-interrupted:
		return zero, context.Cause(interruption)
	}
}
