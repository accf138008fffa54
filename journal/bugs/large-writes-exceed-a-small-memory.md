# Writes of 1,000 documents exceeded twice the smallest `memory`

**Found by** an independent test of memory limits.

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

**Failed attempts.** Three alternating runs each, on 3 vCPUs. The limit is 256 MiB.

| Change | Peak resident MiB |
|---|---|
| None | 283, 298, 288 |
| `prepareGroup` prefetches its changes only if `CanFitCommit` | 295, 283, 285 |
| That, and `Reclaim` leaves the free blocks that the next commit needs | 261, 241, 253 |
| Both, and `minWindowLength` 1 | 282, 253, 279 |

None keeps the limit. The third row saves an eighth, but changes every replica whose cache is full, and its write capacity there was not measured, so it stays out.
Smaller batches in `import` would leave the same write to any other client.

**Fix.** Those attempts tried to free pages sooner, but a page that a snapshot can reach must stay. So the pages now do not enter the tree. While the pages alone exceed the cache's limit:

- A commit reads each missing leaf into the Go heap, and appends the next version to a segment at once. The new parent links to that record.
- A prefetch of a commit's leaves stops.

Both read the leaves of a limited number of keys at once: 128, or those of a 128th of the cache. Three details keep that safe:

| Risk | Rule | Test that fails without it |
|---|---|---|
| The cleaner takes a record of a running commit for dead | It waits for that commit, as for a checkpoint or an eviction | `TestCleanerKeepsTheRecordsOfARunningCommit` |
| A reader caches the old leaf meanwhile, which would never be freed | The commit retires it once the parent is sealed | `TestConcurrentUse` |
| The disk is full | The new leaf stays in the cache, and the commit succeeds | `TestCommitLargerThanTheCacheSucceedsOnAFullDisk` covers it |

| Peak resident MiB with `memory` 128 MiB, on 2 vCPUs | Before | After |
|---|--:|--:|
| The independent test's import | 269 to 312 | 190 |
| An import into 15 indexes | 302 to 413 | 180 to 190 in four runs |

Another independent test found the same excess in a non-voter with 256 MiB under a leader with 32 GiB, whose blocks it must execute. Its peak fell from 601 and 639 MiB to 368.

An import of 120,000 lines into 15 indexes also ran through 10 kills at random times, with peaks of 165 to 194 MiB. Its export equalled the input, `check` passed, and a non-voter with 4 GiB had the same roots.
A fault check of four voters with 128 MiB passed ten kills, old disks, full disks and corrupt logs.

**Cost.** A leaf that is changed above the limit is written whole, and read again by the next commit that needs it. An overload with small writes was not slower: 1,680 writes/s against 1,522, one run each ([setup](disk-exceeds-300-bytes.md)).
Inner pages still enter the cache. The leaves that execution reads needed [another fix](execution-cached-leaves-above-the-limit.md).

**Tests.** `TestLargeWritesStayWithinTwiceASmallMemory`, the former expected failure with its input and limit. `TestCommitLargerThanTheCacheTakesBoundedMemory` has 47 MB of pages in a cache of 4 MiB without the fix.

**Write capacity.** One replica with 256 MiB and 3.7 million documents of `large-app.json`, on an idle guest of 32 vCPUs, under an overload of 20,000 writes/s:
2,456 to 2,844 writes/s at 77bc36d and 2,472 to 2,968 at a4b23eb, in three alternating runs of 25 s.
