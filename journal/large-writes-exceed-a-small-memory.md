# Writes of 1,000 documents exceed twice the smallest `memory`

**Found by** an independent test of memory limits. **It is open.**

**Symptom.** An import of 150,000 small posts into 490,000 documents took a replica with `memory` 128 MiB to 269 to 312 MiB, and bbfbd88 to 269 MiB.

**Cause.** A trace of each commit shows these sizes at the peaks, with a cache of 46 MiB:

| Part | MiB |
|---|--:|
| Pages of the latest tree | 30 |
| Pages that the write replaces | 19 |
| Pages evicted since the previous commit, which are freed no sooner than replaced ones | 32 to 43 |
| Both kinds from the previous write, held by a served root, the write's own snapshot or a checkpoint | 46 to 63 |
| Free blocks | 28 to 42 |
| Go heap and the executable | 70 to 110 |

A write is atomic, so the block limit of `memory`/4096 does not bound it, and its pages alone exceed the cache.

**Attempts.** Three alternating runs each, on 3 vCPUs. The limit is 256 MiB.

| Change | Peak resident MiB |
|---|---|
| None | 283, 298, 288 |
| `prepareGroup` prefetches its changes only if `CanFitCommit` | 295, 283, 285 |
| That, and `Reclaim` leaves the free blocks that the next commit needs | 261, 241, 253 |
| Both, and `minWindowLength` 1 | 282, 253, 279 |

None keeps the limit. The third row saves an eighth, but changes every replica whose cache is full, and its write capacity there was not measured, so it stays out.
Smaller batches in `import` would leave the same write to any other client. A fix would have to free pages within a write, while its base snapshot is still served.

**Test.** `TestKnownIssueLargeWritesExceedTwiceASmallMemory` imports into 15 indexes. With 20,000 documents, it peaked at 302 to 413 MiB in 20 runs, at 399 MiB with a setting of 256 MiB, and at 327 MiB with 512 MiB.
