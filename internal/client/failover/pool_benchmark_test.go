package failover_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

type emptyResponder struct{}

func (emptyResponder) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// BenchmarkConcurrentCalls shows with -cpu whether the mutex of a pool limits one client. A call computes for
// verificationTime, and a pool for each goroutine is the control.
func BenchmarkConcurrentCalls(b *testing.B) {
	newPool := func() *failover.Pool {
		config := failover.Config{ActiveCount: 4, MaxInFlight: maxInFlight, Transport: emptyResponder{}}
		for index := range 60 {
			config.Endpoints = append(config.Endpoints, fmt.Sprintf("http://r%d", index))
		}
		pool, err := failover.NewPool(b.Context(), config)
		if err != nil {
			b.Error(err)
		}
		return pool
	}
	for _, verificationTime := range []time.Duration{0, 100 * time.Microsecond} {
		verify := func(*failover.Response) error {
			for start := time.Now(); time.Since(start) < verificationTime; {
				continue // A sleep would free the processor.
			}
			return nil
		}
		request := failover.Request{Path: api.QueryPath, Prepare: func() ([]byte, failover.Verifier) { return nil, verify }}
		for _, isShared := range []bool{true, false} {
			b.Run(fmt.Sprintf("verification=%s/shared=%t", verificationTime, isShared), func(b *testing.B) {
				sharedPool := newPool()
				b.SetParallelism(4)
				b.RunParallel(func(calls *testing.PB) {
					pool := sharedPool
					if !isShared {
						pool = newPool()
					}
					for calls.Next() {
						ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
						response, err := pool.Call(ctx, request)
						if cancel(); err != nil {
							b.Error(err)
							return
						}
						response.Release()
					}
				})
			})
		}
	}
}
