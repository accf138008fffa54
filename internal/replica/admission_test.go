package replica

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

func TestSignaturesAreCheckedUnderAdmission(t *testing.T) {
	admission := &countingAdmission{maxStepCount: 1}
	var wasHeld bool
	r := &Replica{intake: &intake{signatures: newSignatureQueue(func(writes []*write.Signed) []bool {
		wasHeld = admission.isHeld
		return make([]bool, len(writes))
	})}}
	r.SetSignatureAdmission(func() Admission { return admission })
	if r.intake.signatures.runRound(newSignatureRequests(1, 1, 1, 1)); !wasHeld || admission.isHeld {
		t.Errorf("the admission is held during the check: %v, and after it: %v, expected only during it", wasHeld, admission.isHeld)
	}
}
