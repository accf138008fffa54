# The oldest position of a PrunedError was already pruned

**Found by** an independent test of the clients. Under steady writes on a cluster older than its retention, continuing at `Oldest` failed in all 40 trials.

**Cause.** It was the stream's start under the error's root, and each block moves that.

**Fix.** In both SDKs it is the empty position, which follows the start, so programs that continue there now work. The former value is `Start`. The command has no `Oldest`, so its message says to read without a position; the tester's script, which copies the position from that message, still fails for it.

**Test.** `TestChangeStreamHasATypedErrorBeyondItsRetention` prunes another change before it continues.
