package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestFaultyPeersOnlyDelayARepair(t *testing.T) {
	const silent, refusing, wrong, correct = 0, 1, 2, 3
	call := func(ctx context.Context, peer uint32) ([]byte, error) {
		switch peer {
		case silent:
			<-ctx.Done()
			return nil, ctx.Err()
		case refusing:
			return nil, errors.New("refused")
		}
		return []byte{byte(peer)}, nil
	}
	accept := func(response []byte) error {
		if response[0] != correct {
			return errors.New("wrong hash")
		}
		return nil
	}
	for _, test := range []struct {
		peers            []uint32
		isAccepted       bool
		expectedDuration time.Duration
	}{
		{[]uint32{refusing, wrong, correct}, true, 0},
		{[]uint32{silent, wrong, silent, correct}, true, 2 * repairHedgeDelay},
		{[]uint32{wrong, refusing}, false, 0},
		{[]uint32{wrong, silent}, false, time.Second},
		{nil, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			start := time.Now()
			if err := callUntilAccepted(ctx, test.peers, call, accept); (err == nil) != test.isAccepted || time.Since(start) != test.expectedDuration {
				t.Errorf("peers %v: error is %v after %v, expected isAccepted %v after %v", test.peers, err, time.Since(start), test.isAccepted, test.expectedDuration)
			}
		})
	}
}
