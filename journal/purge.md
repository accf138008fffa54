# A purge by fingerprint

## Problem

A takedown made every replica rewrite every segment with a record of the affected trees, at the same moment. Streams mix trees, so that was the whole state: 1.6 TB a day for four voters of 400 GB.
Keys cannot narrow it, because a former pin of a post lies under the key of another post.

## What has to go

Erased bytes survive in three places: dead records, entries of a live record that its delta has replaced or deleted, and the deltas and labels of the index log.
**A live record whose delta only inserts has nothing to erase.** That was not in the design. I expected it to make a purge without fingerprints cheap, and it [saves only a third](#measurements).

| Option | Why not |
|---|---|
| Only that rule | 64 to 68% of the state after two minutes of writes, probably because each edit of a profile replaces pins in dozens of leaves |
| Fingerprints of long parts, without the schema | The hashes of a document's earlier versions are unknown at its takedown |
| Fingerprints for every collection | Likes are 80% of the documents and of the writes, and have no takedown roles |
| **Fingerprints where the schema expects takedowns, and a wildcard for all other records** | Chosen |

The wildcard makes the absence of a schema safe. During a schema change an entry has parts of two. Such records match every purge of their tree, and get
fingerprints when they are next written. A writer uses a schema only once every snapshot that is still read has it.

Fingerprints add 1.4% to a loaded state (221.5 to 224.5 MB). One entry takes 120 to 340 ns on contended cores, when its record is written.

## Copied states

A migration, a restore and a state sync at first wrote wildcards, so the next purge rewrote most of the state. They now read the schema from the state that they copy.

| Option for a sync | |
|---|---|
| The receiver's own schema | An empty disk has none, and an old one may not describe the entries. |
| The schema in the offer | It changes the protocol and the backup format, and needs a proof of its own. |
| All workers wait for the schema's chunk | One silent source would stall them. |
| **Each worker fetches that chunk first, unless it is stored** | Chosen. It is verified like any other, and costs a few kilobytes for each worker. |

A restore adds its chunks concurrently, so those that finish before the schema's still get wildcards. An import of 1 million documents, three alternating runs on a busy machine:

| Records | CPU | State | Records that 100 posts match |
|---|--:|--:|--:|
| With wildcards | 2.2 to 2.3 s | 219.6 MB | 167.4 MB |
| With fingerprints | 2.1 to 2.5 s | 222.6 MB | 2.3 MB |

## Where pending takedowns are

The design kept them in checkpoints, so a state sync that skips a takedown forced a purge of everything. They are in the state instead, in `$fingerprints`, at about 20 bytes for each. A purge then stores nothing, and after a crash the next finds the same records.

`$fingerprints` is never pruned, and that is no leak of another order: a takedown also leaves a tombstone, which is permanent and holds the whole key. 100 takedowns of 90 keys left 100 fingerprints and 90 tombstones, 400 days of block time later.
A purge scans only the keys above its last height. Pruning would be unsafe, because execution does not know the height of a stopped replica's last purge or of an archive's last snapshot.

The deletion of an account still purges whole trees, because it covers documents that the account deleted earlier, whose keys are gone. Fingerprints of owners would need all likes to have one, and a rule for a changed owner field. Not built.

## Zeroing safely

A checkpoint reuses a saved subtree with an unchanged hash, although its leaves may have moved. So a record that is dead in memory can be the only copy that a restart knows. The purge's checkpoint therefore
writes every partition whole, which its deltas need anyway, and reports each location. The purge fails if one is among those to zero.

| Snapshots before the purge may read a dead record | Why not |
|---|---|
| Wait until they expire | Each purge takes at least `snapshot_retention` |
| Expire them | Breaks the reads that name a height |
| **Keep the zeroed records in memory until then**, and wait beyond a 64th of the cache | Chosen. The path that repairs a failed read finds them |

A segment is cleaned, not zeroed, if its live records are at most four times its dead matches, or if it has a hard link or a damaged footer.

## Taking turns

Each member has its own phase of `purge_interval`, by its rank, measured in block time. A replica that replays across its turn purges at once, and no clock or message is needed.
The first takedown after a quiet time used to be purged within a checkpoint, and now waits for the turn. The promised bound is the same.

## Measurements

1,000 random posts, in the runs of [repair.md](repair.md#measurements). The index column is all other appended bytes during the purge, so it includes those of the concurrent load.
The first two rows cleaned a segment at a factor of two in place of four. In the last two, every record has the wildcard. The deletion of an account matches at least as many.

| Documents | Fingerprints | State, MB | Leaves rewritten, MB | Zeroed, MB | Index, MB | Share of the state | Time |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.85 million | Yes | 301 | 17.1 | 18.2 | 9.9 | 15.0% | 5.3 s |
| 9.7 million | Yes | 2,771 | 18.2 | 19.9 | 87.4 | 4.5% | 8.2 s |
| 0.85 million | Yes | 300 | 16.7 | 17.6 | 14.7 | 16.3% | 4.7 s |
| 9.7 million | Yes | 2,719 | 18.0 | 19.6 | 79.0 | 4.3% | 4.5 s |
| 0.85 million | No | 295 | 176.0 | 0.1 | 11.9 | 64% | 4.4 s |
| 9.7 million | No | 2,718 | 1,667.0 | 3.9 | 183.1 | 68% | 39.4 s |

With fingerprints the leaves cost the same at both sizes, 34 to 38 KB for each post. The index is 3 to 5% of the state, and is the part that does not follow the change. Zeroed bytes are those of the records; the file system writes whole pages.
The runs had two minutes of writes. Deltas, and so the index, are larger after hours.

**So one deleted account in an interval costs most of the state.** Fingerprints of owners are the next step.
