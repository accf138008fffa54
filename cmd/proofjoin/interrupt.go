package main

import "context"

// runInterruptibly returns the result of function(path), or abandons it when ctx ends. Neither the opening of a FIFO
// without a writer nor a read of standard input can be canceled.
func runInterruptibly[T any](ctx context.Context, function func(path string) (T, error), path string) (zero T, _ error) {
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
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
