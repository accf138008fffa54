package failover_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
)

// lateContext is past its deadline, and its timer has not fired yet.
type lateContext struct {
	context.Context //nolint:containedctx // It is the context itself.
	deadline        time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestCallThatBeginsAfterItsDeadlineReportsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, pool := newFleet(t, 1, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := pool.Call(lateContext{ctx, time.Now()}, failover.Request{})
		if failure, _ := errors.AsType[*failover.Failure](err); !errors.Is(err, context.DeadlineExceeded) || failure.Kind != failover.Unreachable {
			t.Errorf("the error is %v, expected a failure as unreachable that wraps the deadline", err)
		}
	})
}
