# Choosing the bundled schema's join index

## Problem

A merged proof of a feed was two and a half times the size of its documents: a mean of 99.6 KB beside 38.4 KB. The join
index removes most of it, but every option adds index entries that each replica rewrites, and a replica applies eight writes
for each feed that it serves. The targets are a median proof of 8 KB, a mean of 16 KB and a p99 of 100 KB.

## Measurements

    go test ./internal/query -run none -bench Feed -benchtime 8000x -count 3 -workload FILE -scale 0.01

The workload is Kuroshio at scale 0.01, about 20 million documents: the same 4,000 requests of its sessions for each option,
with cursor pages, on the freshly loaded data and without live writes. Bytes are exact and do not include the certificate.
Times are the range of three runs on one core, with the pages in memory, on a 32-vCPU AMD EPYC KVM guest with 125 GiB that
had heavy other load. The options ran one after another, so a difference in time of less than about 20% means nothing.

Entries for each write come from the state machine's benchmark of the same write mix, at scale 0.002.
[join-index-maintenance.md](join-index-maintenance.md) has the write CPU.

| Option | Proof: median | mean | p99 | Response: mean | Prove, µs | Verify, µs | Entries for each write |
|---|---|---|---|---|---|---|---|
| No join index | 96,812 | 99,576 | 172,111 | 138,000 | 1,279-1,408 | 1,073-1,103 | 3.92 |
| Embedded values | 58,875 | 49,926 | 99,683 | 88,350 | 309-340 | 531-593 | 6.20 |
| + pins, limit 4 | 12,283 | 20,192 | 99,683 | 58,616 | 170-193 | 317-356 | 6.78 |
| + pins, limit 16 | 6,459 | 14,724 | 99,683 | 53,148 | 154-175 | 251-301 | 7.03 |
| + pins, limit 64 | 4,517 | 10,920 | 99,683 | 49,344 | 133-166 | 224-257 | 7.56 |
| Limit 64 for authors, 4 for quotes | 5,286 | 11,850 | 99,683 | 50,274 | 136-168 | 245-275 | not measured |
| Limit 16, topic index only | 14,795 | 17,630 | 99,683 | 56,054 | 205-210 | 306-334 | 6.63 |
| **Limit 16, also in the primary index** | **6,444** | **13,771** | **68,751** | **52,194** | 159-172 | 269-289 | 7.42 |
| Limit 16, and likes pin `post` and `post.owner` | 6,444 | 14,085 | 80,549 | 52,509 | 159-172 | 271-288 | not measured |
| Limit 16, no index of likes by post | reads do not use that index | | | | | | 6.21 |

Mean proof bytes by kind of page:

| Option | Topic | Author | Liked posts |
|---|---|---|---|
| No join index | 107,326 | 74,355 | 126,377 |
| Embedded values | 60,727 | 17,063 | 72,866 |
| + pins, limit 4 | 22,004 | 6,940 | 72,866 |
| + pins, limit 16 | 14,606 | 5,832 | 72,866 |
| + pins, limit 64 | 9,343 | 5,371 | 72,866 |
| Limit 16, also in the primary index | 14,603 | 5,821 | 49,712 |
| Limit 16, and likes pin `post` and `post.owner` | 14,606 | 5,832 | 57,284 |

## What the numbers say

- Embedded values halve the mean proof and cut the prover's time to a quarter. They also cost the most entries, because
  every like rewrites its post's three entries.
- The p99 is the same 99,683 bytes for every pin limit. It is a page of liked posts, which reads each post from the primary
  index, where there are no pins.
- I expected pins on the likes themselves to fix that tail, since they remove the path to the post. They do less than pins
  in the primary index. The likely reason is that most likes are of popular posts, and only a post's newest 16 likes pin
  it. They would also put pin maintenance on the most frequent write.
- Pins in the topic index alone double the median for 6% fewer entries.
- Dropping the index of likes by post saves 12% of the entries. But then no tree proves a count independently, so the
  option to bypass the join index no longer covers counts, and nobody can list who likes a post.

My first run of this table used the small bundled workload by mistake, about 50,000 documents. Every option with pins met every
target there, with a median of 3.3 to 5.8 KB, so it could not have told them apart.

## Choice

Embedded values, and pins with limit 16 in the primary index and the two timeline indexes.

The first choice left out the primary index. It had the fewest entries among the options that met all three targets, but its
p99 had no margin: under 20,000 writes/s it was 101,887 to 102,911 bytes in five runs. Pins in the primary index cost 6% more
entries for a p99 that is 31% smaller. An app whose users rarely open their liked posts can remove `"primary"` from
`pins.indexes`. One that is short of bandwidth should use limit 64: 8% more entries for a mean proof that is 26% smaller.

