# The oldest position of a PrunedError was already pruned

**Found by** an independent test of the clients. Under steady writes on a cluster older than its retention, continuing at `Oldest` failed in all 40 trials.

**Cause.** It was the stream's start under the error's root, and each block moves that.

**Fix.** In both SDKs it is `0.0.CLUSTER`, which follows the start, so programs that continue there now work. The former value is `Start`, and the command's message names both.
The empty position came first. An independent test showed that it failed a follower of a dropped collection, because it counts as a reader that has not started.

**Test.** `TestChangeStreamHasATypedErrorBeyondItsRetention` prunes another change before it continues.
