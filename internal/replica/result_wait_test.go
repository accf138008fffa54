package replica

import (
	"encoding/binary"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

func TestShedWritesAreBoundedAndReportedOnce(t *testing.T) {
	var shed shedWrites
	keys := make([]write.ResultKey, 3*shedGenerationLength)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][:], uint64(index))
		(&writeSubmission{shed: &shed, forwarded: []*pendingWrite{{key: &keys[index]}}}).markRefused([]int{0})
	}
	if shed.remove(keys[:shedGenerationLength]) {
		t.Error("the oldest of three generations is present")
	}
	if recent := keys[shedGenerationLength:][:1]; !shed.remove(recent) || shed.remove(recent) {
		t.Error("a key of the previous generation was not reported exactly once")
	}
}
