# One step of the leaf merger stopped all commits

**Found by** an independent test. It is a regression of the fix for shrunken leaves, which starts a sweep whenever the leaves are small.

**Symptom.** With 400 chains of 250 ids with nested prefixes, such as `007a`, `007ba` and `007bba`, there was no new height for 21 to 31 s, again after each start. 39b53940 paused for 0.2 s.

**Cause.** For each stub, the merger listed all stubs below each of its ancestors, from the root down, which is cubic in a chain's length. The step held its pin meanwhile, so no memory was freed, and the commits waited for the cache.

**Fix.** The search grows from the stub upwards, and stops at the leaf limit. A step was already bounded by its number of stubs. The longest time without a height is now 0.3 s after a start, and 0.2 s on a running replica, in one run each.

**Cost.** None.

**Test.** `TestSearchForMergesListsNoStubsOfAChainThatCannotBeMerged`.
