package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

// The block exceeds its work limit, so its first groups are discarded, and its last writes are deferred to later blocks.
func TestPositionFollowsTheAppliedWritesOfASplitBlock(t *testing.T) {
	const batchCount, oversizedIndex = 24, 20
	f := newFixture(t, newDefaultFixture(t).machine.GetSchema(), state.Options{MaxBlockWork: 2 << 10})
	f.expectStatus(write.Applied, "admin", newSetPosition("p", "", "0"))
	var pending []*write.Signed
	for index := range batchCount {
		postCount := 10
		if index == oversizedIndex {
			postCount = write.MaxOperationCount - 1
		}
		operations := []write.Operation{newSetPosition("p", fmt.Sprint(index), fmt.Sprint(index+1))}
		for number := range postCount {
			post := newPost(fmt.Sprint(index, "-", number), "ann")
			post["text"] = strings.Repeat("x", 500)
			operations = append(operations, f.newImport("posts", post))
		}
		pending = append(pending, f.signWrite("admin", operations...))
	}
	appliedCount, blockCount, statusCounts := 0, 0, map[write.Status]int{}
	for ; len(pending) > 0 && blockCount < batchCount; blockCount++ {
		var deferred []*write.Signed
		for index, outcome := range f.executeBlock(pending...).Outcomes {
			if statusCounts[outcome.Result.Status]++; outcome.Result.Status == write.Pending {
				deferred = append(deferred, pending[index])
			}
		}
		pending, appliedCount = deferred, statusCounts[write.Applied]
		f.expectPositions("admin", map[string]string{"p": fmt.Sprint(appliedCount)})
		if postCount := int(f.countLeaves("posts")); postCount != 10*appliedCount {
			t.Fatalf("%d posts are stored at position %d, expected 10 for each", postCount, appliedCount)
		}
	}
	if appliedCount != oversizedIndex || statusCounts[write.Pending] == 0 || statusCounts[write.TooExpensive] != 1 || statusCounts[write.ConditionFailed] != batchCount-oversizedIndex-1 {
		t.Errorf("%d blocks had the statuses %v, expected deferrals, %d applied writes, one too_expensive and then condition_failed", blockCount, statusCounts, oversizedIndex)
	}
	f.checkRoot()
}
