# Tuning the whole replica

## Problem

The [baseline](baseline.md) served about 310 feeds per server CPU second, with stalls of over a second, and a cluster that got
its load from the first second stayed overloaded. The join index made feeds cheaper and writes dearer. With it, a replica on
4 cores executed only about 10,000 writes/s.

All runs use Kuroshio on a 32-vCPU AMD EPYC KVM guest with 125 GiB. **Loaded** means one replica and its generator on a
machine with a load average of 35 to 100 from other work, where only large differences and the shares of a profile mean
anything. **Quiet** means four replicas and the generator on a machine that ran nothing else, on a host with other tenants.
Most figures here are single runs, and several changes were measured only together; each section says which.

## Cold start: page loads

Loaded, scale 0.01, 20 GiB, 2,500 feeds/s and 20,000 writes/s offered: the replica executed about 5,000 writes/s, and 40% of
its CPU time went to loading pages. Two thirds of a load was Pebble's point lookup. After 70 s only 4.9 of 9.2 GB were cached.
The preload used the same lookups on a quarter of the processors, and took the trees in name order, so it began with the
three trees of likes.

It now reads each 4 MB subtree through one Pebble iterator, on half of the processors, smallest trees first.

| Loaded, scale 0.01 | Pages loaded each second | Goroutines | For each goroutine |
|---|---|---|---|
| Point lookups, beside traffic, demand loads included | 43,000 | 2, and the readers | |
| Iterator, no traffic | 178,000 | 6 | 30,000 |

The two rows differ in more than the iterator, so this is not its own gain. Loading everything now takes 32 s there. The
status reports `preloading`, and `bench` waits for it. Readiness does not wait: a restarted replica is correct at once, and a
cluster that lost power should not stay down for a minute. So a cold replica under full load still falls behind.

## Page faults and huge pages

That first run also took 4.1 million page faults, and in these guests the first write to a page costs 8 to 70 µs. The heap now
asks for transparent huge pages, and is grown to its working size after the preload.

| Loaded | Small pages | Huge pages |
|---|---|---|
| Page faults each second under writes, while the heap grows | 80,000 | 2,700 |
| Proving a feed, scale 0.005, four runs side by side, µs | 168, 181, 189, 232 | 148, 158, 161, 194 |

My first prefault failed. It ended with a forced collection after the runtime's own, and within ten seconds the resident size
had fallen from about 21 GB to 13 GB: the runtime retains only what was in use at its last collection. The same rule means that a
replica that is idle for two minutes releases the memory again.

## Stalls: the garbage collector

Sampling a replica every 200 ms showed that each stall of execution coincided with a mark phase, and none with a checkpoint.
A write allocates about 36 KB, mostly page copies, so a collection comes every 8 to 20 s. Marking follows every child pointer
of every inner page, also those of retained old heights, and each one is a cache miss.

| Loaded | Mark phase | Marking by allocating goroutines | Write p99 |
|---|---|---|---|
| The runtime's trigger, 11 GB live | 1,369 ms | 2,354 ms | 7,569 ms |
| The runtime's trigger, 2.2 GB live | 677-718 ms | 4-1,096 ms | 2,040 ms |
| Started with a fifth of the headroom left, 2.4 GB live | 245-469 ms | 0-57 ms | 639-946 ms |

The middle column is the change's own effect. The last row also has huge pages, parallel commits and 32 processors in place of 8.

All replicas allocate alike, so a fixed trigger should make a whole quorum collect at once. The trigger is now random, between
60% and 85% of the headroom. Quiet, in the first 20 s at 2,500 feeds/s and 20,000 writes/s, write p99 was 545 ms before and
332 ms after, and read p99.9 29 and 18 ms: one run each.

I expected idle mark workers on 32 processors in each of four processes to be the remaining cause, and tried `GOMAXPROCS=8`.
It was worse: read p99 30.5 against 10.9 ms, write p99 713 against 332 ms, and 4.2 against 3.8 cores.

## The cost grows during the first minutes

Quiet, a replica that serves no reads used 3.1 cores in a cluster's first run, 4.2 in the second, and about 5 later. I blamed
compaction, and raised Pebble's base level from 32 MB to 1.5 GB so that the last level would be rewritten less often. The
second run then took 4.3 cores, so the change was dropped. Profiles of three consecutive 25 s at 15,000 writes/s, loaded, show two causes:

| CPU seconds | First | Second | Third |
|---|---|---|---|
| Compaction | 3.6 | 7.1 | 12.3 |
| Marking | 9.5 | 12.9 | 13.6 |
| Updating pages | 19.3 | 20.0 | 20.4 |
| Total | 73.1 | 83.5 | 90.1 |

Neither is solved. Any figure from a new cluster, the baseline's too, is better than the steady state.

## Smaller changes

- **Parallel subtrees.** A commit took as long as its slowest tree. A page with 1,024 or more changes below it now updates its
  children on separate goroutines. Not measured alone. It cannot save CPU time, and on the quiet machine CPU time was the limit.
- **The generator** spent 8% of its time growing the stacks of new goroutines and 5% collecting a heap of tens of MB. It now
  reuses its readers and holds 256 MB of ballast. Quiet, at 2,500 feeds/s and 20,000 writes/s, reuse took it from 2.60 to 2.47 cores.
- **Checkpoints** now count the longer of a block's signature check and execution toward the replay time, not their sum. Not measured alone.
- **Pins in the primary index** took the p99 proof under live writes from 101,887 to 74,239 bytes.

