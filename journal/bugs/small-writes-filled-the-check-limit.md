# Small writes filled the limit of a block's matches

**Found by** an independent test of [the fix for starved large writes](check-limit-starved-large-writes.md), as a lead.

**Symptom.** 900 accounts wrote 3,500 texts of 990 bytes a second to one replica, under the rule `.{1,999}`. Their median was 1.3 and 2.9 s, and an import of 1,000 posts did not finish in 15 s (two runs).

**Cause.** A block of up to 1,024 writes could have 128 MiB of work, but only 64 MiB of matches. So it deferred writes at half of the capacity that it had in bbfbd88.

**Fix.** A match counts half toward that limit, as a key validation does, which [faster matches](pattern-matches-delayed-certificates.md) allow. Applied matches therefore reach the work limit first.
In two runs, the median was 0.2 s, and the import took 6.9 and 7.8 s.

At 5,000 writes a second, the import did not finish in 15 s even without any limit on matches. The small writes then use all the work of each block, and a backlog gets only the capacity that others leave.

**Test.** `TestMatchesWithinTheWorkLimitOfABlockDeferNoWrite`. `TestDiscardedMatchesCountTowardTheLimitOfABlock` needs one more discarded write to reach the limit.

**Cost.** The attempts of a block may have twice the matches.
