# Overlapping execution, disk reads and hashing

## Problem

One stage executed and committed each block. Under overload it was busy 94 to 98% of the time while the replica used under 6 cores,
so a cluster stopped at 30,000 writes/s. With data on disk, its reads also took turns with its hashing.

Figures are from 3 cores of a 32-vCPU AMD EPYC KVM guest with heavy other load, with `workloads/large-app.json`.

## Where the time goes

One replica that also receives all writes, at 12,000 writes/s and scale 0.001, on the store of the first release:

| Part | µs a write |
|---|--:|
| The store's commit and checkpoints | 56 |
| Signatures, of which 12 decompress the two points | 33 |
| Execution, its lookups and building the entries | 14 |
| HTTP, admission, the pool, consensus and the runtime | 17 |

## Prefetch by executing twice

Commit `a3d41c7` ran the next block on an older snapshot, and loaded the leaves of its changes in place of committing. That finds
every key with the machine's own code, where the first release guessed them from the operations. But it doubles execution exactly
when the replica is behind, and the real execution still waited for the previous commit.

## Execution against an overlay

The dry run is now the real one. It reads the previous block's list of changes over the newest snapshot. Applying a change twice is
harmless, so it does not matter whether that commit has ended, and the two need no lock. The hash map and the sorted order of a tree's
changes are built at its first lookup and scan. A replica that keeps up has no commit running, and builds neither.

    go test ./internal/state -run none -bench Execute/mix -benchtime 1x -args -workload ../../workloads/large-app.json \
        -scale 0.001 -blocks 40 -block-writes 2000 -overlap=false

| Two alternating runs, without signatures | Writes/s | CPU µs a write |
|---|---|---|
| In turn | 32,431 and 31,580 | 56 and 56 |
| Overlapped | 51,389 and 42,542 | 49 and 59 |

At first a block above the [work limit](work-limit.md) of one commit ran alone, which removed the overlap from the heaviest workloads and
from the largest blocks of an overload. Now the unit of the pipeline is a part of a block. Only a membership change drains it.

To see what `TestOverlappedBlocksGiveTheRootsOfSequentialOnes` can detect, I disabled one part of the overlay at a time. Of 30
histories, 29 failed without its results, 30 without single lookups, 20 without descending scans and 13 without ascending ones.

## Several prefetches at once

With the reads inside that stage, it was the limit on disk: 62 ms for a block of 900 writes and 2,370 leaves. They form about 15 dependent rounds.

| Round | Leaves | ms |
|---|--:|--:|
| Accounts and named documents | 507 | 11 |
| Liked posts | 272 | 12 |
| Referrers and targets of the three pin paths | 290 | 14 |
| The other changed entries | 1,290 | 22 |

The small rounds cannot fill a disk's queue. So the dry run came back in another role: a block that finds an earlier one unexecuted starts one at
once, and up to three run together. In one overloaded run each at scale 0.004 and `--memory 900MiB`, that gave 4,467 writes/s for 3,868, and a
write p99 of 2.4 s for 7.1 s, at 4% more CPU a write. Three contended cores limited both.

## Keeping the disk busy

With the node store, [a fleet](time-use.md) left its disks idle for 38% of the time. Execution's dependent rounds waited behind the large batches of the previous block's commit, and nothing but those rounds read while that commit hashed.
So execution's reads start before the other waiting ones, and a group that had to wait for the previous commit loaded its leaves meanwhile. Its commit then searched for them a second time.

The measurement used a model of a slow disk: files in tmpfs, and a sleep in each batch for 0.5 ms after a queue that serves 30,000 reads/s. Two replicas with 16 million documents and 1,300 MiB ran at the same time, each with its own
such disk, and were offered 14,000 writes/s and 1,250 feeds/s.

| Writes/s, in each pair | Before | After |
|---|--:|--:|
| Both changes; they were not measured apart | 7,382; 7,694 | 7,793; 7,794 |
| On top of those, 2 blocks in the flow window in place of 4 | 7,902 | 7,887 |

That is 1 to 6%, and the disk is still idle for a quarter of the time. Execution is now the limit: a block of 700 writes takes 75 ms there, in about 12 rounds, of which the three pin paths take half.
The second row did not make the blocks much larger, which was not traced. Not built: reading the first round of each pin path beside the liked posts, which I estimate at 5%.

## Loading ahead of both stages

[The fleet](time-use.md) then took 14,300 of 20,000 writes/s, with both stages 85% busy. In its traces the commit stage waited for leaves in 51% of the time, and for the trees' hashing in 23%. Of that wait, two thirds were in the commit's
own search for leaves, which ran for a group that had not waited, and again for one that had. Execution waited for named documents and liked posts in 43% of the time, and for pins in 32%.

