package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	heightWaitTimeout  = 2 * time.Second
	heightPollInterval = 25 * time.Millisecond
)

// WaitForHeight waits briefly until each replica that serves reads reports that it has certified
// height. It is a convenience for scripts; only a session guarantees a minimum height.
func (r *Remote) WaitForHeight(ctx context.Context, height uint64) {
	ctx, cancel := context.WithTimeout(ctx, heightWaitTimeout)
	defer cancel()
	isBehind := func(replica EndpointStatus) bool {
		return replica.Status != nil && replica.State == api.Serving && replica.CertifiedHeight < height
	}
	for ctx.Err() == nil && slices.ContainsFunc(r.FetchStatuses(ctx), isBehind) {
		time.Sleep(heightPollInterval)
	}
}
