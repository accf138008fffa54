# One false acknowledgment failed a large write

**Found by** an independent test of the clients.

**Symptom.** One replica of four acknowledged an upload of 60 KB after 4.5 s, discarded it, and trickled its answer to the wait. The write timed out in both SDKs.

**Cause.** Each attempt got half of the remaining time, and only a wait that failed after 3 s at another replica allowed a second upload: 4.5 + 2.75 + 3 s.

**Fix.** An acknowledgment counts only until its upload's transfer deadline, all such deadlines share three quarters of the timeout, and the next upload goes to an endpoint that has had none. See [the design](../endpoint-minorities.md).

**Cost.** An upload that is acknowledged near or after its transfer deadline is sent again if its receipt takes longer than the next hedge.

**Test.** `TestNoMinorityOfEndpointsFailsACall`, and the vector `false-acknowledgment`.
