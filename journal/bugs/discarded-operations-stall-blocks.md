# The operations of discarded attempts stopped all blocks

**Found by** a profile of other expensive writes, after the [fix for matches and key validations](discarded-checks-stall-blocks.md).

**Symptom.** Each of 48 accounts sent one write of 1,000 updates of an integer in a document with 64 KB of JSON. One replica made no certificate for at least 18.4 s,
and another account's writes timed out.

**Cause.** Each write is `too_expensive`, so it used none of the block's work, and only the count of 64 failed attempts bounded the block: 4 GiB of work.
An operation copies, hashes or validates its document during the attempt. Validation of the unchanged values was 62% of the profile.

**Fix.** An update validates only the values that it changes. That changes no outcome, because a schema change can only relax a field.
Under rules version 3, a block also defers its remaining writes once the operations of all attempts have had 768 MiB of work.
The splits before the first of 65,536 writes have at most 576 MiB, so that write is still attempted.

| One block of 48 such writes, 3 cores of a loaded machine, one run | Before | After |
|---|--:|--:|
| ASCII text | 2.7 s | 0.5 s |
| Two-byte UTF-8 text | 5.4 s | 0.5 s |
| JSON | 20.9 s | 0.2 s |

On the replica, the longest time without a certificate is now 0.3 and 0.4 s, and the other account's slowest write takes 1.6 and 1.1 s (two runs).

Changed entries do not count toward the new limit. A block of 48 writes with 256,000 index entries each takes 1.1 to 1.2 s, and a limit would defer more small writes.

**Tests.** `TestOperationsOfDiscardedGroupsAreLimited`, `TestOneOversizedWriteDefersNoOtherAccount` and `TestCheckChangedValuesParsesOnlyChangedValues`.

**Cost.** A block rejects 7 of these 48 writes, not 44, and the writes after them wait for a later block.
