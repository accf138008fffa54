# The claims of small updates stalled blocks

**Found by** an independent test of [the fix for unchanged unique values](unchanged-unique-values-stalled-blocks.md).

**Symptom.** Each of 48 accounts updated an integer 1,000 times in a document with 256 tags. With a unique index over both fields, or during the build of one over the tags,
no root was certified for 4.7 to 8.1 s, and another account's writes timed out.

**Cause.** Each update claims 256 keys. A repeated claim had about 110 bytes of work, and a new one 370. By the profile, a new one takes 1.7 µs with its prefetch, in which other operations do over 2 KiB of work.
So the 768 MiB that a block's attempts may have took ten times as long. No single function dominates.

**Fix.** Under rules version 3, a repeated claim has the work of a new one. A write that claims each value once has the same work as before.
Toward the limit of the attempts alone, a claim counts 2 KiB more. That starts once the block has deferred an account, because the splits before the first expensive write would otherwise use up the limit in every block.

| Longest time without a certificate, 4 cores of a loaded machine | Two alternating values | 1,000 distinct values |
|---|--:|--:|
| Before | 5.6 s | not run |
| The same work for each claim | 2.2 s | 3.5 and 3.7 s |
| **Also 2 KiB for the attempts**, four runs | 0.9 to 1.4 s | 1.4 to 2.2 s |

During the build, one run had 1.1 s. Adding the 2 KiB to the work itself would have rejected an import batch with 30 unique values in each document (calculated).

**Test.** `TestBlockLimitsTheClaimsOfUpdatesUnderACompoundIndex`.

**Cost.** A write that repeats about 180,000 claims, like those of the script, is now `too_expensive`. A block rejects at most three such writes.

**Open.** After cheap traffic the window admits several such blocks at once. With distinct values, a committed block waited up to 2.2 and 3.3 s for its certificate in two runs.
That is [a steep loss of capacity](../window-limits.md).
