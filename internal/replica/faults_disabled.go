//go:build !faultinjection

package replica

import (
	"context"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
)

// faultInjector injects nothing. Tests build with the tag "faultinjection" to get one that does.
type faultInjector struct{}

func newFaultInjector(string) *faultInjector { return &faultInjector{} }

func (*faultInjector) run(context.Context) {}

func (*faultInjector) readClock() time.Time { return time.Now() }

func (*faultInjector) delayBlock(context.Context, int64) {}

func (*faultInjector) delayTransition(context.Context) {}

func (*faultInjector) delayCheckpoint(context.Context) {}

func (*faultInjector) delayExecution(context.Context, *state.Block) {}

func (*faultInjector) alterBlock(*state.Block) {}

func (*faultInjector) alterTimestamp(timestamp, _ int64) int64 { return timestamp }

func (*faultInjector) wrapSend(send func(...relay.Message)) func(...relay.Message) { return send }
