# TypeScript: no check of a root's age at the end of a read

**Found by** an independent test of the TypeScript SDK, from a comparison with the Go code. A mock clock that advances after an attempt is accepted showed
it: the answer was delivered with a root that was 60 s old.

**Cause.** Several `await`s lie between an attempt's check and the end of the call, and the verifications of concurrent calls can run in them.

**Fix.** `QueryReader.read` checks the age again when its call has ended, and reads again if it is over the bound. `rootAgeMs` is the age of that check.

**Test.** "an answer whose root passes the bound after its attempt was accepted is not delivered" in client.test.ts.
