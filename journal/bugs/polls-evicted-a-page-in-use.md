# Polls evicted a stored page that the app kept reading

**Found by** an independent test of 39b53940.

**Symptom.** After 255 polls with new cursors, `Cached` no longer had the first page, although the app had read it before each poll.

**Cause.** Only a save renewed a page's position in the order of eviction.

**Fix.** A read through `Cached` renews it too, if the page is in the older half.

**Cost.** Such a read saves the index once.

**Test.** `TestPageThatCachedReadsIsNotEvicted`.
