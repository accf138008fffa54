# The read path

## Problem

A feed of 52 KB cost a replica 237 µs, against an estimated limit of 45. Building it was 15 times as fast as the best verified
peer and 4.6 times as fast as unverified Pebble, where the targets are 20 and 8.

All times are from 4 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest whose other vCPUs were busy. The same code varies by a factor of
1.8 from one minute to the next there, so separate processes could not show a gain of 10%. Instead, a scratch program linked the old
and the new packages, ran them on one store in turns of 50 requests, three passes over 3,000 requests, and compared their proofs
byte for byte. No proof differed. The data is Kuroshio at scale 0.005, with huge pages, unless a row says otherwise.

## A wrong guess: cache misses

The roofline treated a feed as 600 cache misses and one copy. But a feed that had just been proven, and so was in the CPU's caches,
still took 75% to 90% of the time. The prover is bound by instructions and mispredicted branches. Unit costs that I measured:

| | |
|---|---|
| Clock, and instructions per cycle for a row of no-ops | 3.05 GHz, 4.4 |
| A random branch, half of them mispredicted | 6.7 ns |
| A dependent cache miss, with huge pages in the guest | 342 ns |
| A prefetch of a random line, in a batch of 4, 16 and 64 | 65, 34 and 22 ns |
| Reading 2 KB after prefetching it, in a batch of 16 | 314 ns, where cache hits would take half that or less |

So a prefetch that misses the TLB stalls, and the CPU seems to drop prefetches that come faster than memory answers. The guest has no
performance counters, so the second is an inference.

## The prover

Each cell is the old time divided by the new, against the row above it.

| Change | Sessions | Even topics | Pages of 20 | Liked posts | Join index bypassed |
|---|--:|--:|--:|--:|--:|
| Reads mark the nodes that they open | 1.21 | 1.29 | 1.26 | 1.25 | 1.52 |
| Word-wise decoding, and a leaner lookup in the executor | 1.12 | 1.12 | 1.08 | 1.08 | |
| A scan prefetches two leaf pages ahead, not 16 at once | 1.12 | 1.08 | 1.04 | | |
| Page headers are prefetched in batches; one search for both bounds of a range | 1.03 | 1.01 | 1.02 | | 1.10 |
| **All, measured directly at scale 0.002** | **1.53** | **1.57** | **1.43** | **1.52** | **1.71** |

| The last row, µs | Sessions | Even topics | Pages of 20 | Liked posts | Join index bypassed |
|---|---|---|---|---|---|
| Old | 113, 124, 115 | 160, 143, 184 | 35, 35, 35 | 272, 252, 202 | 691, 681, 883 |
| New | 74, 81, 75 | 102, 92, 116 | 24, 24, 24 | 179, 165, 133 | 408, 408, 504 |

**Marking.** The prover recorded each key and range, sorted them, and searched every tree a second time while it encoded. Now a read
sets bits in one word for each page that it passes, and the encoder compares no key. Adjacent keys with a long common prefix, such as
a viewer's likes, travel as one search until a crit bit separates them. A lookup whose result nothing reads waits for the others, so
searches of different trees overlap their misses. The randomized test against the reference prover passed unchanged.

**Word-wise decoding** is several changes that were measured only together: lengths without a branch on their number of bytes, crit
bits and string escapes by the word, a fixed-length copy of short parts, constants of a key encoded once, and no rows for a lookup
that nothing reads.

The batched headers gain more without huge pages: 1.09 for sessions.

## What failed

| Attempt | Sessions | Even topics |
|---|--:|--:|
| Profile-guided optimization | 1.00 | 0.97 |
| Prefetching leaf pages into the second-level cache only (`PREFETCHT1`) | 0.86 | 0.88 |
| Prefetching only the part headers in the scan, and the bodies in the encoder | 0.93 | 0.96 |
| An encoder that does not branch on which child is pruned, and defers right siblings to one copy | 0.98 | 0.99 |
| An encoder with the node format inlined, on raw pointers | 1.01 | 1.02 |
| A separate small loop for chains of nodes with one pruned child | 1.00 | 1.02 |
| Slicing the primary key at a fixed offset, and a tighter loop over runs of searches | 1.01 | 1.01 |
| Prefetching the next opened page in the encoder | 1.02 with the join index bypassed | 1.02 to 1.06 for 1,000 authors |

