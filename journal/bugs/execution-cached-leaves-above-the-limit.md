# Replacing large documents exceeded twice the smallest `memory`

**Found by** an independent test of [the fix for large writes](large-writes-exceed-a-small-memory.md).

**Symptom.** An import that replaced 8,000 documents of 60 KB took a replica with `memory` 128 MiB to 280 to 339 MiB in five runs.

**Cause.** A commit caches no leaf while the pool is exhausted, but execution had already cached them all. They then stayed until their snapshots expired.

**Fix.** That rule now covers every reader but one with `cacheAlways`. Execution could already get uncached pages, whenever too many evicted ones waited.
The same import peaked at 234, 246, 231 and 232 MiB, on 3 vCPUs. The limit is 256 MiB.

**Cost.** While the pool is exhausted, the commit reads such a leaf a second time. [The write capacity](large-writes-exceed-a-small-memory.md) stayed within its range.
The old documents of one write are still on the Go heap together.

**Test.** `TestReadsBeforeACommitCacheNoLeafInAnExhaustedPool` has 22 MB of pages in a cache of 4 MiB without the fix.

**Later.** A test of the fix replaced documents of 128 KB with four concurrent imports, and measured 293 to 316 MiB. That needed [another fix](one-round-of-reads-exceeded-memory.md).