Two changes give **10 to 16% more writes/s, and the disk is then the limit.** A deeper pipeline, a deeper queue and further priorities gave nothing beyond the noise. This gain alone would take the fleet to about 16,500 (an extrapolation), so the rest has to come from fewer reads.

| Change | What it does |
|---|---|
| One search | Every group starts its loads when its execution ends, after those of the group before. The commit builds its batch meanwhile, and does not search again. It misses 0.02 leaves a write, in place of 0.01, and reads those with the priority of execution |
| Named documents | While a block waits for execution, the signature stage loads its accounts, the documents that it names and the liked posts. Those are a quarter of the writes' reads, and the only ones that need no execution, so they fill the disk's idle time. The block's allowance bounds their bytes |

### Method

One replica on 9 cores of an otherwise idle 32-vCPU AMD EPYC guest has `large-app.json` at scale 0.02 in 2,400 MiB, and is offered 3,300 feeds/s and 32,000 writes/s. The ninth core stands for the intake of all writes, which a fleet shares.
Separate runs differ by more than these changes. So one process switched between the variants every 3 s, forwards and backwards in turn, and the last 2.3 s of each turn count. A figure is the mean of 5 or 6 turns, from 28 s after the first write on.
*The slow disk* also delays each batch by 0.5 ms after a queue that serves 65,000 reads/s. The disk is *underused* while fewer than 16 reads are in progress.

| Writes/s | First run | Second run | The slow disk | `large-app-cold.json`, 1,500 feeds/s | Disk underused, in the four |
|---|--:|--:|--:|--:|--:|
| Before | 18,600 | 18,047 | 15,372 | 18,034 | 30, 27, 32, 22% |
| One search | 19,181 | | 16,414 | | 28, 33% |
| **And named documents (chosen)** | **20,493** | **20,854** | **17,844** | **20,889** | 20, 19, 27, 12% |
| Those in a pool of their own, behind the commit's reads | 20,763 | 21,330 | 17,853 | | 17, 15, 22% |
| That, and execution two blocks ahead of the commit | 20,153 | | 17,252 | | 15, 22% |
| That, and spinning for the allocator's mutex | 20,161 | | 17,980 | | 14, 22% |
| The chosen one, with 448 reads in progress in place of 256 | | 21,839 | | 20,929 | 22, 17% |

In the second run, single turns had 16,800 to 19,600 before and 20,100 to 22,200 after. The disk went from 58,000 to 64,000 reads/s, and the replica from 6.3 to 6.7 cores. A batch of a feed's reads took 1.39 ms in place of 1.27.

An earlier pair of runs, with turns of 5 s, **showed no gain**: 18,348 before and 17,753 after, and 11,402 and 10,299 on a slow disk. The host held back its cores for 101 and 369 s in those, against at most 2 s in the table's, and every variant fell to
about 10,000 in one of them after two minutes. I did not trace whether the host or the cleaner caused that.

### With less memory

A congested cache can evict a leaf between its load and its commit, which then reads it whole and holds up the evictor. So while the cache is congested, the commit searches again, and no named documents are loaded early.
With 2,500 feeds/s, and 8 and 6 turns:

| Writes/s; leaves that a commit misses, for each write | 740 MiB, which is 13 B a document and 256 MiB | 1,200 MiB |
|---|--:|--:|
| Before | 3,426; 0.50 | 10,520; 0.03 |
| Both changes, always | 3,277; 0.69 | 11,677; 0.08 |
| **Unless the cache is congested (chosen)** | **3,564; 0.35** | **11,359; 0.02** |
| Commits that found it congested | 95 to 100% | 72 to 89% |

The last two rates of each column are within the noise of each other, so the missed leaves decided. With 740 MiB nothing is gained: a write takes 12 reads there, with the feeds. The first table predates this rule, but
in its chosen rows under 2% of the feeds' loads stayed uncached, so the cache was rarely congested.

The rule came from a worse run. A store that was built for 2,400 MiB and opened with 730 took 1,880 writes/s before and 1,229 with both changes, with turns from 300 to 3,000 in all variants. I did not repeat that one.

### What gained nothing

**Execution two blocks ahead** lets one block execute while the next older loads and the one before it is hashed. I expected the most from it. It drew up to 4% more reads from the disk, but needed 3 to 7% more for each write. Execution pins a snapshot that is one block
older, so the cache was congested more often: feeds left 1,900 leaves a second uncached in place of none, and commits waited for memory. [two-block-overlay.patch](prototypes/two-block-overlay.patch) applies to 0eb5aa56, with its differential test.

**A deeper queue** had 131 reads in progress in place of 87, and the same 64,000 reads/s. A batch of a feed took 2.05 ms in place of 1.39. So the millisecond that a read takes is the disk's own queue.

