package failover

import (
	"context"
	"errors"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// ErrResponseLimit means that a response exceeded the limit of WithResponseLimit, which is no fault of its endpoint.
var ErrResponseLimit = errors.New("the response exceeds the caller's limit")

type responseLimitKey struct{}

// WithResponseLimit returns a context whose calls stop a download after maxBytes, and then end with ErrResponseLimit.
// maxBytes is below api.MaxResponseBytes.
func WithResponseLimit(ctx context.Context, maxBytes int64) context.Context {
	return context.WithValue(ctx, responseLimitKey{}, maxBytes)
}

func getResponseLimit(ctx context.Context) int64 {
	if maxBytes, isSet := ctx.Value(responseLimitKey{}).(int64); isSet {
		return maxBytes
	}
	return api.MaxResponseBytes
}
