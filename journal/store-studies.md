# Studies for the node store

These led to [node-store.md](node-store.md). All figures are of 57db603, to which the patches in [prototypes/](prototypes) apply with `git apply`. Most are one to three runs on a busy guest.
`fragments.patch` applies after `node-commit.patch`, and `layout-model-sizes.patch` after `layout-model.patch`.

## The baseline

One replica on 8 cores of an idle AMD EPYC guest, 40 million documents, three alternating runs of 70 s after 60 s:

    SCALE=0.02 MEMORY=2400MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 benchmarks/disk.sh DIRECTORY \
        --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 60s --duration 70s

| | bbfbd88 | 57db603 |
|---|--:|--:|
| Writes/s, of 20,000 | 13,218 to 15,288 | **11,652 to 12,930** |
| Cores | 6.1 to 6.3 | 6.1 to 6.3 |
| Feeds per server CPU second | 403 to 413 | 399 to 416 |
| Disk reads a write, feeds included | 4.0 to 4.7 | 4.3 to 4.9 |
| KB written a write | 11 to 17 | 16 to 19 |
| Read p99, ms | 75 to 557 | 103 to 307 |

The fixes since bbfbd88 cost 12% of the capacity on disk, which nobody had measured. The cause is not traced. At these
bytes, 20,000 writes/s overwrite a 7.68 TB drive about four times a day; such drives endure one.

With 13 B a document (`MEMORY=752MiB`, 30 s after 30 s), 57db603 took **2,315 to 2,980 writes/s**, at 22 to 26 reads each. In memory, at 18,000 feeds/s and 20,000 writes/s
on one of four replicas at scale 0.005, it served **3,651 to 3,998 feeds per server CPU second**, as bbfbd88 does. Both are three alternating runs.

**Other apps are far worse.** Eight other workloads ran once each on an Intel guest with a slower disk, at scale 0.01 with 64 B and the same offered rates. One held them. The others
took 940 to 13,900 writes/s, at up to 63 reads and 121 KB each: likes of old posts, deletions across the history, profile edits, quotes, and pages of liked posts. In six, read p99 was 3.5 to 10 s, and
one served 517 of 2,500 feeds/s while it took 13,900 writes/s. So a write overload takes the disk from the main job.

Other stores, for one uniform key update among 10 million on disk, in batches of 4,000. A write of ours is 7.4 skewed
updates, so this is not like for like.

| | CPU µs | Reads | KB written |
|---|--:|--:|--:|
| NOMT 1.0.5 | 102 to 111 | 3.4 | 11.9 |
| go-ethereum 1.17.10, path database | 170 to 213 | 3.1 to 3.5 | 7.4 to 8.3 |
| 57db603, divided by 7.4 | 45 | 0.8 | 1.5 to 2.1 |
| Commonware, which has no range proofs | 12 to 13 | about 1 | 0.26 |

## CPU of a write ([node-commit.patch](prototypes/node-commit.patch))

Measured in memory, at scale 0.002, on 5 busy Intel vCPUs, in µs a write. Roots and proofs are identical.

| In a real cluster at 10,000 writes/s, without checkpoints | 57db603 | Prototype |
|---|--:|--:|
| Non-voter | 47 to 48 | 26 to 28 |
| Voter | 64 to 67 | **33 to 37** |
| Leader with all clients | 86 to 88 | 53 to 58 |

A write in a block of 4,000 makes 7.5 changes, 58 node hashes and 112 SHA-256 compressions. The commit's floor is 5.5:
3.0 for hashing and 2.5 for 200 prefetched cache lines. Each doubling of the data adds 6 hashes, so at 2 billion documents
expect 23 where the pages take 70 (extrapolated).

| Commit, cumulative | µs | Own gain |
|---|--:|--:|
| Pages, which copy 24.8 KB a write | 37.6 | |
| Copy-on-write nodes of 64 bytes | 29.7 | 7.9 |
| 64 descents in lockstep, with prefetch | 20.2 | 9.5 |
| Two interleaved SHA-NI streams | 15.8 | 4.4 |
| 16 AVX-512 lanes in their place | 13.3 | 2.5 |

- **Costs:** 22% more memory, and feed proofs take 8 to 26% longer. Updating in place would gain at most 2, and values by reference 1.
- **Signatures**, in batches of 1,024 distinct keys: 17 to 27 with curve25519-voi, and 4.5 to 7.5 with AVX-512 IFMA in Go
  assembly (`internal/batchverify`); 28 to 32 and 9 to 11 in batches of 64. It agrees with voi on 3,000 bit flips and the 196
  small-order cases, and has had no cryptographic review. Hints for the square roots are not worth a format change.
- **Execution** takes 6.2 to 7.5 of wall time. Parallel validation, and an overlay whose indexes are built in advance, cut that to 4.6 to 5.2, of which
  3.9 is serial. With the new commit, both ran at 115,000 to 158,000 writes/s on 5 cores, against 61,000 to 84,000. The patch's prevalidation omits write rules and unique indexes.
- **`$results`** costs 2.7 to 5.3 with pruning and realistic expiries, which the execution benchmark hides.
- **A feed** costs the server 150: encoding 45, lookups 40, sending 27, the scan 25. It costs the Go SDK 490: SHA-256 117, the proof cache 67,
  other decoding 58, the query 55, HTTP 50.
- Not built: the disk layer, summed trees, `Select`, proof limits and CPU feature detection. Nothing ran on AMD.

