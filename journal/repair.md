# Repair in place

## Problem

One flipped byte discarded a replica's whole state: 104 s for 10 million documents, and hours at 400 GB. Nothing looked for damage, and a replica that had found some supplied nothing to others.
So one flipped byte on each voter halted the cluster for good, although every record had three intact copies.

## Two steps that do not wait for each other

| Option | Why not |
|---|---|
| Fetch the record, and write it over the damaged one | Layouts are private, so no peer has that record. A bad sector may stay bad |
| The reader fetches the leaf, writes a record and moves the stub | A commit holds the writer's lock while it reads, so it cannot move a stub. Dead records, footers and the index would each need their own repair |
| **The reader only fetches, and any damage marks its segment for the cleaner** | Chosen. It rewrites a 512th of the state locally, and may fetch a leaf twice |

The cleaner already moves every live leaf of a segment, and a checkpoint rewrites the partitions that need it. So the index, footers, dead records and missing files took no code of their own, and `check` passes afterwards.

Serving a peer takes no lock that a commit holds, and never fetches. Otherwise two voters that are each blocked in a commit would wait for each other.

A read used to retry a media error for 6.3 s. It now asks the peers first, and retries the disk only if they fail. A passing error of the whole disk therefore costs some needless rewrites.

## Leaves that the peers have changed

The block that finds a damaged leaf usually changes it, and the peers have executed that block already.

| Where a peer looks | Covers |
|---|---|
| Each unexpired snapshot, by a descent to the label | A replica that follows the log |
| Its last checkpoint | A lag of up to a checkpoint, and a peer whose store is closed or cannot open. That path reads the files without a lock |
| The records of that checkpoint without their deltas | A longer absence, if the peer has only extended deltas since. The receiver tries the entries as they are, and with its own delta |

The last row was not planned. The peer cannot know whether it is the right version, and the receiver's hash check makes that harmless. Searching a peer's dead records was rejected: footers map documents, not labels.
If all fail, a query fails alone, and a block falls back to a state sync by difference, which reads the replica's own state once.

**A wrong guess:** that every version that a replica reads exists on its peers. A commit that exceeds the cache applies its deletions, evicts, and reads the leaf again for its insertions.
No peer ever has that version. The test with random layouts found it, and such a leaf now stays cached.

A restoration from parity reads its whole stripe for each leaf. That was left (from the code): only a damaged record is restored, and a restorable stripe has at most 10 damaged sectors, which hold about 16 records of 2.5 KB. Lost stripes and unreadable sectors are remembered.

## The index

While a replica runs, the index is in memory, so its damage needs no peer. At a start, a damaged partition takes the locations and deltas of up to 1,024 leaves with it.
It was first fetched like one large leaf, which works on a quiet cluster and rarely under writes, because one changed entry changes its hash. So damaged partitions on all replicas needed a restore.
The index now has [parity](index-parity.md), and the fetch is the fallback.

The manifest is small and no peer has it, so its file holds two copies.

## The scrubber

It reads segments in sequence and checks CRCs. A walk of the stubs with full hashing would also find a misdirected write, but makes random reads and misses the index and the footers.
It stores no position, and starts each pass at a random segment. Damage that turns the first byte of a frame into the marker of a zeroed one is found only by a read.

## Measurements

Four voters with 64 B of memory a document plus 256 MiB, and one flipped bit in another loaded segment of each. Each row is one run of `benchmarks/maintenance.sh`, on cores with a load average of 50 to 115, so only the counts mean anything.

| Documents | Load | Bytes fetched by each voter | Recoveries and syncs | Failed calls |
|---|---|---|--:|---|
| 0.85 million | 500 writes/s, 50 feeds/s | 5,873; 3,033; 2,998; 6,165 | 0 | 0 of 82,952 |
| | | 2,055; 1,110; 6,737; 4,070 | 0 | 0 |
| | | 4,552; 3,886; 2,998; 5,463 | 0 | 0 |
| 9.7 million | 2,000 writes/s, 100 feeds/s | 946; 465; 3,268; 4,734 | 0 | 0 of 314,837 |
| | | 3,106; 11,606; 2,514; 5,920 | 0 | **858** |
| | | 5,893; 4,036; 3,053; 2,059 | 0 | 0 |

The 858 were refused; the three sampled were writes, as overloaded. They fell within the scrubbers' first pass, which ran at 16 times the default rate, and the cause was not established.

An earlier run of the smaller state with 2,000 writes/s fetched 3,644 to 8,948 bytes. It exceeded the capacity of those cores, and 17% of its calls were refused.
The share of the write capacity that these loads took was not measured.

In a cluster of 1,000 profiles that gained 1,000 more, a stopped replica lost every segment, and had its state open 40 ms after its start, without a sync. The new keys had probably left the old subtrees whole.

`faultcheck run --scale 0.05 --seed 7 --memory 128MiB --read-rate 30 --write-rate 300 --kinds 'damage*,takedown*,corrupt-state,corrupt-checkpoint' --faults 32` passed, with no failure among 89,511 calls.
Its crashes are SIGKILL. The store's own tests drop unsynced writes before each file operation of a repair and of a purge.

In a later review, four voters with a state of a few MB were killed together under writes, and each got random damage before the restart. With one or four damaged sectors each, all 40 restarts recovered.
With ten each, the first did not: two voters had lost the same leaf, and the other two its partition.
