# A store of nodes above fragments

## Problem

With data larger than memory, the page store of 57db603 took 11,652 to 12,930 of 20,000 offered writes/s on 8 cores, at 4.3 to 4.9 disk
reads and 16 to 19 KB written for each. A write changes 0.45 KB. The design is the limit: a block copies 25 KB of pages for a write, the
cache keeps 3 KB for one hot entry, and each checkpoint rewrites the inner pages. [store-studies.md](store-studies.md) has the prototypes and
the models that led to this design, with the rejected ones.

## Layers

| Structure | Content | Defined in |
|---|---|---|
| Inner node | Hash, count, sum, crit bit and two references, in 64 bytes | `node` |
| Stub | A leaf's digest, label, location, delta and cached subtree. Inner nodes above stubs are the *index*, which stays in memory | `node` |
| Leaf | A subtree of up to 256 entries and 16 KiB, which is one record on disk. In the cache it is inner nodes above fragments | `leaf` |
| Delta | The insertions, deletions and changed parts since the record, by ordinal, up to 2 KiB | `leaf` |
| Fragment | Up to 32 entries and 2 KiB with the nodes above them, packed; see [node-commit.md](node-commit.md) | `fragment` |
| Partition | A subtree of the index with up to 1,024 stubs, the unit of a checkpoint | `indexlog` |

## Interfaces

Imports run from the top of this table down. All packages are under `internal/store`.

| Package | Job | Contract |
|---|---|---|
| `store` | The API that the replica uses | Aliases of one engine: `pagestore`, or `nodestore` with the build tag of that name |
| `nodestore` | Snapshots, batches, recycling, checkpoints, views, loads and transfers | The exported API of `pagestore`. It implements `node.Source` |
| `indexlog` | The index on disk | Writes the partitions that changed; loads them; lists them for a view |
| `nodetrie` | The commit of one tree, and the memory of its blocks | From a `node.Root`, changes, a version and the writer's `node.Source`, to the next root, the retired blocks, and the added and removed stubs. After an error the root is unchanged |
| `prover` | Reads and proofs | `trie.Reader` and the reads of `store.Tree`, over `node.Root` values and a reader's `node.Source` |
| `leaf` | Records and deltas | Encodes entries; extends a delta; decodes a record with its delta, and checks it against a stub |
| `fragment`, `node` | The memory layout | Accessors, and a builder |
| `batchsha` | SHA-256 of up to 16 messages at once | The same hashes on every CPU |
| `segment`, `slab` | Files and memory | Shared with `pagestore` |

## Choices made on paper

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two engines during the build | Aliases that a build tag selects. The replica's tests then run on either, and a differential test imports both | A Go interface. `Snapshot`, `Tree` and `Prover` are concrete types on the hot path of five packages, and the interface would be deleted with the old engine |
| Where a node's type is | In the low bits of the reference to it | In the node, which costs a cache miss before a descent knows that it has ended |
| The digest of a sibling | One header for inner nodes, stubs and fragments | A form for each, which adds a branch that cannot be predicted to each hash and each pruned node |
| When a new or split leaf is written | By the next checkpoint or by its eviction. Until then its stub has no location and no delta | By the commit, so that every stub is evictable. A leaf at the end of `$results` or of a busy topic fills its delta in every block, and a full disk would fail commits |
| How a checkpoint learns what changed | The commit lists the stubs that it added and removed, which it needs for recycling anyway | A mark on each saved node. A walk of the unmarked nodes cannot see a deleted leaf, nor one whose label has moved |
| Partitions at a restart | All are loaded, in parallel | On demand. The replay needs nearly the whole index, and every descent would have a fourth type to test |
| Partitions in a view | A stub whose subtree has further stubs, so that readers need no other case | A second reader for views |

## Build order

1. Nodes and whole fragments, all cached, with checkpoints of whole leaves and partitions. Roots and proofs equal those of `pagestore`, and feeds are no slower.
2. Loads, eviction, cleaning, the purge of whole trees, views and state sync.
3. Deltas, the log of index changes, footers and the migration. `pagestore` is then deleted, apart from its reader.
4. Pruned fragments and adaptive eviction. A slot has five spare bits, for a pruned item and for an entry whose long parts are withheld.
5. Independently: the purge by fingerprint, repair, sync by difference, incremental backups and the prefetch at a restart.

## Designs for the later steps

**Replacement.** Only the writer installs, evicts or relocates a leaf. Between commits it swaps a link for one to a subtree of equal hash, and the recycler frees
the old one once the snapshots up to the current one have expired. A reader that misses loads the leaf privately and queues it; the writer discards it if the stub's hash has changed.
Stubs and deltas cannot be evicted, so memory is reserved before a load or a commit.

**Pruning.** An idle leaf is cut to the paths that were used. A pruned item keeps its count in every tree, for the ordinals of a delta, and its sum in a summed one.
A withheld part keeps its hash and length. A single small entry is never pruned, because a proof opens it. A reader that reaches either goes back to the stub and loads the leaf.

**Purge.** A key does not find every old version of a document, because its former pins lie under other keys. So the footer of each segment lists its records, and maps a
4-byte fingerprint of each document to those that hold a copy. A purge seals the segments, probes each footer, rewrites the live leaves that match, and writes every partition whole, because
labels and deltas hold bytes of documents too. Once older snapshots and views have ended, it drops the older index log and zeroes the matching records. Checkpoints store the pending fingerprints.
Trees without fingerprints are purged whole. Zeroed frames do not parse, so the cleaner reads footers.

**Repair.** A stub has the label and the hash of a leaf whose record is damaged. The replica asks a peer for the entries under that tree, label and hash, never for a record, because
layouts are private. It checks them against the stub and writes a new record. If no peer retains that hash, it syncs.

**Sync by difference.** The replica compares digests by label with a peer's, first of partitions and then of leaves, and fetches the ranges that differ. Its progress is a checkpoint that is marked
incomplete, so it can resume, and can move to a later root. A takedown among the blocks that it skipped forces a full purge.