## A lagging leader

With one replica executing 3 s late, 20,000 writes/s fell to 2,632 while the replicas were idle. Choosing the replica showed that a
follower is harmless and the leader is not: it paces blocks by its own certificates, and the delay equals `maxExecutionLag`, so it
never hands over. With that constant at 2 s, a leader lagging by 3 s failed no call at 8,000 writes/s (write p99 664 ms), and the
consensus tests pass. The change is not applied, because it has not been through the fault runs. It also only moves the threshold; pacing by
the quorum's execution would remove the cause.

## Where the time is now

Loaded, scale 0.002, everything cached, one replica. A write, of 157 µs:

| Part | Share |
|---|---|
| Copying and hashing pages | 30% |
| Signatures | 17% |
| Compaction, and checkpoints | 9% and 4% |
| Execution, without the commit | 13% |
| Marking and sweeping | 8% |
| Intake, receipts, scheduling and the rest | 19% |

A feed, of 237 µs:

| Part | Share |
|---|---|
| Encoding the proof | 32% |
| Finding the entries in the trees | 20% |
| The executor | 11% |
| Sending | 11% |
| Waking and parking threads | 15% |
| HTTP and the rest | 11% |

No function has more than 8% of a write's profile, and apart from system calls none has more than 8% of a feed's.

## Considered and not built

- **Recycling pages outside the Go heap** would remove allocation, marking and sweeping, about a fifth of a write, and with them the
  stalls. But every key and value that a reader holds points into a page, so one missed reference would be a wrong answer.
  [page-memory.md](page-memory.md) later built it, and removed the prefault and the early collections described above.
- **Copying child pointers without write barriers** helps only during a mark phase, and relies on the collector's internals.
- **Reusing encoded fragments** would help the first page of hot topics only until their next like, which is nearly every block.
- **A block interval of 200 ms** would share more upper pages, but adds up to 100 ms to each write.
- **Dropping the stored hashes of short entries' pages** would save an estimated 1.6 of 9.2 GB, and make each lookup of a viewer's
  like rehash a page.

## The steady state on an idle guest

Commits 5b5307e to 48b18f2, four replicas and the generator on 32 vCPUs, scale 0.01, 24 GiB each.

**Steal time decides the tail.** One series of sixteen runs at 2,500 feeds/s and 20,000 writes/s had a read p99 of 35 to 1,720 ms in its first
eight runs and 8.6 to 13.6 ms in the rest, and its vCPUs waited 2,056 s for the host. A second series,
with 49 s of waiting, had 8.3 to 10.9 ms from its first run on. `scenarios.sh` now prints each run's steal time.

One profile of the reading replica at that load, 34.5 CPU seconds in 10 s:

| Part | CPU seconds |
|---|--:|
| Commits: copying and hashing pages | 13.9 |
| Of that, allocating pages, mostly the first store to one | 3.7 |
| HTTP, with 25,000 feeds and the intake of writes | 5.1 |
| Signatures | 4.9 |
| Compaction; 9.0 and 7.4 in two other profiles, three quarters of it in `write` | 1.9 |
| Execution's own goroutine, and its parallel chunks | 1.5, 1.3 |
| Checkpoints | 1.2 |
| The scheduler | 1.2 |

The execution stage was busy 48% of the time. With 50,000 and 60,000 writes/s offered to that cluster in its fourth minute, it was busy 98% and 94% of
the time and executed 43,000 and 22,000 writes/s, on under 6 cores. In the second case, clearing the headers of new pages took 7.6 of 58 CPU seconds,
which suggests page faults on memory that the guest had never used.

| Tried | Result |
|---|---|
| `GOMAXPROCS=6` for each replica, on a second cluster in the same guest | Worse in the one profile that the run left: 9,700 writes/s on 4.8 cores, 10.4 s of them clearing page headers. The run hit its time limit, and its steal time was eight times as high. |
| `GOGC=800` for the generator, in case its collections limit the read rate | Inconclusive: steal time varied from 1.4 to 9 cores between the runs, and no run of either setting held 13,000 feeds/s beside the writes |

In those overloaded runs the replica built 99.5% of its responses within 12.8 ms of reading the request, while the generator saw a p99 of seconds.

## The peer comparison, repeated

The same command ran twice on the same guest, each time with nothing else running in it. The second run was slower for every system, although the peers'
code had not changed. Other tenants of the host are the likely cause; that was not measured.

| | aee9b82 | 5e0c62b |
|---|--:|--:|
| Build a feed, µs: proofjoin, go-ethereum trie, Pebble | 35, 743, 180 | 77, 1,925, 543 |
| Ratio to those two | 21, 5.1 | 25, 7.1 |
| Verify, µs: proofjoin, go-ethereum trie | 119, 976 | 216, 1,972 |
| Ratio | 8.2 | 9.1 |
| Likes/s with the peers' indexes: proofjoin, the best verified peer | 88,601, 44,707 | 38,863, 25,461 |
| Ratio | 1.98 | 1.53 |

So the higher ratios of the reads show no gain. The lower ratio of the likes could have been a regression, so the two commits alternated with
`-systems proofjoin-peer-indexes -scale 0.25 -feeds 100 -blocks 10` on 2 pinned vCPUs of a busy guest. aee9b82 applied 43,208, 48,500 and 51,026 likes/s, and
5e0c62b 46,065, 47,402 and 48,022, which shows none at that scale.
