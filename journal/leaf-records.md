# The record and the delta of a leaf

## Problem

Each miss of the [node store](node-store.md) turns a record and a delta into a cached leaf, about 45,000 times a second at 20,000 writes/s. The disk may take
350 B a document when dead records are half as large as the live ones, so 233 B are live. A damaged record must never give wrong data.

The first format stored no hash, so that correctness did not rest on a CRC. It was chosen against a budget of 20 to 60 µs a load, which was wrong: loads then took
**44 to 55% of a replica's CPU time**. Each one parsed, hashed, built and copied every entry.

## Limits

| Part | Least cost | Basis |
|---|---|---|
| Hashing every short entry | 66 ns an entry, 7.3 µs for 110 | Three compressions at 22 ns, with full lanes (calculated) |
| Hashing only above groups of 5.5 | About 1.5 µs for 110 | The top levels cannot fill the lanes (calculated) |
| Expanding a memory image | 1.1 to 3.3 µs a leaf | Measured below |
| The kernel | About 12 µs a submission and 2.5 a read | Measured below |

## Formats

The leaves are up to 700 of each tree of `large-app.json` at scale 0.005, after a minute of writes, with limits of 256 entries and 16 KiB. Times are without the disk and with a warm
destination, each the least of 12 passes. The Intel guest had a load average of 30 to 66, and whole runs were up to 1.7 times slower than the best, which the tables give.
`go test -bench Leaves ./internal/store/leaf` measures the chosen format. The others were temporary variants.

| Format | B a document | `likes`, µs | `posts`, µs | Cost elsewhere |
|---|--:|--:|--:|---|
| No hashes, with the commit's builder (the first) | 188 | 28.6 | 20.0 | |
| No hashes, with the new decoder | About 187 | 18.3 | 18.7 | |
| **Hashes of groups of 2 to 8 short entries, and of parts from 120 B** | **216** | **7.0** | **12.0** | None: the fragments are the same bytes as before |
| Groups from 3 entries; from 4 | 1.4 less; about 3 less | 7.5; 8.4 | | |
| Parts from 33 B; from 248 B | 9.5 more; about 9 less | | 10.0; 15.8 | |
| The chosen one without S2 | 25 more | About 1 less | The same | |
| Groups of long entries too, in sparse fragments (c382631) | 4 more | | 6.8 | 0.4 to 0.7 µs for each path of each proof |
| One hash for each fragment, as the plan's groups of 24 | About 206 (calculated) | Not built | | 4 to 6 µs for each path of each proof, against 1 |
| The fragments' memory image | 330 | A copy | A copy | The delta, as a commit of each changed fragment |
| The image with S2; with S2 for each fragment | 274; 288 | 2.0; 1.9 | 1.1; 1.3 | The same |

The figures with "about" combine two runs. Of the images, only the size and the expansion were measured, with sparse fragments throughout. They are fastest, but take 411 B or more with their garbage.

**The groups are those of a sparse fragment**, not the plan's 24. A sparse fragment needs exactly those hashes, so no hashing moves to proofs or commits, no fragment has a
new state, and the encoder copies the hashes from memory. Small groups also survive a delta: 50 to 80% of a replica's loads had one after a minute, and a few edits would change every group of 24.

**Parts from 120 B** take three compressions or more. Storing all would delete code, but a loaded store already takes 215 to 219 B a document with its index, which is 323 to 329 with garbage,
and the footers still lack their fingerprints.

**Sparse fragments of long entries** looked like the next gain, but four edits take it from 5.2 to 2.5 µs. In a replica (3,000 writes/s, 600 feeds/s, two alternating runs), decoding took 2.08 and 1.83 s of 10
against 1.96 and 2.25, and hashing in proofs 0.13 and 0.17 against 0.09 and 0.10. That is no gain in one pair and 4% of the replica in the other, and every feed pays, so it was removed.

Each long entry has its own hash since [loads of one path](path-loads.md).

**S2** saves 10% for 1 to 2 µs. In the first format, zstd saved 6% more for 5 to 9 µs more. The workload's texts hardly compress, so real ones may shift that.

## Decoding, in µs

| Tree | 128 entries, 8 KiB: before | **Now** | With 4 edits; 16 | 256 entries, 16 KiB: before | **Now** | With 4 edits; 16 |
|---|--:|--:|--:|--:|--:|--:|
| `likes` | 16.7 | **4.1** | 7.4; 11.2 | 28.6 | **7.0** | 10.3; 15.1 |
| `likes/by_owner` | 17.5 | **4.5** | 8.0; 12.2 | 32.0 | **8.1** | 11.7; 16.7 |
| `likes/by_post` | 18.0 | **4.8** | 8.2; 12.3 | 33.3 | **8.6** | 11.9; 17.1 |
| `$pins/posts/1` | 21.1 | **4.8** | 8.7; 14.4 | 40.0 | **9.0** | 12.6; 19.4 |
| `$results` | 21.3 | **5.0** | 9.0; 14.1 | 40.2 | **9.3** | 13.2; 20.1 |
| `$accounts` | 10.1 | **6.2** | 8.2; 9.7 | 34.7 | **19.1** | 22.6; 27.7 |
| `posts` | 10.6 | **6.7** | 7.4; 8.0 | 20.0 | **12.0** | 12.7; 14.0 |
| `posts/by_topic` | 11.3 | **7.2** | 7.8; 8.6 | 22.7 | **12.9** | 13.7; 15.1 |
| `profiles` | 9.2 | **5.7** | 6.1; 6.7 | 13.4 | **7.9** | 8.2; 8.9 |

