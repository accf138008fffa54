# `member promote` and `member remove` chose a quorum that a stopped minority defeats

**Found by** an independent test of restarts and rollbacks.

**Symptom.** `member remove` on the default 4 voters selected a quorum of 3 of 3, and `member promote` 4 of 5. With a minority stopped, all reads and writes then failed, and so did calls during a slow rolling restart.

**Cause.** An odd count has no quorum with both documented tolerances. A majority lets one dishonest voter certify two states at one height, and one more than that does not survive every minority.
`cluster init` therefore makes the operator choose, but these commands took the second without saying what it costs.

**Fix.** They now use the rule of `cluster init`: a majority for an even count, and an error without `--quorum` for an odd one above 1. The error states what each choice gives up. It used to recommend 3 of 3 with no word of that.

A majority as the default was rejected, although it [no longer risks a write](old-disk-with-odd-voters.md). It would have lowered the protection against a dishonest voter for every script that runs these commands.

**Test.** `TestOddVoterCountNeedsAnExplicitQuorum` in tests/operations. Other tests and the fault check now pass the quorum that was the default.
The independent scripts that reach an odd count without `--quorum` now stop in their set-up. They passed before this change, and pass with the flag added.

**Cost.** A script that changes the voters to an odd count must add `--quorum`. The earlier default was (voters + 3) / 2.
