# Workloads for comparing stores

## Problem

The store's targets name seven workloads at 64 B of memory a document. Six existed. The seventh, deletions across the history, could not be expressed:

- An unlike removed one of the process's last 10,000 likes, whose pages are still cached. No write ever deleted a stored like.
- `delete_target` with `recent_probability` 0 reaches old posts, but by the skew of likes, so it repeats its targets. A repeated deletion changes nothing and
  would count as a write. Flattening that skew changes the dataset too.

## Options

All were decided by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Choose from the model's index of all likes | Exact, but 4 bytes a like and an enumeration before each run, also with `--samples 0` |
| Draw a post by popularity and list its likers | The draw favors the longest lists, which have up to a tenth of all users |
| Draw a post by popularity, and jump to one draw of its likers' stream (chosen) | The stream is a counter, so the jump is one multiplication. Each of the first `count` draws is a liker, whether or not it repeats an earlier one. |

The chosen draw favors frequent likers and can repeat, so a set of the process's deletions rejects repeats. Posts are drawn uniformly and use the same set.
A test applies 30,000 deletions to the model, and each removes a document that exists. The new fields consume no random number at their default, and a test
holds the documents and traffic of all 15 released files to digests that the generator of 57db603 computed.

## The baseline

Today's `bench` sends query version 2, which 57db603 refuses, and that release's `bench` and `cluster init` refuse unknown fields. Sending the old protocol would be code
that only keeps an old program running. The generator's traffic does not depend on the SDK, so five of its files compile in the old tree unchanged. No replica runs them:

```sh
mkdir baseline && git archive 57db603 | tar -x -C baseline
git archive 9dcf660 internal/bench/workload/{spec,validate,random,writes,deletions}.go | tar -x -C baseline
(cd baseline && go build ./cmd/proofjoin) # OLD_BINARY is baseline/proofjoin
```

## A first run

This only shows that all seven run at 64 B a document and agree with the model. The load is far below the capacity, and both binaries have the old store.
One run each, with the replica on 2 vCPUs of a busy Intel guest:

    DOCUMENTS=2200000 REPEATS=1 benchmarks/disk_workloads.sh OLD NEW -- --samples 300 --read-rate 100 --write-rate 1000 --warm-up 2s --duration 8s

Each cell is 57db603 with the five files; then the commit that added them. Every run held its rates, and 0 of its 300 answers were wrong.

| Workload | Reads a write | KB written a write | Disk B a document | Peak resident MiB, of 134 |
|---|--:|--:|--:|--:|
| `many-quotes` | 10.6; 10.4 | 12.8; 12.3 | 354; 354 | 129; 130 |
| `old-likes` | 9.9; 9.4 | 11.8; 11.4 | 283; 286 | 126; 127 |
| `old-pages` | 8.2; 8.5 | 10.9; 9.7 | 285; 280 | 137; 128 |
| `liked-pages` | 10.0; 9.7 | 9.0; 8.8 | 276; 275 | 127; 128 |
| `many-profile-edits` | 22.1; 24.6 | 26.8; 27.6 | 346; 352 | 144; 142 |
| `large-profiles` | 18.6; 18.9 | 26.6; 27.8 | 1133; 1136 | 141; 139 |
| `old-deletions` | 11.6; 11.3 | 16.5; 15.4 | 301; 301 | 135; 135 |

At so small a `memory`, the cache gets a smaller share of it than at 2.4 GiB, so these reads overstate those at full size. `large-profiles` is three times the store's target of 350 B a document.

## The five slowest workloads, after the work on the write cost

One replica on 3 shared vCPUs, with its files on tmpfs, so the processors are the limit and not a disk. It had 64 B a document and 100 MiB, and served 100 feeds/s under more writes than it took. Each figure is **one run** of 14 s after 12 to 15 s,
on a host whose speed varied, so the counted reads are the more reliable. *The code* is all changes up to 5cac6e9a, or 055987f3 with 20 million documents, under the earlier schema, which an existing cluster keeps.

