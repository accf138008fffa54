package replica

import (
	"encoding/binary"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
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

func TestResultWaitHoldsItsAdmissionOnlyForLookups(t *testing.T) {
	root := newAccountsRoot(t, manifest.GenerateKey("ann"))
	current, admission := &windowState{roots: []*Root{root}}, &countingAdmission{maxStepCount: 1}
	key := signWrite(t, manifest.GenerateKey("ann")).GetResultKey()
	wait := &resultWait{pending: []write.ResultKey{key}, shed: &shedWrites{}, admission: admission}
	if isFinished, err := wait.isFinished(current); isFinished || err != nil || admission.stepCount != 1 || admission.isHeld {
		t.Fatalf("isFinished is %t with error %v and admission %+v, expected a wait after one released step", isFinished, err, admission)
	}
	_, err := wait.isFinished(current)
	requireRefusalCode(t, err, api.Overloaded)
}