## The authors' limit on the segment store

A new post no longer reads its author's pinning posts, only the one that it displaces. That saved 0.14 of 3.80 leaf reads a write at limit 16, and I
expected it to make higher limits cheap. It did not: their cost is the profile edits, 1.4% of the writes, each of which rewrites up to the limit
of cold posts in three trees. Limits 16, 64 and 256 read 3.06, 3.68 and 5.44 leaves a write, and the limit stays 16.
Their proofs had a median of 3,611, 2,790 and 2,481 bytes, a mean of 5,363, 4,295 and 3,760, and a p99 of 32,210, 29,684 and 27,438.

In memory, with blocks of 4,000 writes at scale 0.002, a write's execution and commit took 68 and 67 µs at limit 16, 69 and 65 at 64, and 89 and 82 at 256, in two alternating rounds. A served feed took 191, 181 and 163 µs,
side by side. So 64 is about even in memory, and 256 loses unless there are more feeds than writes.

## With data on disk

The choice again, at scale 0.005 with direct reads and a cache of 5 to 7% of the files: 1,200 writes/s and 150 feeds/s for 42 s, with the viral post scaled
alike. One run each on 6 pinned vCPUs; the figures for each write include an eighth of a feed, and are from the last 15 s.

| Option | Disk | Loads from Pebble | Disk reads | Bytes written | CPU, µs | Read p50 | Proof: median | mean | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| No join index | 1.54 GB | 12.0 | 11.3 | 2.4 KB | 2,209 | 16.0 ms | 84,991 | 88,331 | 162,815 |
| Embedded values | 1.55 GB | 9.5 | 10.3 | 11.7 KB | 2,307 | 9.8 ms | 53,503 | 45,857 | 93,695 |
| + pins, limit 4 | 1.87 GB | 9.6 | 9.9 | 15.7 KB | 1,909 | 4.9 ms | 12,671 | 18,469 | 74,751 |
| Limit 16, not in the primary index | 1.82 GB | 10.6 | 10.6 | 17.5 KB | 1,936 | 4.5 ms | 6,975 | 14,306 | 93,183 |
| **Limit 16** | 2.00 GB | 10.8 | 11.1 | 18.2 KB | 1,916 | 4.4 ms | 6,975 | 13,451 | 67,583 |
| Limit 64 | 2.15 GB | 14.4 | 14.1 | 26.3 KB | 2,405 | 4.8 ms | 4,543 | 9,400 | 59,647 |

The default stays. Up to limit 16, pins save feeds about as many reads as they cost writes. Limit 4 saves 11% of the reads and misses both proof targets, and
limit 64 costs 27% more. The run with embedded values had one stall of 3 s, whose cause I did not find; other work shared the disk.

## Fewer pins, once frequent targets had copies

