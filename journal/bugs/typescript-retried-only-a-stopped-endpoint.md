# The TypeScript SDK retried only a stopped endpoint

**Found** by an independent test of the clients. After 1 s of truncated responses and the stop of one replica, four reads each sent 17 to 19 requests to that replica, none to another, and timed out.

**Cause.** Every endpoint had the long penalty of an invalid proof, and the call chose the one whose penalty ended first. The short penalty of a network error did not change that order.

**Fix.** Among avoided endpoints, a call takes the one that it has tried least, as the Go SDK does.

**Test.** "a call leaves the stopped endpoint ... while all are avoided for invalid proofs". In the original script, all four reads succeed, with one request to the stopped replica.

**Cost.** While no endpoint is healthy, a lying one gets its turn too, which costs a backoff. If the call then times out, its error is `invalid_proof`.
