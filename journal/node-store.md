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
| Stub | A leaf's digest, label, location and delta, and links to its cached subtree and its pruned leaf. Inner nodes above stubs are the *index*, which stays in memory | `node` |
| Leaf | A subtree of up to 128 entries and 8 KiB, or [up to 512 and 32 KiB](index-size.md) with little memory. On disk it is one [record with stored hashes](leaf-records.md), and in the cache inner nodes above fragments | `leaf` |
| Delta | The insertions, deletions and changed parts since the record, by ordinal, up to 2 KiB | `leaf` |
| Fragment | Up to 32 entries and 2 KiB with the nodes above them, packed; see [node-commit.md](node-commit.md) | `fragment` |
| Pruned leaf | One fragment of up to 64 items: the paths of an idle leaf that are in use, and the digests beside them; see [pruned-fragments.md](pruned-fragments.md) | `fragment` |
| Partition | A subtree of the index with up to 1,024 stubs, the unit of a checkpoint | `indexlog` |

## Interfaces

Imports run from the top of this table down. All packages are under `internal/store`.

| Package | Job | Contract |
|---|---|---|
| `store` | The API that the replica uses | Aliases of `nodestore`. Up to 8fc98aa, `-tags pagestore` selects the old engine |
| `nodestore` | Snapshots, batches, recycling, checkpoints, views, loads, pruning and eviction, cleaning, merges of leaves, transfers and the migration | The exported API of `pagestore`. It implements `node.Source` |
| `formatv1`, `formatv2` | The stores of the releases | Read their entries without their engines; see [migration-reader.md](migration-reader.md) |
| `indexlog` | The index on disk | Writes the stubs that changed; loads partitions; lists them for a view. See [index-log.md](index-log.md) |
| `engine`, `transfer`, `storetest` | What both engines share | Options, errors, validation, pins, reader pools and the priority of queries at the disk; manifests and chunks; random input and reference checks |
| `nodetrie` | The commit of one tree, and the memory of its blocks | From a `node.Root`, changes, a version and the writer's `node.Source`, to the next root, the retired blocks, and the added and removed stubs. After an error the root is unchanged |
| `prover` | Reads and proofs | `trie.Reader` and the reads of `store.Tree`, over `node.Root` values and a reader's `node.Source` |
| `leaf` | Records and deltas | Encodes entries with the hashes of groups and long parts; extends a delta; decodes a record with its delta, and checks it against a stub. A load trusts the stored hashes once the checksum is valid |
| `fragment`, `node` | The memory layout | Accessors, and a builder |
| `nodehash`, `batchsha` | The order in which nodes are hashed, and SHA-256 of up to 16 messages at once | The same hashes on every CPU |
| `segment`, `slab` | Files and memory | Shared with `pagestore` |

## Choices made on paper

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two engines during the build | Aliases that a build tag selects. The replica's tests then run on either, and a differential test imports both | A Go interface. `Snapshot`, `Tree` and `Prover` are concrete types on the hot path of five packages, and the interface would be deleted with the old engine |
| Where a node's type is | In the low bits of the reference to it | In the node, which costs a cache miss before a descent knows that it has ended |
| The digest of a sibling | One header for inner nodes, stubs and fragments | A form for each, which adds a branch that cannot be predicted to each hash and each pruned node |
| When a new or split leaf is written | By the next checkpoint or by its eviction. Until then its stub has no location and no delta | By the commit, so that every stub is evictable. A leaf at the end of `$results` or of a busy topic fills its delta in every block, and a full disk would fail commits |
| How a checkpoint learns what changed | It compares hashes with the previous checkpoint | Lists from the commits, and marks on nodes; see [index-log.md](index-log.md) |
| Partitions at a restart | All are loaded, in parallel | On demand. The replay needs nearly the whole index, and every descent would have a fourth type to test |
| Partitions in a view | A stub whose subtree has further stubs, so that readers need no other case | A second reader for views |

## Status

The node store is the only engine. The page store was deleted after [their comparison](store-comparison.md). [node-store-tests.md](node-store-tests.md) has the fault checks.

