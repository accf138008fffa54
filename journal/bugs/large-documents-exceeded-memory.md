# Large documents took a small replica to three times its memory

**Found by** an independent test of the core: four voters with `memory` at 128 MiB, eight imports of 8,000 documents of 30 KB, and one voter paused for 6 s. The peaks were 299 and 412 MiB, against the promised 256.

The independent test suspected the fixed limits of the peer queues. Heap profiles at the peaks showed that those were one cause of three. Each row adds to the ones above it, and has the highest peak of each run, on 7 vCPUs.

| Cause | Fix | Peaks, MiB |
|---|---|---|
| The relay's cache of blocks and each peer's bulk queue had 64 MiB, and each handler's queue 128 MiB | They have a twelfth and a sixth of `memory`, up to those sizes | 271, 258, 328 |
| A replica that catches up kept its last served root for 4 s of block time, with all that those blocks replaced: 114 MiB of slabs in a cache of 46. Execution waits only for the certificates of new blocks, so nothing stopped it | While the cache is full and the quorum is ahead, roots expire by their age on the clock | 255, 239 |
| The queue of asynchronous reads kept a pointer into the reader of each finished batch. So every reader that the `sync.Pool` had dropped stayed alive with its buffers, until its slot was used again: 50 to 90 MB | The slot is cleared | 179, 183, 183 |

The last does not depend on large documents: any state on disk had those readers in its heap, beside the cache.

**Wrong guess.** I took the buffers for garbage, and let each reader keep 2 MiB. The peaks rose to 270 and 275 MiB, which showed that there were about a hundred readers.

**A state sync** held two chunks for each processor, whatever `memory` was, which is up to 64 chunks of 8 MiB. It now holds what the cache of the closed store would, and at least two for each source.
A source still serves as many chunks at once as its receivers ask for. The inbox of consensus and its queue for the disk also keep their fixed limits, of 128 and 64 MiB; no profile showed them.

**Tests:** `TestBufferBytesBoundsTheCacheAndTheQueues`, `TestCatchingUpWithAFullCacheExpiresOldRoots`, `TestFinishedReadDoesNotRetainItsReader` and `TestChunksInProgressFitTheMemory`.

**Cost:** below 768 MiB, a slow peer's packets are dropped sooner, and it fetches those blocks from a log. A small replica with many processors syncs more slowly. Neither was measured.