The first and fourth rows compare ratios from two runs. The encoder is still a fifth of the prover, and I expected a third of that from
each of its three rewrites. Each one traded branches for instructions or the reverse: the Go compiler keeps few of the loop's variables
in registers, and entering a page costs a chain of dependent loads in any form. None was kept. Assembly for the encoder and the search
might gain 15% to 20% of the prover, or 10% of a served feed, for a second copy of both; it was not built. Nor was a proof format
whose inner nodes take their prefix from a leaf below, for an estimated 7%.

## Serving

One replica on 2 vCPUs at 2,000 feeds/s and scale 0.001, without writes, and the generator on 2 others. The figure is the CPU time of
all the replica's threads for each feed.

A request caused 2.5 context switches. Each system call of package `net` wakes the runtime's monitor thread if that sleeps. The monitor
then polls every 20 µs, finds the send still running, and starts another thread for its processor. A client's socket never blocks, so
the connection now makes raw system calls. `fasthttp` uses `writev` only on an unwrapped connection, so `MSG_MORE` joins the writes of
a response instead, which also joins its four TLS records.

| Connection | Plain, µs | TLS, µs | Context switches |
|---|---|---|---|
| Package `net` | 281, 267, 276 | 316, 347, 343 | 2.4 to 2.7 |
| **Raw system calls** | 216, 224, 225 | 257, 239, 245 | 0.9 to 1.0 |
| The same, and a deadline is set only before a wait | 184, 210, 233 | | 1.0 |

I expected the three deadlines of each request to wake threads too. The count of switches shows that they do not, and the difference is
within the noise, so the last row was dropped. A replica that also takes writes has fewer idle threads, so its gain is smaller; that was
not measured separately.

With the prover's changes, at scale 0.002 and 2,500 feeds/s, a feed went from 293, 290 and 291 µs to 223, 174 and 176. On a quiet
machine it went from 119, 111 and 119 µs to 75, 73 and 76. A profile of that has 25% in the encoder, 28% in searches and scans, 11% in the
executor, 19% in the send, 7% in the scheduler and 10% in the rest of HTTP.

## A timeline of 1,000 authors

Marking took it from 4.3 to 2.5 ms at one million documents, in one pair of runs. From disk it was far worse, because its scans read
3,000 pages in turn. At three million documents:

| Scans are prefetched together | From disk, ms | In memory, ms |
|---|---|---|
| Never | 362, 322, 289 | 1.86, 1.59, 1.57 |
| Always, 64 at a time (another run: 288, 342, 383 without) | 89, 133, 111 | 2.21, 1.96, 1.92 |
| **Once one of them has missed the cache** | 110, 103, 104 | within 2% of never |

The scans of a join, one for each parent row, still read the disk in turn.

## Verification

Over half of it is SHA-256 in the standard library, and no other function has more than 8%. The changes above gained 1% to 3%. It is
about 60% of a load generator's 460 µs for each feed, and `net/http` is most of the rest; neither was changed.

## Result

On a quiet machine, a feed is built 21 times as fast as by the best verified peer, and 5.1 times as fast as by unverified Pebble. The
second target, 8, would need 22 µs in place of 35, and no function of the profile has more than a seventh. The earlier ratios, 15 and
4.6, were measured under heavy load, so they do not show the gain; the alternating runs above do.

## The join prover

The executor and the splitting of entries were a quarter of the time to build a feed. A prototype had gained 15 µs with a prover for feeds alone. A scratch program
ran the variants on one store in turns of 50 of 6,000 recorded requests, at scale 0.001, and compared their proofs. The machine's speed drifted between 63 and
128 µs a feed, and the ratios by about one point. Each is the time relative to the executor's, in three passes.

| Change, with those above it | All | Topics | Authors | Liked posts |
|---|--:|--:|--:|--:|
| Follow each row's pins at once, and keep no rows | 0.97 | 0.98 | 0.95 | 0.96 |
| Do so during the scan, entry by entry | 0.92 | 0.92 | 0.88 | 0.96 |
| Prefetch one leaf ahead, not two | 0.91 | 0.91 | 0.87 | 0.96 |
| **Prefetch a share of that leaf for each entry** | **0.83** | **0.83** | **0.78** | **0.95** |