| Writes/s; reads a write | Documents | 39b53940 | The code | And [the new pin settings](join-index-options.md#fewer-pins-once-frequent-targets-had-copies) | Ratio |
|---|--:|--:|--:|--:|--:|
| `many-profile-edits` | 8 million | 1,948; 15.9 | 1,922; 17.8 | 5,749; 5.8 | 2.95 |
| `large-profiles` | 5 million | 906; 16.2 | 959; 18.6 | 1,930; 10.2 | 2.13 |
| `old-deletions` | 8 million | 4,231; 8.1 | 4,066; 9.4 | 5,429; 6.8 | 1.28 |
| | 20 million | 6,441; 5.5 | 7,214; 5.5 | All 10,000 offered; 4.2 | Over 1.55 |
| `many-quotes` | 8 million | 7,240; 5.5 | 6,940; 5.3 | 7,847; 3.8 | 1.08 |
| | 20 million | 9,653; 4.2 | | 14,335; 2.2 | 1.49 |
| `old-likes` | 8 million | 6,268; 6.0 | 7,040; 5.7 | 7,176; 5.2 | 1.14 |
| | 20 million | 8,335; 5.5 | | 9,057; 5.3 | **1.09** |

In the run with 14,335 the generator was saturated, and only a third of the feeds completed. A further variant, with 45% new posts, 8% edits spread over all profiles and half of the likes on old posts, took 304 µs and 4.7 reads a write before, at 8,000 writes/s,
and 225 µs and 3.0 reads after, at 10,000. Neither was overloaded.

- **Nearly all of the gain is the schema.** I had suspected the allowances too, but no run deferred a write.
- **`old-likes` misses 1.5 times, and execution cannot change that.** A like changes six entries in six trees, and the counters show one load for each, less the few hits. Released clients read the count from each of the post's three entries, so no new rule can drop one. Only cheaper loads or more memory remain.
- **With the earlier schema and under 600 MiB, the new code reads 12 to 16% more in three workloads.** In `old-deletions`, the additional loads are of leaves that a block had already loaded, and that were evicted before its commit. With 1,320 MiB they were gone. I did not find which change added them.
- A deletion loads six whole leaves, where an insertion loads paths. Deleting from a pruned leaf is the next lever for `old-deletions`.
- A post that quotes is found by a tree without values, so rewriting its two entries takes a third load, of its primary entry. Storing its index keys there would save under a tenth of the reads of `many-quotes` by my estimate, for a new stored format. Not built.

## The five slowest workloads on a disk

The target was 1.5 times the write capacity of 39b53940 on each workload. One voter had 8 vCPUs of an otherwise idle AMD EPYC guest, and 20 million documents in 1,220 MiB, or 10 million in 610 MiB for `large-profiles`.
39b53940 and 7693afe1 alternated. Each was its own generator and loaded its own bundled schema, so **the gain includes the lower pin limits, which an existing cluster does not get unless it changes its schema**.

    WORKLOAD=workloads/NAME.json SCALE=S MEMORY=M REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 STOP_SIGNAL=KILL INTERVAL=1 benchmarks/disk.sh DIRECTORY \
        --samples 0 --read-rate 2500 --write-rate 24000 --warm-up 10s --duration 11s --run N --json

S is the number of documents divided by the sum of the workload's four counts. N went from 0 to 2 on one directory, so runs 2 and 3 began after `kill -9`. Every run began overloaded with a cold cache, and none is long enough for a lasting rate.
No answer was compared with the reference model. In each round of five workloads, the vCPUs waited for the host for 0.7, 0.3 and 0.4 s with 39b53940, and 0.3, 0.4 and 0.4 s with 7693afe1. The ten directories shared a disk whose free space fell from 20 to 3.9 GB.

| Runs 1; 2; 3 | Commit | Writes/s | Write p99, s | Calls that timed out | Feeds/s | Read p99, ms | Failed reads |
|---|---|--:|--:|--:|--:|--:|--:|
| `many-profile-edits` | 39b53940 | 3,718; 3,171; 3,169 | 2.2; 2.9; 2.2 | 0 | 2,481; 2,525; 2,485 | 15; 21; 17 | 0 |
| | 7693afe1 | 11,808; 9,125; 8,472 | 2.0; **7.4; 6.1** | 0 | 2,485; 2,526; 2,487 | 15; 25; 27 | 0 |
| `old-likes` | 39b53940 | 8,999; 8,132; 9,382 | 2.2; 4.7; 4.2 | 0 | 2,481; 2,525; 2,487 | 16; 23; 27 | 0 |
| | 7693afe1 | 15,772; 12,753; 10,749 | 1.9; **9.8; 10.0** | 0; **40,977**; 0 | 2,482; 2,522; 2,486 | 19; 29; 29 | 0 |
| `old-deletions` | 39b53940 | 6,981; 7,257; 6,828 | 2.3; 3.4; 4.0 | 0 | 2,481; 2,528; 2,485 | 16; 33; 28 | 0 |
| | 7693afe1 | 12,756; 8,954; 11,096 | 2.0; **9.4**; 2.2 | 0 | 2,482; 2,524; 2,487 | 14; 28; 16 | 0 |
| `many-quotes` | 39b53940 | 8,089; 8,979; 7,413 | 2.1; 4.7; 4.1 | 0 | 2,480; 2,525; 2,490 | 18; 23; 26 | 0 |
| | 7693afe1 | 15,587; 11,195; 10,950 | 2.0; **9.9; 10.0** | 0; **29,317; 1,024** | 2,481; 2,525; 2,488 | 23; 28; 34 | 0 |
| `large-profiles` | 39b53940 | 703; 329; 157 | 3.8; 2.7; 4.3 | 0 | 2,480; 2,531; 2,657 | 48; 68; 2,933 | 0 |
| | 7693afe1 | 2,506; 1,456; 916 | 2.1; 2.6; 6.2 | 0; 0; **1,459** | 2,482; 2,691; **1,956** | **159; 1,434; 8,389** | **14; 1; 3,263** |

| Runs 1; 2; 3 | Commit | Cores | Reads a write, feeds included | KB written a write | Proof median, B | Proof mean, B | Proof p99, KB |
|---|---|--:|--:|--:|--:|--:|--:|
| `many-profile-edits` | 39b53940 | 4.7; 4.7; 5.0 | 18.9; 20.7; 23.1 | 16.8; 18.3; 25.7 | 3,967; 3,855; 3,919 | 7,831; 7,570; 7,651 | 56; 56; 57 |
| | 7693afe1 | 5.7; 6.0; 6.1 | 7.1; 8.3; 9.1 | 6.0; 6.6; 7.9 | 6,655; 6,591; 6,719 | 12,227; 12,100; 12,054 | 89; 89; 89 |
| `old-likes` | 39b53940 | 5.1; 5.4; 5.3 | 7.7; 8.0; 7.8 | 2.7; 3.1; 3.0 | 3,855; 3,695; 3,679 | 7,949; 7,887; 7,878 | 63; 63; 65 |
| | 7693afe1 | 6.0; 6.7; 6.5 | 6.3; 6.7; 7.1 | 2.3; 2.7; 3.4 | 6,335; 6,207; 6,207 | 12,333; 12,221; 12,380 | 95; 96; 97 |
| `old-deletions` | 39b53940 | 5.0; 5.3; 5.4 | 8.9; 9.7; 9.6 | 2.5; 2.9; 2.5 | 3,807; 3,759; 3,727 | 7,579; 7,547; 7,553 | 56; 56; 57 |
| | 7693afe1 | 5.8; 6.3; 5.9 | 7.5; 8.6; 8.3 | 1.8; 2.3; 2.5 | 6,303; 6,175; 6,367 | 12,038; 11,594; 11,792 | 89; 87; 88 |
| `many-quotes` | 39b53940 | 5.2; 5.6; 5.2 | 7.5; 7.7; 8.5 | 3.2; 3.3; 3.4 | 5,951; 5,919; 5,791 | 9,835; 9,578; 9,640 | 61; 60; 61 |
| | 7693afe1 | 6.1; 6.8; 6.7 | 5.0; 6.1; 6.7 | 2.5; 3.1; 3.1 | 10,367; 10,239; 10,111 | 16,177; 16,084; 16,195 | 115; 115; 115 |
| `large-profiles` | 39b53940 | 4.6; 4.6; 4.8 | 73; 162; 303 | 97; 110; 105 | 3,647; 3,695; 3,775 | 7,664; 7,719; 7,865 | 54; 55; 55 |
| | 7693afe1 | 5.1; 5.2; 5.2 | 32; 54; 55 | 33; 65; 74 | 6,815; 7,135; 7,295 | 12,355; 12,809; 13,094 | 82; 83; 84 |

| Ratio of the writes/s | Medians | Pairs 1; 2; 3 | Target of 1.5 |
|---|--:|--:|---|
| `many-profile-edits` | 2.88 | 3.18; 2.88; 2.67 | Met |
| `old-likes` | **1.42** | 1.75; 1.57; 1.15 | **Missed** |
| `old-deletions` | 1.59 | 1.83; 1.23; 1.63 | Met in the median |
| `many-quotes` | **1.38** | 1.93; 1.25; 1.48 | **Missed** |
| `large-profiles` | 4.43 | 3.56; 4.43; 5.83 | Met, but its feeds are slower and some fail |

- **The new version took more writes in all 15 pairs, but loses more of its rate after a restart.** With 20 million documents its later runs took 13 to 32% fewer writes than its first, and those of 39b53940 from 15% fewer to 11% more. Its states had also received more writes by then.
- **In seven of those eight later runs its write p99 was 6 to 10 s**, against 2.2 to 4.7 s, and calls timed out in three. These runs do not show the cause. The commits f19689a4 and 89f5ca52 changed the handling of calls that expire in an overload afterwards, and the comparison was not repeated. The runs also precede the fixes for the probable causes of [the failed reads](admission.md#feeds-that-became-large-reads) and [the timeouts](bugs/expired-writes-hid-an-overload.md).
- **`large-profiles` has slower feeds in every pair**, and only the new version failed any. [admission.md](admission.md#large-profiles-beside-a-write-overload) examines that.
- The median proof is 1.6 to 1.9 times as large.
