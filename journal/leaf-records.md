# The record and the delta of a leaf

## Problem

Each miss of the [node store](node-store.md) turns a record and a delta into a cached leaf, about twice a write. It should take at most 20 to 60 µs, and the disk at most
350 B a document when dead records are half as large as the live ones. A damaged record must never give wrong data. The plan was to store the hashes of
long parts and one hash for each 24 short entries, and to trust the CRC for what those cover.

## Measurements

The leaves of `large-app.json` at scale 0.002, 3.7 million documents, on a busy Intel guest. Bytes are for one entry, with the frame and the header. Times are the range
of five alternating runs over up to 1,000 leaves, without the disk. `go test -bench Leaves ./internal/store/leaf` measures the chosen format; the other columns are from a temporary variant of it.

| Tree | Entries; KB a leaf | Plain | **S2** | zstd, fastest | Hashes would add | **Load, µs** | Of which all but the tree's nodes | S2 | zstd would take |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `likes` | 109; 3.1 | 23.4 | 18.3 | 15.8 | 2.2 | 33 to 55 | 7 to 11 | 1.1 | 6.9 |
| `likes/by_owner` | 113; 4.1 | 30.6 | 22.6 | 21.7 | 2.1 | 34 to 36 | 7 to 8 | 1.6 | 8.2 |
| `likes/by_post` | 118; 3.4 | 19.8 | 13.4 | 11.4 | 2.5 | 38 to 40 | 8 | 1.3 | 6.6 |
| `$pins/posts/1` | 162; 4.9 | 29.1 | 27.8 | 29.1 | 2.3 | 46 to 49 | 7 to 9 | 1.8 | 0.8 |
| `$pins/posts/2` | 133; 3.4 | 20.9 | 19.7 | 20.6 | 2.7 | 40 to 65 | 6 to 9 | 1.0 | 1.4 |
| `moderation` | 148; 3.3 | 22.4 | 13.7 | 9.1 | 2.1 | 46 to 76 | 9 to 10 | 1.1 | 7.2 |
| `$accounts` | 100; 10.7 | 73.3 | 68.7 | 35.3 | 32 | 37 to 76 | 14 to 16 | 1.5 | 10.6 |
| `posts` | 30; 10.1 | 294 | 294 | 295 | 48 | 20 to 27 | 10 to 11 | 0 | 1.7 |
| `posts/by_owner` | 22; 8.0 | 302 | 245 | 209 | 48 | 18 to 21 | 10 | 1.0 | 10.2 |
| `posts/by_topic` | 31; 11.1 | 305 | 305 | 297 | 48 | 23 to 38 | 12 to 19 | 0.1 | 4.2 |
| `profiles` | 27; 6.9 | 224 | 224 | 224 | 32 | 15 to 25 | 8 to 12 | 0 | 1.7 |
| All trees, B a document | | 220 | **194** | 182 | 25.7 for parts, 5.6 for groups | | | | |

With the garbage, records take 291 B a document; the index and the footers come on top. Encoding takes 4 to 14 µs a leaf.

| Load in µs, three alternating runs | AVX-512 | SHA-NI alone | `crypto/sha256` |
|---|--:|--:|--:|
| `likes` | 33 to 43 | 39 to 41 | 53 to 56 |
| `posts` | 21 to 24 | 25 to 29 | 28 to 34 |

## Choices

**A record stores no hash.** Every byte of every entry is hashed and compared with the stub, so `check` needs no second decoder, and correctness does not rest on a CRC.

- Hashes of long parts would save about 7 µs for a leaf of posts, now that [parts are hashed in batches](batched-hashing.md). They would cost 13% of the disk and of the
  bytes written, and leave bodies unchecked. With both kinds of hash, the records alone would take 338 B a document with their garbage.
- Hashes of groups could save at most 26 to 39 µs for a leaf of short entries, for 3% of the disk. That bound is the load without any node; the variant was not built.
  While fragments are whole, the groups that a load skipped would be served unchecked, and each proof through one would hash its 47 nodes singly, about 7 µs (calculated).
  **This is the largest remaining gain, and needs pruned fragments:** a group that a load does not need then becomes a pruned item. The format byte leaves room for it.

**S2** saves 12% for 1 to 2 µs, and is skipped where it saves nothing. zstd saves 6% more for 5 to 9 µs more on the leaves that most writes load. The workload's texts hardly compress, so real ones may shift that.

**A leaf is built in scratch memory and then copied**, because an allocator cannot free the blocks of a wrong one. The copy is under 1% of a load of likes. The first version hashed
the entries once to check them and again to build.

**Batched node hashes** cut a leaf of likes from 50 to 54 µs to 33 to 38 in the best runs. The kernels are now 23% of such a load, parsing and S2 22%, and the rest is spread over
the builder and the scheduler. I had expected hashing to dominate.

## Deltas

A delta has at most one operation for each entry that differs from the record. An update has only the changed parts, so a like count that changes a thousand times takes 5 bytes.
The key of an insertion is relative to the previous insertion, which needs neither the record nor the label; a label can shrink.

| `ExtendDelta` with one edit, ns; one run each | Empty | 8 operations | 100, which is 1.8 KB |
|---|--:|--:|--:|
| Each operation decoded and encoded again, with two allocations | 44 | 489 | 4,081 |
| **Bodies copied, and all after the last edit copied unread** | 57 | 245 | 1,622 |

A record names its tree and label, so that a purge can go from a record to its stub. A delta can move a stub's label. The two labels overlap for as long as one entry of the record remains,
so `CanKeepDelta` demands a new record when none does.
