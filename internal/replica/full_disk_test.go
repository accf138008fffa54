package replica

import "testing"

func TestReplayThatMadeNoCheckpointIsRepeatedOnlyAfterSpaceIsFreed(t *testing.T) {
	var reclaimer spaceReclaimer
	reclaimer.workingBytes.Store(10)
	reclaimer.failedRoomBytes.Store(50)
	for index, step := range []struct {
		roomBytes int64
		expected  bool
	}{
		{50, false}, {50, false}, {59, false}, {60, true},
		// Another program fills the disk, and then frees it.
		{0, false}, {9, false}, {50, true},
	} {
		if isEnough := reclaimer.updateReplayRoom(step.roomBytes); isEnough != step.expected {
			t.Errorf("step %d: updateReplayRoom(%d) returned %v, expected %v", index, step.roomBytes, isEnough, step.expected)
		}
	}
}
