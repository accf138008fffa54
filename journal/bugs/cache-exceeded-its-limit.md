# The cache exceeded its limit with little memory for each document

**Found by** a benchmark: with 20 B of memory a document, a replica was killed for memory twice, and the second kill had no known cause ([state-store.md](../state-store.md)).
An independent test of resource limits saw a related growth: restarts within the process took a replica from 177 to 607 MiB.

**Reproduced** at a twentieth of the size: `large-app.json` at scale 0.005 (9.9 million documents), `memory` 290 MiB, of which the cache has 104, 2,500 writes/s and 60 feeds/s,
on 3 vCPUs with the generator. The slabs reached 181 MiB, and the process 324 MiB. A temporary build listed, at each peak, who had loaded pages and which snapshot held them.

## Causes

An evicted page is freed only after later commits, because readers of the latest snapshot may hold it. So whatever loads pages while commits wait makes the pool grow.

| Cause | Evidence | Fix |
|---|---|---|
| Prefetches kept loading above the limit, until evicted pages took half of the cache. They also evicted each other's pages, which execution then read again | One snapshot held up to 66 MiB, where a block needs 24. Disk reads were 40,000 a second, against 19,000 without the prefetches | A prefetch does not start, and its reads fail, while the next commit does not fit |
| The cleaner loads the parents of live records whatever the limit, and commits wait for a cleaner that is behind. Nothing freed what those loads evicted | In a test, 29 MB of pages in a cache of 4 MiB | Above the limit, the cleaner loads a sixteenth of the cache for each commit, and commits do not wait for it once that is used: 6.2 MB |
| The slabs of a closed store waited for two garbage collections, which an idle process starts minutes apart | | `Store.ReleaseCache` waits for the last readers, and returns the slabs |

Which of the first two killed the large replica is not known. The second has no bound, and needs inner pages that do not fit, as they did not there.

The first version of the cleaner's rule applied to every store that expires snapshots. Callers that clean between their own commits then waited forever, so the replica now declares that it keeps committing.

A reader of the cleaner also noticed that it set the limit of writes before it waited for a running checkpoint, whose own writes could then stop commits until its end. It now waits first.

A fourth cause, readers that the read queue kept alive, is in [large-documents-exceeded-memory.md](large-documents-exceeded-memory.md).

## Result

One run each, while other work shared the machine's disk and changed its speed by up to a half. Both runs were overloaded most of the time.

| | Duration | Largest slabs | Peak resident | Largest size on disk | Writes/s |
|---|--:|--:|--:|--:|--:|
| Before | 150 s | 167 MiB | 324 MiB | 3,150 MiB | 1,839 |
| After | 240 s | 134 MiB | 306 MiB | 3,171 MiB | 1,495 |

The rates are not comparable, because the second run has more time with cleaning and a fault check ran beside it. The slabs still exceed the cache's 104 MiB, because a block under overload retains 24 MiB and several are in progress.
So the process stays within a tenth above `memory`, and not within `memory`.

**The cleaner did not fall behind without bound,** before or after. It starts to copy at about 1.45 times the loaded 1,930 MiB, and the size then stays between 2,750 and 3,171 MiB.
The large run's 31 GB were 1.55 times its load, which is inside that range, and is also what the run with 64 B a document had. It had copied nothing yet because wholly dead segments go first, I assume. That is up to 330 B a document, a tenth above the documented size.

**Tests:** `TestPrefetchStopsAtTheCacheLimit`, `TestCleaningTakesBoundedMemoryWhileCommitsWaitForIt`, `TestReleaseCacheWaitsForReaders` and `TestClosedStoreKeepsNoCache`.

**Cost:** a replica whose cache is at its limit prefetches less. The run at 101 million documents was not repeated.
