# Four large queries held a replica's commits

**Found by** an independent test. On a state larger than its 320 MiB, one client repeated a legal query of 46,000 rows, four at a time. A quarter to a third of the other clients' writes failed.

**Cause.** A proof pins its snapshot, and nothing that is replaced or evicted meanwhile can be freed. These proofs read the disk for about a second, so the cache filled, and the commit waited
for them. The leader took that wait for the cost of the writes. Their reads also had the priority of feeds at the disk.

**Fix.** Before each batch of disk reads, a proof checks whether its snapshot has expired while the next commit lacks memory. If so it ends, and is refused as `overloaded`. Large reads also
lost their priority at the disk.

The commit keeps its wait as the last resort, now for one batch of reads or for the rest of a proof that needs no disk. The memory is outside the Go heap and cannot be freed under a running reader, and
a commit that ignored pins would grow without a bound behind a read of a bad sector. A fixed timeout for proofs would also refuse those that harm nobody.

One replica on 4 vCPUs of a busy guest, `hot-post.json` at scale 0.7, with the queries for 20 s. Each figure is one run:

| | Failed of 153,517 writes, at 5,500/s | Write p99, ms | Large answers | Write p99 at 3,500/s, ms | Large answers |
|---|--:|--:|--:|--:|--:|
| No queries | 0 | 283 | | | |
| 39b53940 | 20,035 | 3,162 | 81 | 1,024 | 85 |
| The proof ends | 0 | 461 | 10 | 215 | 221 |
| **And no priority at the disk** | 0 | 252 | 9 | 244 | 146 |

**Cost.** Near the write capacity with so little memory, nine in ten of those queries are refused.

**Test.** `TestProofEndsOnlyWhenItsExpiredSnapshotBlocksCommits`.
