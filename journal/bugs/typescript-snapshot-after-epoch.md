# TypeScript: a snapshot of retired voters was retried until its timeout

**Found by** an independent test of the Go SDK, which named this twin. After a change of voters, `getSnapshot` of an earlier height failed with `stale_root`
after 10 s, and no retry could succeed.

**Cause.** A client must not trust retired voters, so it refused their certificate, but as that of a replica that lags.

**Fix.** In a snapshot's read, a certificate of an earlier epoch counts as a `not_retained` refusal. Its epoch is an unverified claim, so it takes as many
replicas as any other refusal. A snapshot that verified its header before the change keeps working.

**Test.** "a client follows a membership change, and a saved session carries the new voters" in cluster.test.ts.
