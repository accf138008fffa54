package sdk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin"
)

func TestNewIDIsDistinctAndOrderedByTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous := ""
		for range 100 {
			first, second := proofjoin.NewID(), proofjoin.NewID()
			if len(first) != 24 || first == second || min(first, second) <= previous {
				t.Fatalf("ids %q and %q follow %q", first, second, previous)
			}
			previous = max(first, second)
			time.Sleep(time.Millisecond)
		}
	})
}
