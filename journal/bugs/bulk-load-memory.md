# The memory of a bulk load grew with the number of collections

**Found by** an independent test of the operator's tools. With 400,000 documents in 40 collections on 3 cores, `cluster init` took up to 1,816 MiB and `check` 1,652 MiB, where the docs allow 825.

**Cause.** Each open writer of a sorter holds a buffer of 16 MiB. A shard had one for each collection, and the passes of all trees ran at once.

**Fix.** One writer now serves several sorters from one buffer, for a shard and for the referrers of a collection. At most one pass runs for each core. A pass takes its slot after
it has waited for its joins, so no slot waits for another. Dividing one budget among the writers would have made every run short, and recycled buffers keep their capacity anyway.

The same input now takes 333 and 129 MiB (one run). `cluster init --workload workloads/social.json --scale 0.2` took 3.1, 2.7 and 2.6 s, against 2.6, 3.0 and 2.1 s for bbfbd88, alternating on 4 shared cores.

**Tests.** `TestSortMemoryDoesNotGrowWithTheNumberOfCollections` covers the shards, and `TestWriterKeepsTheRecordsOfItsSortersApart` the writer. No test asserts the limit on passes.