## Disk layouts ([layout-model.patch](prototypes/layout-model.patch), [layout-model/](prototypes/layout-model/))

A *model* replays a real trace of 3 million writes at scale 0.01, which emulates scale 1. Cells are disk reads and KB written
for each write, feeds included. At 64 B it gave 2.58 and 12.9 where the replica had 2.45 and 12.2; at 15 B it overstates the
bytes by 70%. **The patch adds a switch that skips signing: never merge that.**

| Cumulative | 64 B of memory a document | 16 B | 8 B |
|---|--:|--:|--:|
| 57db603 | 2.13, 22.3 | 11.4, 31 | 16.6, 32 |
| A log of index changes, in place of rewritten inner pages | 2.13, 9.9 | 7.6, 18 | 11.6, 23 |
| A compact resident index, and leaves of 16 KiB | 2.00, 31 | 4.03, 52 | 5.17, 63 |
| Deltas kept in the index | 2.14, 3.9 | 4.33, 5.9 | 5.52, 8.4 |
| Segments by age, 50% garbage | 2.15, 3.9 | 4.35, 5.3 | 5.55, 7.3 |
| **Cached Merkle paths, in place of whole leaves** | **1.23, 3.8** | **2.95, 5.0** | **3.99, 7.0** |
| Trees interleaved by owner and by post | 1.17, 3.9 | 2.48, 5.1 | 3.46, 7.0 |
| Dense leaves | 1.05, 3.8 | 2.31, 5.0 | 3.20, 6.9 |

| The bold layout on other traces | 57db603, 64 B | 64 B | 16 B | 8 B |
|---|--:|--:|--:|--:|
| As `benchmarks/disk.sh` runs it | 2.46, 12.6 | 1.54, 4.1 | 3.78, 5.7 | 4.95, 6.5 |
| `many-quotes.json` | 5.06, 21.2 | 3.01, 4.9 | 6.26, 5.1 | 7.79, 7.2 |
| `old-pages.json` | 4.12, 18.5 | 2.78, 4.1 | 5.30, 4.2 | 6.42, 6.2 |

- **These sizes are optimistic.** With all overheads, the bold row's 1.23 becomes 1.49, and a miss of 16 KiB takes 20 to 60 µs; see the last section.
- **Limits:** a write changes 0.45 KB of entries. An idealized online cache needs 0.71, 1.83 and 2.27 reads.
- **Rejected:** deltas on disk (32 to 77% more reads), an evictable index, and slots updated in place (no gain).
- **Untried:** without `likes/by_post`, 8 to 13% fewer reads. A non-voter that applies change sets needs 0.38, 0.81 and 1.11.
- **Density**, measured: leaves take 194 B a document on disk and 307 cached; dense ones 184, or 152 with zstd.
- At scale 1, reads fall by a quarter against a scaled-down run, and the bytes of 57db603 rise by 60%.

## Faults with a state larger than memory

Four local voters of 2 cores on one disk, 9.9 million documents, `memory` 650 MiB, at 60% of their capacity. One run each.
None of 2.3 million writes was lost, and none of 75,000 compared answers was wrong. Kills and rolling restarts failed no call.

| Event | Result | At 400 GB and 20,000 writes/s (extrapolated) |
|---|---|---|
| An empty disk | A full copy at 26 to 96 MB/s, which is lost if interrupted | 5 to 18 hours with the replay, or never |
| One flipped byte | The whole state is discarded and copied: 104 s. Nothing looks for damage | The same |
| Three minutes down | `log_retention` is 60 s, so it copies 2,117 MB for 38 MB of missed log | The same |
| An empty disk, and damage on another voter | No certificate for 25 s; 22,618 calls fail | Hours |
| One flipped byte on each voter | A lasting halt | |
| One takedown | The purge rewrites the whole state, on three replicas at once | 1.6 TB and 4 to 6 hours a day |
| A backup | Always full: 60 s, and twice its size in scratch space | 3 hours and 800 GB |
| 2,000 writes/s offered to a capacity of 1,750 | Reads a write rise from 3.7 to 10, because the reserve for old heights evicts inner pages | |

## Layouts with all overheads

Row d was chosen. Totals assume 2 billion documents and 20,000 writes/s.

Cells give 64/13 B a document. Reads and KB are *modelled* (large-app trace, scale 0.01); a write's reads include feeds. CPU is estimated from *measured* unit costs, ±30%. A write's covers commit and loads.

| Layout | Reads a write | KB a write | Write µs | Reads a feed | Feed µs |
|---|--:|--:|--:|--:|--:|
| Today | 2.13/13.3 | 22/31 | 96/214 | 4.0/10.7 | 217/324 |
| a. Only nodes | 2.04/4.9 | 4.3/6.3 | 119/252 | 2.8/6.9 | 311/573 |
| b. As d, recent paths as nodes | 1.57/5.3 | 4.3/6.3 | 70/174 | 2.6/8.7 | 234/399 |
| c. All packed | 1.49/3.6 | 4.3/6.1 | 84/149 | 2.5/4.9 | 229/278 |
| **d. Nodes above fragments** | 1.56/**4.0** | 4.3/**6.2** | 72/**148** | 2.6/**5.8** | 236/**304** |
| **d, 256 entries a leaf** | **1.60**/4.7 | **4.1**/6.2 | **60**/133 | **2.9**/7.5 | **219**/309 |

Live data grows from 201 to 228 B a document (*modelled*).

*Measured* in memory, for 100 entries and 100 lookups: today 47 µs, nodes 60, fragments 50, sparse fragments 56.