**A replica pays about twice that:** 13.5 to 16.5 µs for the smaller leaves and 22 to 29 for the larger, at load averages of 30 to 55. Its memory is cold, and most of its
loads are of long entries, where the gain is least. Its profile is flat: allocating and filling cold blocks is 15% of a whole load, the hash kernels 10%, the CRC 5%, and the kernel 33%.

| Change | Its own gain |
|---|---|
| `fragment.FlatTree`: entries in one buffer, the shape from adjacent crit bits, each fragment written once after the check | `likes` 28.6 to 18.3, `posts` 20.0 to 18.7 |
| Hashes of groups; of parts | `likes` 18.3 to 7.0; `posts` 18.7 to 12.0 |
| Fragments are sparse up to 128 B an entry, not 96. An account has 108 | `$accounts` 31 to 19, and less memory |
| A reader takes its decoder after the disk has answered, so each processor reuses a warm one | 0.6 to 1.3 µs, in a replica that chose at random for each batch |
| Four elements of the stack compared at once, in place of an unpredictable loop | 0.3 µs for short entries |
| *Dropped:* each block straight from the heap, without or with a prefetch | 0.7 to 2.6 µs worse; the same |
| *Dropped:* hash inputs of long entries built in the queue; copies of 32 bytes; no S2 below a saving of 1/16 | None |

## The size of a leaf

One replica on two vCPUs, 10 million documents, 900 MiB, 3,000 writes/s and 600 feeds/s, with whole leaves in the cache. Two alternating runs of 26 s, of which 10 s were profiled:

| Limits | CPU seconds | Of which loads | Reads a write | Reads of queries in 10 s |
|---|--:|--:|--:|--:|
| 128 entries, 8 KiB | 8.05, 7.88 | 2.44, 2.18 | 3.26, 2.60 | 27,300, 27,800 |
| 256 entries, 16 KiB | 8.91, 8.25 | 3.56, 3.19 | 3.05, 2.38 | 17,600, 17,800 |

The larger leaves cost 5 to 11% more CPU time, and save half of the index and a third of the queries' reads. A load's time now follows its bytes, so that cost remains until a load can
skip the fragments that it does not need.

## The read

A C program read 3,000 bytes at random offsets of one file of 18 MB, directly, on the guest's shared virtio disk. Cells are µs of CPU time for one read, the range of three runs.

| Method | Batch of 1 | 4 | 32 |
|---|--:|--:|--:|
| **`io_submit` with an eventfd, sectors of 512 B** | 20 to 29 | 8.4 to 11.2 | 2.8 to 3.9 |
| Without the eventfd | 20 to 27 | 9.8 to 10.1 | 2.3 to 4.1 |
| Aligned to 4 KiB | 27 to 35 | 6.9 to 11.8 | 2.6 to 3.8 |
| 10,000 bytes | 25 to 29 | 7.1 to 12.5 | 4.1 to 4.5 |
| `O_NOATIME` | 26 to 28 | 6.5 to 10.5 | 3.1 to 3.3 |
| Buffers in huge pages | 27 to 34 | 7.1 to 8.1 | 2.5 to 3.4 |
| io_uring | 20 to 30 | 8.7 to 12.0 | 3.0 to 3.5 |
| io_uring with registered files and buffers | 21 to 27 | 8.0 to 9.1 | 2.4 to 3.2 |

I expected alignment and the interface to matter. **Only the length of a batch does, so the read path is unchanged.** Padding records would spend disk for nothing, and io_uring would save about 0.7 µs
and need a second path for containers that forbid it. A replica spends 6 to 10 µs a read in `io_submit`. Commits submit 12 to 25 reads at once, and queries 3, because each round of a query needs the one before.
Merging the submissions of concurrent queries would delay each round. It was not built; nor was one batch for the accounts of a request's writes, whose single loads were 2% of a replica.

## What detects damage

| Fault | A load, and the cleaner | `check`, a transfer |
|---|---|---|
| Damaged bytes of a record | The frame's CRC-32C, of which 31 bits are stored | The CRC, and the hash of every byte |
| A valid record at a wrong location, or an older one | The hash, count, sum, label and length in the stub | The same |
| A damaged delta | The stub: an edited group is hashed again, and an omitted edit leaves an old hash | The same |

So a load no longer finds bytes that changed in memory before their CRC was computed. Neither did it find such a change in a cached leaf, and a client refuses the proof.
`check` also decodes as a load does, so it finds a wrong stored hash. Loading and migrating build each leaf from its entries.

## Deltas

A delta has at most one operation for each entry that differs from the record. An update has only the changed parts, so a like count that changes a thousand times takes 5 bytes.
The key of an insertion is relative to the previous insertion, which needs neither the record nor the label; a label can shrink.

| `ExtendDelta` with one edit, ns; one run each | Empty | 8 operations | 100, which is 1.8 KB |
|---|--:|--:|--:|
| Each operation decoded and encoded again, with two allocations | 44 | 489 | 4,081 |
| **Bodies copied, and all after the last edit copied unread** | 57 | 245 | 1,622 |

A record names its tree and label, so that a purge can go from a record to its stub. A delta can move a stub's label. The two labels overlap for as long as one entry of the record remains,
so `CanKeepDelta` demands a new record when none does.
