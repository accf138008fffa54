# Pages in memory

## Problem

A replica proves 2,500 feeds and changes about 150,000 entries a second, on snapshots that readers hold without a lock.
One heap object for each trie node would mean 600 million objects at 100 million documents, and one cache miss for
each of about 30 levels. On the test machine a random read of memory costs 300 to 500 ns.

Times are from a 32-vCPU AMD EPYC KVM guest with 125 GiB, at a load average of 30 to 120 from other work, so they compare
only within a table. Byte counts are exact. The data is Kuroshio at scale 0.005, 9.9 million documents.

## Shape

A page is a connected piece of the crit-bit tree in one allocation. A leaf page has no pointer, so the garbage collector
marks it without scanning it. The price is `unsafe` in `page.go`. A struct of slices would need four allocations and a
dependent cache miss for each page; it was not built.

A page of short entries does not store their hashes. They would add 32 bytes to a like that takes about 80, and an
update needs only the one or two siblings on its path.

## Batches

The first batch kept its changes in a B-tree, so that it could read its own writes. The state machine turned out to read
only the snapshot before the block, and the B-tree was a tenth of its CPU time. A batch now appends, and sorts once.
A commit then merges the sorted changes into the tree, and so copies and hashes each page once.

## Page size

`BenchmarkExecute/mix` in `internal/state` (100 blocks of 4,000 writes) and `BenchmarkProveFeed`, one run each:

| Entries, bytes of a leaf page; children | Allocated per write | CPU per write | Feed | All pages in memory | Disk |
|---|---|---|---|---|---|
| 32, 6 KiB; 32 | 42.5 KB | 135 µs | 163 µs | 4,369 MB | 1,700 MiB |
| 32, 4 KiB; 16 | 36.9 KB | 116 µs | 158 µs | 4,452 MB | 1,720 MiB |
| 16, 3 KiB; 16 | 34.6 KB | 120 µs | 152 µs | 4,704 MB | 1,802 MiB |

The choice, 24 entries, 3 KiB and 16 children, lies between the last two rows. Halving every limit saved only a fifth of the
bytes, because each path then has more pages. The same extra pages cost reads when the data is on disk: a like loads a page
of height 2 almost as often as a leaf page ([disk-layout.md](disk-layout.md)). 32 children were not tried there.

## Cache misses

The first profile of a feed was flat in instructions and steep in loads: a hash, a value's first byte, a page header.

| Change | Feed |
|---|---|
| None | 275 µs |
| Lookups advance together one page at a time, with `PREFETCHT0` for the next page and the sibling hashes; scans prefetch their leaf pages | 165 µs, at a lower machine load, so the gain is overstated |
| An encoder that passes nodes in registers, and prefetching along a scan's bounds | 168 to 232 µs, against 172 to 238 µs beside it: within the noise |
| Transparent huge pages | 163 against 165 µs in one pair; 148 to 194 against 168 to 232 µs in four later ones |

The budget had been 25 µs for storage's part. It assumed misses of 100 ns and that a path costs one miss per level. A path
costs two, because an inner node's header needs key bits as well as its sibling's hash.

## Old snapshots

A checkpoint overwrites records that an older snapshot may still need.

| Option | Why not |
|---|---|
| A Pebble snapshot for each checkpoint | It must be released, so either every reader counts references or old readers fail |
| A shared handle for each page | One more dependent cache miss for each page of each read |
| Versioned keys | Every read becomes a range seek, which cannot use Bloom filters |

Instead a commit lists the saved pages that it replaced, and each snapshot points to the list of the next. A read that finds
the wrong hash on disk searches forward for the right one. The garbage collector frees the lists, and the common path pays nothing.

## Not tried at first

Allocating pages outside the collector's view, with reclamation by epoch. Marking took a tenth of a replica's CPU time and allocation
another tenth, but results alias pages, so one mistake would be a wrong answer and not a crash. [page-memory.md](page-memory.md) later built it.
