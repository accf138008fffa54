# After a restore that discarded future blocks, a session forgot its unresolved writes

**Found by** reading the TypeScript SDK. Go had the same mistake.

**Symptom.** A client had seen roots that a wrong clock dated an hour ahead, and stayed open across the restore. Its estimator kept that timestamp as the newest.

**Cause.** A session drops, and no longer supersedes, each unresolved write that expired before the newest certified timestamp. That never decreased within an epoch, so every new write counted as expired.

**Fix.** A nonce exchange sets it to the timestamp of its block, which is newer than all that the client knew when it asked. A value that is too low only keeps a record longer.

**Test.** `TestExchangeRefutesTheTimestampsOfBlocksThatARestoreDiscarded`, and the same case in `freshness.test.ts`. Both are of the estimator alone.