| Step | State |
|---|---|
| 1. Nodes and whole fragments, checkpoints, views and transfers | Built. Roots, results, proofs and chunks equal those of `pagestore` in a differential test |
| 2. Loads, eviction, cleaning, the purge of whole trees | Built. [node-cache.md](node-cache.md) has the cache under overload, and [node-cleaner.md](node-cleaner.md) the cleaner's steady state |
| 3. Deltas, the log of index changes, footers, the migration | Built. The migration has [its own reader](migration-reader.md) |
| 4. Pruned fragments and adaptive eviction | [Built](pruned-fragments.md), without withheld long parts. A replica reads 1 to 7% less, where the model promised 30% |
| Added: stored hashes, and a leaf limit that follows the cache | Built; see [leaf-records.md](leaf-records.md) and [index-size.md](index-size.md) |
| 5. The purge by fingerprint, repair, sync by difference, incremental backups | Built: [the purge](purge.md), [repair](repair.md), [the sync](../docs/replication.md#state-sync) and [archives](../docs/archive.md). A restart prefetches no leaf unless all fit |

## Choices made while building

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who caches a leaf that a reader has loaded | The reader, with one compare-and-swap of the stub's empty link. A commit removes only stubs whose link is set, so a late load cannot leak. A stub that is replaced while its link is empty is an *orphan*, whose subtree the recycler frees. All other changes of links are the writer's | A queue for the writer. A block executes while the previous one commits, so it would miss its prefetched leaves again, unless each miss also searched the queue |
| What the evictor's clock passes over | A table of the cached leaves | The indexes, at first. With 4% of the leaves cached that took 11% of the CPU time; the table takes 3 to 5% under overload |
| The credit of a changed leaf | That of its predecessor: 2.4 to 2.5 reads a write | A new one: 2.6 |
| The size of a leaf | 128 entries and 8 KiB: 1.5 cores, 2.6 reads a write, 160 MB of index | 256 and 8 KiB: 1.7, 2.8 and 129. 256 and 16 KiB, as modelled: 1.9, 2.6 and 93. One run each, at 6,000 writes/s and 10 million documents. The model assumed pruning; [with it](pruned-fragments.md#larger-leaves), these limits stayed the default |
| A commit that is larger than the cache | Slices on private copies of the stubs, whose leaves are written and freed at once. An import with a setting of 128 MiB peaks at 185 MiB | Loading into the snapshot's stubs: 444 MiB |
| How the cleaner finds live records | A sweep of the indexes, with exact live bytes for each segment. It merges deltas, and caches nothing | Reading the segments or their footers, which needs a search for each record, dead ones included. Not measured |
| A leaf that a commit changes while the cleaner copies it | Its successor becomes unsaved | Trying again, which never ends for a leaf that every block changes |

## Measurements

These are of the first version, before stored hashes, the smaller reserve and pruning. [store-comparison.md](store-comparison.md) has the later ones.

One replica with `large-app.json`, on a shared 32-vCPU machine whose load average was 20 to 90, so CPU figures vary by a tenth.

**In memory** (`bench --replicas 1 --scale 0.002 --memory 8GiB`, 10 to 12 s, 4 vCPUs with the generator, alternately), the engines do not differ measurably. The first pair of each row had leaves of 16 KiB.

| Cores of the replica | Nodes | Pages |
|---|---|---|
| 8,000 writes/s and 100 feeds/s | 0.75, 0.71, 0.67, 0.70 | 0.90, 0.76, 0.71, 0.67 |
| 2,500 feeds/s and 200 writes/s | 0.47, 0.48, 0.46 | 0.46, 0.45, 0.44 |

**On disk** (`benchmarks/disk.sh`, 3 vCPUs, 750 feeds/s), each cell is the range of the intervals of 10 s in **one run** of 25 to 60 s. No run reached the steady state of cleaning.

| Documents, `memory`, writes/s offered | Engine | Writes/s | Cores | Reads a write | KB a write |
|---|---|--:|--:|--:|--:|
| 29 million, 2,600 MiB, 6,000 | Nodes | 6,008 | 1.5 to 1.6 | 2.2 to 2.5 | 0.6 to 1.2 |
| | Pages | 5,985 | 1.5 to 1.6 | 2.1 to 2.6 | 2.8 to 7.1 |
| The same, 12,000 | Nodes | 11,982 | 2.4 to 2.7 | 2.2 to 2.6 | 1.2 to 2.0 |
| | Pages | 12,034 | 2.3 to 2.6 | 1.9 to 2.2 | 5.5 to 9.5 |
| 10 million, 1,100 MiB, 10,000 | Nodes | **6,573** | 2.5 to 2.9 | **3.5 to 7.3** | 1.7 to 2.6 |
| | Pages | 9,948 | 2.3 to 2.5 | 2.9 | 8.8 to 12.4 |

Read p99 was 57 ms against 44 at 6,000 writes/s, and 4.5 s against 2.1 at 12,000, where the generator's one vCPU may have been the limit. `Open` took 1.0 to 1.5 s against 0.2 s.
A migration of 2 million documents took 6.6 s. That replica then took 4,000 writes/s for 100 s with no wrong answer among 500, was ready 3 s after `kill -9`, and passed `check`.

**The bottleneck was the load of whole leaves**, at 44 to 55% of the CPU time. A load hashed every entry, and took about 50 µs for a leaf of 16 KiB, against about 14 µs for a page.

**With a small cache, an overload sustains itself.** In the last row, the index took 187 MB and the reserve its limit, which left 200 MB for leaves. The likely cause is that the leaves of the blocks in progress exceed that, and are evicted
before their use; no trace was taken. With leaves of 16 KiB, one of two runs collapsed in the same way at 6,000 writes/s. Smaller leaves were expected to end that, and did not.
A [later trace](node-cache.md#what-the-trace-showed) showed that this guess was mostly wrong, and that the cause was the reserve.

## Missing

- Pruned leaves withhold no long parts, and a scan or a deletion loads the whole leaf.
- An evicted leaf no longer waits for a checkpoint, but still waits for its snapshot to expire. With little cache, [an overload still sustains itself](index-size.md#open).
- The index is never evicted. It takes 14 B a document without its deltas, and 4 with [the largest leaves](index-size.md).
- A restart loads the whole index, and has no list of the leaves that were cached; see [index-log.md](index-log.md#restart).

## Designs for the later steps

**Withheld parts.** A pruned leaf keeps only the hash and the length of an entry's long part. A reader that needs the part goes back to the stub and loads the leaf.

**Sync by difference.** The replica compares digests by label with a peer's, first of partitions and then of leaves, and fetches the ranges that differ. Its progress is a checkpoint that is marked
incomplete, so it can resume, and can move to a later root. A takedown among the blocks that it skipped forces a full purge.