Limit 4 had missed the proof targets before [copies](frequent-targets.md) existed, and nobody measured it again until 60 voters missed the write rate. Counting loads by their cause then gave
a fifth to displaced posts and profile edits. Pins also enlarge the primary entry of most posts, so fewer of those fit the cache.
[join-index.md](../docs/join-index.md#choosing-the-pin-settings) has the reads: 2.33 a write before, 1.90 at limit 4, and 1.75 without pins in the primary index and with the referrers taken from the scan.

**The bundled schema now has limits of 4, 4 and 8, and no pins in the primary index.** Proof bytes of `BenchmarkFeed`, with the limits of `owner`, `quote` and `quote.owner`:

| Workload, scale | Limits | Median | Mean | p99 | Liked pages, mean |
|---|---|--:|--:|--:|--:|
| `large-app`, 0.002 | 16, 16, 16 and the primary index | 3,611 | 5,363 | 32,210 | 24,675 |
| | 4, 4, 4 | 5,319 | 7,789 | 53,340 | 38,748 |
| | 4, 2, 8 | 5,277 | 7,736 | 53,340 | 38,741 |
| | **4, 4, 8** | 5,257 | 7,698 | 53,340 | 38,748 |
| `large-app`, 0.03 | 4, 4, 4 | 5,370 | 11,070 | 80,296 | 58,340 |
| `many-quotes`, 0.5 | 16, 16, 16 and the primary index | 4,666 | 7,046 | 42,582 | 29,381 |
| | 4, 4, 4 | 8,434 | 12,592 | 83,039 | 58,084 |
| | 4, 16, 4 | 8,182 | 12,424 | 83,134 | 58,196 |
| | 4, 2, 8 | 8,177 | 12,506 | 82,668 | 57,940 |
| | 8, 4, 4 | 7,568 | 11,576 | 83,917 | 58,553 |
| | **4, 4, 8** | 7,578 | 11,926 | 83,039 | 58,084 |
| | 4, 4, 16 | 7,077 | 11,502 | 83,039 | 58,084 |

With 4 on each path, `many-quotes` missed the median's target of 8 KB. I expected the limit of `quote` to decide that, but it is `quote.owner`: few posts have five quotes, and many authors have.
Raising it rewrites more only when an often quoted author edits the profile. I had also feared that deeper trees would raise the median, but the paths to copies do not grow with the data.
The p99 does, by 7 KB for each doubling, so `large-app` would reach 100 KB at about scale 0.2, or 400 million documents (an extrapolation). Pins in the primary index are the remedy, for 8% more reads.

### Referrers from the scan

The scan of `by_owner` returns whole entries, which hold the primary entry and the pins. So a displaced post, or one of an edited profile, needs no further lookup, and its primary leaf is no longer loaded at all.
The first prototype marked such a document as loaded. That would have changed which lookups an exceeded allowance leaves unread, and so which writes a released log defers. A known value therefore
takes part in the rounds like any other. It is not used while a schema change is pending, when the entries of one document can differ in their parts, and so in their work.

### What the lower limits cost the other pages

With live writes at scale 0.025, `large-app` had proofs of 5,151 bytes at the median, 10,726 on average and 80,383 at p99. **Three other workloads now exceed a target** that was set for that one, and a page of liked posts takes half as long again to prove:

| Workload | Proof, KB, before: median, mean, p99 | After | Prover, µs: before, after |
|---|---|---|---|
| `large-app`, 0.002, no writes | 3.6, 5.4, 32 | 5.3, 7.7, 53 | 119, 160 |
| `old-pages`, 0.4, no writes | 7.8, 8.3, 38 | **12.4**, 12.5, 59 | 134, 158 |
| `liked-pages`, 0.4, no writes | 8.8, 16.0, 44 | **12.8, 25.5**, 66 | 131, 201 |
| `many-quotes`, 8 million documents, overloaded with writes | 5.8, 8.9, 58 | **9.4**, 14.9, **103** | |
| `home-timeline`, 0.2, 100 writes/s | 4.1, 4.3, 13 | **13.4**, 12.1, 19 | |

`liked-pages` missed two targets before as well, so it is not among the three. The times are single runs on shared cores, and that of `large-app` is with limit 4 on each path. I had chosen the 8 from proofs without writes, where `many-quotes` met all three targets.
A home timeline reads several posts of each followed author, most of which no longer pin the profile (my reading; not traced). The default follows `large-app`, whose limit is the write rate, and the manual says which apps should raise it.

## The options side by side

| Option | Disk reads for each write | Proof, KB: median | mean | p99 |
|---|--:|--:|--:|--:|
| No pins | 1.49 | 56 | 44 | 90 |
| **Limit 4, not in the primary index** (bundled, but for the 8) | **1.75** | **5.6** | **10.0** | **72** |
| Limit 4 | 1.90 | 5.5 | 9.3 | 50 |
| Limit 16, not in the primary index | 2.13 | 3.7 | 7.7 | 73 |
| Limit 16 | 2.33 | 3.6 | 6.9 | 45 |
| Limit 64 | 3.03 | 3.0 | 5.3 | 40 |

Those are single runs of `benchmarks/disk.sh` with [`large-app.json`](../docs/workloads.md#the-large-app) at scale 0.01 and 1476 MiB, at 4,000 writes/s and 500 feeds/s, whose reads are included.

At scale 0.025, the bundled settings gave 5.2, 10.7 and 80 KB. The p99 is a page of liked posts, which reads the primary index, and it grows with the data. Other traffic has larger proofs:

| Workload | Bundled, KB: median, mean, p99 | Limit 16, also in the primary index |
|---|---|---|
| `old-pages.json` | 12.4, 12.5, 59 | 7.8, 8.3, 38 |
| `liked-pages.json` | 12.8, 25.5, 66 | 8.8, 16.0, 44 |
| `many-quotes.json`, under writes | 9.4, 14.9, 103 | 5.8, 8.9, 58 |
| `home-timeline.json`, under writes | 13.4, 12.1, 19 | 4.1, 4.3, 13 |
