package replica

import "github.com/proofjoin/proofjoin/internal/protocol/write"

// Admission ranks the work of one client request below consensus and execution. The replica holds it for each step that computes
// or reads the state, and never while it waits for a block or for other requests. It may be held when a call starts or returns.
type Admission interface {
	// Acquire waits until the next step may run, or returns an *api.Refusal. It returns at once if the admission is held.
	Acquire() error
	// Release ends a step. It does nothing unless the admission is held.
	Release()
}

// SetSignatureAdmission makes each batch of signature checks of clients' writes wait for an Admission of its own. It must precede Run.
func (r *Replica) SetSignatureAdmission(newAdmission func() Admission) {
	verifySignatures := r.intake.signatures.verifySignatures
	r.intake.signatures.verifySignatures = func(writes []*write.Signed) []bool {
		admission := newAdmission()
		_ = admission.Acquire() // A batch spans requests, so it runs after a timeout too.
		defer admission.Release()
		return verifySignatures(writes)
	}
}
