# Discarded pattern matches and key validations stopped all blocks

**Found by** an independent test of the state machine's limits.

**Symptom.** With the rule `\s*.{1,500}\s*`, one write from each of 16 accounts stopped certificates for over 19 s. One write of 1,000 `SetRecoveryKey` from each of
48 accounts with 16 keys stopped them for 4.1 and 4.8 s.

**Cause.** Only submitted groups count toward a block's work, and up to 64 attempts are discarded. Entry bytes cost little before the commit, but a match or a
curve point validation costs all its time in the attempt.

**Fix.** `checkCache` keeps the results for the block, which changes no outcome. Under rules version 3, all attempts also share one limit, and a write that
exceeds it is deferred. The limit is that of the unsplit attempt, so a block that executed whole still does, and the first write always gets a result.

| One run of each script, 3 cores of a loaded machine | Longest time without a certificate | Another account's slowest write |
|---|---|---|
| Patterns | 1.2 s | 4.2 s; it timed out before |
| Patterns, 48 accounts | 1.6 s | 7.8 s |
| Patterns, 2 voters on those cores | 1.5 s | 8.6 s |
| Patterns, 30 writes of one account | 1.3 s | 2.5 s |
| Keys | 0.7 s | 0.7 s |

**Tests.** `TestDiscardedMatchesCountTowardTheLimitOfABlock`, `TestDiscardedKeyValidationsCountTowardTheLimitOfABlock` and `TestSplitDoesNotRepeatMatches`.

**Cost.** A map entry and a copy of the value for each check, not measured. A block of up to 1,024 writes has 64 MiB of matches, not 128 MiB.

**Later.** The limit is for each block, and the leader's window counts bytes, so it admits several such blocks after cheap traffic. A test of the fix measured
4.4 and 6.4 s from a commit to its certificate with 16 accounts, on 3 cores of a loaded machine, and 10 of 44 other writes timed out in one run. That needed
[another fix](pattern-matches-delayed-certificates.md).
