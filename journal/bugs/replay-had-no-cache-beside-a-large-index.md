# The replay of an archive had no cache beside a large index

**Found by** a review of the tools' memory.

**Cause.** A store without `CacheBytes` had 1 GiB for its resident index and its leaves together. From about 80 million documents on, the index takes all of that, so no read is cached and every commit runs in slices (from the code; that size was not run).

**Fix.** The default is in addition to the index. The manual's allowance for a replay now includes the index.

**Cost.** Up to 1 GiB more memory for a replay of a large state.

**Test.** `TestDefaultCacheExcludesTheResidentIndex`.
