# A migration and a bulk load kept the builder of every tree

**Found by** an independent test of [the earlier fix](migration-exceeded-memory.md), with 128 collections of 14 indexes and 12 documents of 60 KB each.

**Cause.** A finished tree freed its write buffer, but kept its builder: the arena, the pending items and the page buffers. The earlier test had one small entry in each tree.

**Fix.** A tree copies its root into its top page when it ends, and drops the builder. A state sync and a restore build the leaves in a builder of each chunk, which they already drop.

| Peak memory, one run each on 3 cores | Before | After | Limit |
|---|--:|--:|--:|
| Migration with `memory` at 128 MiB | 697 MiB | 102 MiB | 256 MiB |
| `cluster init --import` | 1,130 MiB | 144 MiB | 812 MiB |

**Test.** `TestLoadedTreesKeepNoBuilderMemory`.

**Cost.** None known; speed was not measured.
