package consensus

import (
	"testing"
	"time"
)

func TestLeaderProposesABacklogAsSoonAsEachBlockHasRoom(t *testing.T) {
	const firstLimitBytes = 65 << 10
	s, backlogBytes, blockSizes := electLeader(t, 4), 320<<10, []int{}
	s.core.config.BuildPayload = func(targetBytes int) []byte {
		size := min(targetBytes, backlogBytes)
		backlogBytes, blockSizes = backlogBytes-size, append(blockSizes, size)
		return make([]byte, size)
	}
	s.commitBlocks(1)
	start := s.now.Monotonic
	for backlogBytes > 0 {
		s.commitBlocks(1)
	}
	if elapsed := s.now.Monotonic - start; blockSizes[0] > firstLimitBytes || elapsed != time.Duration(len(blockSizes)-1)*TickInterval {
		t.Errorf("blocks of %v bytes took %v, expected at most %d bytes first and then one block in each tick", blockSizes, elapsed, firstLimitBytes)
	}
	if s.commitBlocks(1); s.now.Monotonic-start < time.Duration(len(blockSizes))*TickInterval+s.core.getBlockInterval() {
		t.Error("an empty block followed the backlog at once, expected the idle interval")
	}
}

func TestLeaderWithoutRoomProposesEmptyBlocksAtMostAtTheDefaultInterval(t *testing.T) {
	for _, interval := range []time.Duration{TickInterval, 0} {
		s, pacer := electLeader(t, 4), &testPacer{}
		pacer.isFull.Store(true)
		s.core.config.BlockInterval, s.core.config.Pacer = interval, pacer
		s.core.config.BuildPayload = func(int) []byte { return nil }
		start, expected := s.now.Monotonic, 10*s.core.getDefaultBlockInterval()
		if s.commitBlocks(10); s.now.Monotonic-start < expected*8/10 || s.now.Monotonic-start > expected*12/10 {
			t.Errorf("with BlockInterval %v, 10 blocks took %v, expected about %v", interval, s.now.Monotonic-start, expected)
		}
	}
}
