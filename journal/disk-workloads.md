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
that only keeps an old program running. The generator's traffic does not depend on the SDK, so five of its files compile in the old tree unchanged; docs/benchmarking.md has the commands.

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
