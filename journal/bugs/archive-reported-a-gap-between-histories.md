# `archive verify` reported missing blocks between two histories

**Found by** an independent test of the fixes of the archive.

**Symptom.** After the documented deletion of a damaged index, that of the first snapshot after a restore, the archive named "the blocks of the heights 5 to 1799592246171" as missing. Those heights never existed.

**Cause.** Any block object before the next snapshot counted as a continuation of the previous one.

**Fix.** An object from the next history's first height on ends a span without a gap.

**Test.** `TestBlocksOfAnotherHistoryAreNoGap`.