- **I expected the first row to be the gain**, and it is the smallest. The scan was waiting for memory: 50 KB of leaves arrive at about 5 GB/s, and a burst of a hundred
  prefetches stalls the processor until most are answered. The join prover matters because it gives the processor work to do between small bursts.
- No gain: sorting the viewer's like keys or all looked-up keys (1.00), shares of the leaf after the next (1.02), and smaller batches of the searches' prefetches (1.00).
- **Pages of liked posts stay at 2.4 times the mean.** They are 100 lookups of posts, so their time is in the searches and in encoding those paths. Pins in the
  index of likes would remove both, at a cost for every like; that was not built.

## Under writes

A feed took 183 µs on the event loop, against 80 to 100 for its proof in a benchmark without writes. Two replicas, old and new, ran side by side on 2 vCPUs at scale 0.002,
each with 2,000 to 2,500 writes/s and 2,500 first requests of sessions a second. `perf` attributed the samples, in one run for each change.

| µs for each feed | All | Expanding groups | Other searches | Scan | Encoder | Send |
|---|--:|--:|--:|--:|--:|--:|
| Before | 183 | 25 | 24 | 29 | 41 | 32 |
| Expansions survive commits | 169 | 11 | 24 | 30 | 41 | 32 |
| Shared proofs | 155 | 11 | 23 | 18 | 31 | 31 |

**Expansions.** A write to a bucket dropped the expansions of all its groups, and the active viewers are the active likers. A read of a certified snapshot, which is a block
or two old, also could not cache one in a bucket that had changed since. The rest of that column is the first read of each viewer: about 60 hashes for each group. Hashing only the pruned
siblings would save little, because a search that leaves a group prunes nearly all of it.

### Shared proofs

No function had more than a ninth of a feed, so the remaining way to save much was not to build the proof. All of it but the tree of the viewer's likes is the same for everyone who reads one page at
one root. A hit takes about 31 µs, nearly all for those likes, and a miss about 150. A cache of whole responses for a second would hit more often, and make answers older.

**The gain depends on the scale, and the benchmark's flatters it**, because it has only 1,000 topics. A simulation of the workload's pages, with 10 roots a second and 1,024 slots, gives these hit rates.
It counts every request, although one for a delta never hits.

| | Unlimited memory | **Direct-mapped, stored on the second miss** (chosen) | Stored on every miss | Four ways, second miss |
|---|--:|--:|--:|--:|
| Scale 0.005, 25,000 feeds/s | 58% | 52% | 51% | 55% |
| Scale 0.005, 2,500 feeds/s | 31% | 28% | 30% | 29% |
| 200,000 topics, 25,000 feeds/s | 18% | 15% | 13% | 15% |
| 200,000 topics, 2,500 feeds/s | 5% | 4% | 5% | 4% |

Storing on every miss copies the proofs of 49 to 95% of the reads, against 11 to 35%. So a large app at its usual rate gains almost nothing, and loses almost nothing. The cache is for a hot page.

### Prefetches, again

Both versions in one process, in turns of 25 of 6,000 requests. Each cell is the old time divided by the new, and repeats within about 0.015.

| Change | All | Liked posts |
|---|--:|--:|
| Searches prefetch into the second-level cache | 1.03 | 1.06 |
| **That, for their entries and the scans too, and two more lines of each header** (chosen) | 1.03 to 1.04 | 1.07 to 1.09 |
| That, and the encoder prefetches the headers of opened children | 1.05 | 1.11 |
| A run of searches remembers its shortest shared prefix | 1.02 | 1.00 |
| That, and a search that leaves the tree prefetches the two hashes there | 1.01 | 1.02 |
| Batches of 32 searches, not 256 | 0.98 | 1.00 |

The second-level cache had been a loss for whole leaves in one burst. It wins for scattered lines, of which the first-level cache admits too few at once. The third row is within the noise of the second.

**Pages of liked posts stay at about 2.1 times the mean.** Their proofs are 3.2 times as large, because 100 likes point to 100 distant posts, and no part of their profile stands out. They are never shared.