**The scheduler and the locks** are not the limit. A batch that has its records waits 0.2 to 0.4 ms for a processor, after 1.1 ms for the disk, and holds its share of the queue meanwhile, but the deeper queue would have made up for that. On average
0.3 to 2.8 goroutines wait for the allocator's mutex, which coalescing holds for 2.5% of the time. In the fleet's traces, seven eighths of those waits were in loads and not in the commit.

Not built: hashing one tree while another loads. The four trees that have 1.3 of a write's 2.4 reads load together and end together, their hashing is parallel already, and the evictor would wait for the whole of it.
Running two blocks ahead is also an upper bound of that overlap.

## Empty blocks drained the pipeline

In that run a third of the writes were refused while each stage was only half busy. A trace of the blocks showed why. An overloaded leader proposes
a large block when its window has room, and empty ones in between. The stages were joined without a buffer, so an empty block waited for the
previous commit, and the next large block waited behind it. Large blocks never overlapped exactly when it mattered, which the benchmark without
empty blocks could not show. Now a block without changes takes no slot, and the commit stage was 94% busy in the same overload. The rates of those
two runs say nothing, because other load changed the CPU time of a write by a quarter between them.

## Signatures on a non-voting replica

A non-voting replica serves only roots that voters have certified, so their checks cover it. Two things act before a certificate.

- A membership change rewrites the roster and opens connections. So writes that change accounts, the schema or the members are always checked.
- A checkpoint may be uncertified. If such a one precedes a divergence, the replica copies the state from peers.

Executing only the one block again needs a store that can go back to an older snapshot. The replica instead restarts from its
checkpoint and keeps all checks on, so a faulty peer can cause that once.

## Four rounds for all pin paths

Without pins in the primary index, a changed post takes two dependent lookups, and a block about ten rounds: the liked posts and their pins, then for each of three paths a scan, the referrers and their pins, and last the
sampled counts. Under overload a block has only 400 to 700 writes, and each round waits behind the disk's queue, so most rounds cost their latency for a few reads.

The paths cannot simply run together. Their order decides which write pays for a shared document, and where an attempt stops that exceeds its allowances, and so the roots of a released log.

| Option | Outcome |
|---|---|
| Run the paths of one depth together, under new rules | Not built: 7 rounds by my count, and two orders to maintain |
| Start only the owners' scans and the counts early | Not built: 6 or 7 rounds |
| **Predict the reads of all paths from the bodies, and keep their results (chosen)** | 4 rounds: primary entries; all scans and counts, with the pins of those; the referrers; their pins |

The prediction uses the same merge of referrers as the execution. Its results are kept as known values, so no key is searched twice, and the metered steps run as before. It spends at most the group's remaining work, at the usual prices.
It does not predict what a displaced quote changes along `quote.owner`, which then takes its own rounds. My first version scanned in the first round. It then had to assume that each liked post exists, and read the referrers of deleted ones.

One replica on 3 shared vCPUs had `large-app.json` with 8 million documents in 588 MiB, on tmpfs behind a model of a disk: a queue that serves 20,000 reads/s, and 0.2 ms more. It was offered 8,500 writes/s and 100 feeds/s, and each figure covers 15 s after 15 s.

| | Writes/s, alternating | Reads a write | CPU, µs a write |
|---|---|--:|--:|
| One path at a time | 4,809; 5,053; 4,438 | 2.73 to 2.78 | 365 to 392 |
| **Four rounds** | 5,531 (the first version); 5,345; 5,372 | 2.76 to 2.81 | 382 to 396 |

In 28 of 30 random histories with allowances that many writes exceed, each block had the root, the work and the deferrals that 39b53940 computes under its rules. The other two also differ between runs of that release, so they could not be compared.

### Loading still earlier

Once the commit overlapped its own loads, execution's wall time was the limit. The same replica, with a disk of 16,700 reads/s and 9,500 writes/s offered, switched between these variants every 2 s. Each has 10 turns, and a standard error of 140 to 250.

| Also loaded early | Writes/s | Reads a write | Busy: execution, commit |
|---|--:|--:|--:|
| Nothing | 6,323 | 2.10 | 93, 91% |
| **The pins of the named and the liked posts, while the block waits (chosen)** | **7,066** | 2.05 | 90, 91% |
| Those, and their entries in `by_owner` | 6,883 | 2.05 | 86, 82% |
| Those pins, and the likes' own entries when the execution starts | 6,731 | 2.09 | 96, 82% |
| The likes' entries when the execution starts, and the posts' after its scans | 6,322 | 2.11 | 95, 79% |

I expected most from the last, which takes the commit's loads under the execution. It only moves the wait: the execution's remaining rounds then queue behind those loads.
