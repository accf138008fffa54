# The cache exceeded its limit with little memory for each document

**Found by** a benchmark: with 20 B of memory a document, a replica was killed for memory twice, and the second kill had no known cause ([state-store.md](state-store.md)).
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

**Tests:** `TestPrefetchStopsAtTheCacheLimit`, `TestCleaningTakesBoundedMemoryWhileCommitsWaitForIt`, `TestReleaseCacheWaitsForReaders` and `TestClosedStoreKeepsNoCache`.

**Cost:** a replica whose cache is at its limit prefetches less. The run at 101 million documents was not repeated.
