# Stale pointers retained the chunks of the execution's arena

**Found by** `faultcheck` with `memory` at 128 MiB. During a schema change each replica had about 250 MiB resident, near the check's limit of twice its setting. A heap profile showed
99 MB of the arena's chunks for documents and referrers, and only 50 MiB in the store. The code is that of 57db603, and does not depend on the store's engine.

**Cause.** `slab.reset` drops a chunk that a block has not used, and the next larger block allocates another. The workspace's lists were only truncated, so the pointers of a longer block
stayed after their length, and each kept a dropped chunk of up to 896 KiB alive.

**Fix.** `clearList` clears the whole capacity of each list that blocks reuse.

**Test.** `TestWorkspaceRetainsNoFreedChunk` alternates shrinking blocks with empty ones. The machine held 56.8 MB after 40 of them, and now holds 0.13 MB.
