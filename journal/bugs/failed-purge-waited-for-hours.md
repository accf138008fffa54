# A failed purge waited for up to 6 hours

**Found by** a comparison with the documents of 39b53940, which promise another attempt each minute. It came with [the fix for a lost leaf](lost-leaf-failed-every-purge.md), so no release has it.

**Symptom.** Purges that failed for a day made 12 attempts, in simulated time. So after a full disk had been freed, or a peer had supplied a damaged leaf, a taken-down document stayed for up to another `purge_interval`.

**Cause.** The pause doubled with each failure, whatever its cause.

**Fix.** The pause is a minute again. A longer one only for damage was rejected, because damage ends too, when a peer returns or a sector becomes readable.

**Cost.** While a lost leaf or its stripe holds a taken-down text, each attempt rewrites the index, and then pauses for a minute.

**Test.** `TestFailedPurgeStartsAgainEachMinute`.
