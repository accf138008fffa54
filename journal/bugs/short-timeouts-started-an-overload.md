# One client's short timeouts started an overload on an idle leader

**Found by** an independent test of [the fix for short timeouts](short-timeouts-failed-in-an-overload.md), which caused it.

**Symptom.** One client sent 1% of the capacity with a timeout of 30 ms. The leader then refused 1,500 to 4,000 writes of the others' bursts, which it otherwise absorbs.

**Cause.** A dropped write counts as if it were still queued. That fix also counted those for which their block had room, and only a block without a drop reset the count.

**Fix.** A block that takes all writes without a backlog reduces the count by the room that they have left.

**Cost.** None in the model.

**Test.** `TestExpiredWritesBelowTheCapacityStartNoOverload`.
