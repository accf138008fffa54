package replica

// Admission ranks the work of one client request below consensus and execution. The replica holds it for each step that computes
// or reads the state, and never while it waits for a block or for other requests. It may be held when a call starts or returns.
type Admission interface {
	// Acquire waits until the next step may run, or returns an *api.Refusal. It returns at once if the admission is held.
	Acquire() error
	// Release ends a step. It does nothing unless the admission is held.
	Release()
}
