# TypeScript: refusals of other replicas failed a read of an intact lease

**Found by** an independent test of the TypeScript SDK. With the lease's replica paused for 6 s, a read failed with `not_retained` after 2.8 s.

**Cause.** `Call.isRefused` counted the refusals of hedges to replicas that never held the lease. A comparison with the Go code showed a second cause: a call that
timed out reported the class of any refusal, even of a single replica.

**Fix.** No refusal is final until the lease's replica has refused. A refusal that is not final counts as `unavailable`, as in Go.

**Tests.** "no refusal of a leased height is final until the lease's replica has refused" and "a refusal that too few endpoints confirm is not the error of a call"
in client.test.ts.

**Cost.** If the lease's replica is gone for good, a read takes the whole timeout and fails with `unavailable`.
