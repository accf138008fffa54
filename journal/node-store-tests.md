# Fault checks of the node store

## Problem

The [node store](node-store.md) manages its memory manually, and seven changes reached it at about the same time: [records whose loads trust the checksum](leaf-records.md),
[evicted leaves that are freed during a checkpoint, and commits that load before the writer's mutex](node-cache.md), [pruned leaves](pruned-fragments.md),
[checkpoints that walk only changed paths](index-log.md), [the cleaner's threshold](node-cleaner.md) and [the migration's reader](migration-reader.md). Each had tests of its own, but the concurrent ones read only by scans,
which never use a pruned leaf. The leaf's damage test had to stop requiring that a load detects a flipped byte, and no test of the store replaced that.

Before those changes the store had passed 12 disk and kill faults of `faultcheck` at 128 MiB, the power-loss harness, the migration of all three releases under `kill -9`, a migration on a full disk, and a purge.

## What a review found

Both came from reading, and each has a test that fails without its fix. It found no use after free, leak or deadlock.

| Bug | Cause | Fix |
|---|---|---|
| A checkpoint saved a wrong root, if a tree had been deleted and created with another kind since the previous one | It keeps a partition whose hash is unchanged. A single entry has the same hash in every kind, but not the same sum. It was shown through the store's API, and not through a schema change | A tree of another kind has no previous partitions |
| The cleaner copied a valid record from a wrong location. A later load would have refused it, but an older version of a leaf survived a purge | A leaf without a delta was copied after its checksum alone | The cleaner checks it against its stub. The cost was not measured; it is at most that of a decoding |

My first test of the first bug passed. It reopened the store, which sealed the old record's segment, and so the partition was rewritten as obsolete.

## New tests

`TestConcurrentUseOfPrunedLeaves` runs small commits and proofs of 30 shared keys beside pruning, eviction, cleaning, merges of leaves, a purge, power losses, and checkpoints that outlast their snapshots. Freed memory is poisoned.
It passed 300 seeds (`-stress-seeds`), before and after the [merges](index-size.md) were added. Before that, I broke the store on purpose, with one run of each test:

| Mutation | The new test | `TestConcurrentFaults` |
|---|---|---|
| A replaced pruned leaf is freed at once | Fails | **Passes** |
| A checkpoint holds nothing | Fails | Fails |
| The late load of an orphan is not freed | Fails | Fails |
| An evicted leaf is freed although a held version shares its fragments | **Passes** | Fails |
| A checkpoint encodes unsaved leaves without a pin of the latest snapshot | **Passes** | **Passes** |

The last needs an eviction, a commit and an expiry within the encoding of one leaf. `TestLeafStaysValidWhileACheckpointEncodesIt` pauses a checkpoint there, and fails with that mutation.

`TestFlippedByteNeverGivesWrongData` changes each byte of each file of a small store, and a sample of the padding. It reads all entries, makes the cleaner and a checkpoint rewrite everything, and reads again.
Either all three steps report corruption, or none does and every value is right. It fails if the checksum is ignored.

A frame stores 31 bits of its CRC-32C, so the usual guarantee for short bursts does not hold by itself. I ran all 255 changes of one byte through the CRC: the first that alters only the dropped bit lies 32,369,765 bytes
before the end. So every damaged byte is detected in a shorter record, and other damage is missed once in 2^31.

## Real replicas

A 32-vCPU guest had a load average of 20 to 220 from other work, so the times mean little. The data was on a file system in memory, which excludes direct I/O to a disk. The first row and the first power-loss run preceded the two fixes.
Only the runs that say so had the leaf limit that follows the cache.

| Check | Result |
|---|---|
| `large-app.json`, 1.8 million documents, 192 MiB, 1,000 writes/s for 180 s, `kill -9` six times | 0 of 3,000 answers wrong, 0 of 182,882 writes lost, and `check` passes. 240 of 207,700 calls were refused. The cleaner copied nothing |
| The same with 0.3 million, 128 MiB and 1,500 writes/s, on two contended vCPUs | Overloaded: 59% of the calls failed. 0 of 973 answers wrong, with 2,027 inconclusive; 0 of 137,814 writes lost; `check` passes. The cleaner ran. Resident memory reached 147 MiB |
| With that limit: 2.2 million documents, loaded for 4 GiB and served with 160 MiB, 500 writes/s for 100 s, `kill -9` six times | Merges shrank the index from 33 to 24 MB. 0 of 3,000 answers wrong, 0 of 51,543 writes lost, and `check` passes. 2 of 65,391 calls were refused |
| A takedown under 500 writes/s at 128 MiB | Two versions of a post's text and its topic, which is in keys, were in the store's files before the purge and in none afterwards. Another post's text remained |
| A directory of each release with 0.5 million documents, left by `kill -9`. The new binary was killed three times during its start | The release's own `export` gives the same lines before and after. `check` passes, and the old binary refuses the directory |
| A backup of each release | It restores with the same export, and `check` passes |

The power-loss harness runs four replicas with 128 MiB on a file system that drops unsynced sectors and directory changes, and compares receipts, answers and a final export with a model.

| Posts | Faults | Result |
|--:|---|---|
| 30,000 | 20 power losses; periods of `ENOSPC`, `EIO` and `EMFILE` | Passed |
| 150,000 | 8 power losses; `ENOSPC` and `EIO`; a zeroed and an unreadable sector | No wrong answer or lost write, but **no new height for 11 s**, and 1,320 of 16,633 calls failed |
| 150,000 | Three runs that tried to reproduce that, one with the same steps and seed; 13 power losses | Passed, with gaps of at most 1.1 s |
| 150,000 | With the leaf limit that follows the cache: 10 power losses; `ENOSPC` and `EIO` | Passed |

**That gap is unexplained**, because the run kept no logs. It began 6 s after a period of `ENOSPC` on all replicas, at a load average of 220. Clients saw the states `syncing` and `catching-up`.
The likely cause is that the replica with the zeroed sector met it only then, while a second was still replaying after a failed sync, which leaves no quorum. A stall in the store is not ruled out.
