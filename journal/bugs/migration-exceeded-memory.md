# The migration of a state with many trees exceeded `memory`

**Found by** an independent test of the upgrade. With 60 collections of 6 indexes, a replica with `memory` at 128 MiB took 568 MiB.

**Cause.** All trees were migrated at once, and each kept its write buffer of 1 MiB for the life of the store. `cluster init` kept those buffers too.

**Fix.** A tree frees its buffer when it ends, in both. The migration runs at most one tree for each core and for each 8 MiB of the cache, which is still empty. The same state now takes 162 MiB (one run, 32 cores).

**Test.** `TestLoadedTreesKeepNoWriteBuffers`. No test asserts the limit on concurrent trees.
