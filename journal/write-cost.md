# Which loads a write causes, and which option removes them

**Problem.** Sixty voters of 39b53940 took two thirds of the 20,000 writes/s. The question was which lever gives 1.5 times, and the guess was to keep a post's like count in one entry, not three. **That guess was wrong.**

## Method

`benchmarks/disk.sh` ran `large-app.json` at scale 0.01 in 1,476 MiB on a busy guest, for 30 s after 45 s from a fresh load. Most figures are one run. Reads repeat within 3%, and CPU ratios within about 5%.
[load-causes.patch](prototypes/load-causes.patch) applies to 39b53940, and counts each load for the first cause that misses its leaf.

## Causes

At 8,000 writes/s and 1,000 feeds/s, a write took 2.63 loads and 370 µs. All loads with their eviction were 32% of that time, so fewer reads alone could not reach the aim.

| Cause | Share of the loads |
|---|--:|
| Like counts, in the three copies of a post and in its quotes | 34% |
| The three trees of likes | 22% |
| Profile edits, and posts that lose their pins | 19% |
| Feeds | 18% |
| New posts, quotes, deletions and accounts | 5% |

## Options

At 4,000 writes/s and 500 feeds/s:

| Variant | Reads a write | CPU time, relative | Proof, KB: median; mean; p99 | Decision |
|---|--:|--:|--:|---|
| The schema of 39b53940 | 2.30 to 2.37 | 1 | 3.6; 6.9; 45 | |
| No embedded count | 1.87 | 1.05 | 45; 42; 109 | Rejected: a feed needs 100 more lookups |
| No pins | 1.49 | 0.97 | 56; 44; 90 | Rejected for its proofs |
| Pin limits of 4, none in the primary index, and referrers from the scan | 1.75 | 0.97 | 5.6; 10.0; 72 | [Taken](join-index-options.md#fewer-pins-once-frequent-targets-had-copies), with 8 for one path |
| That without `likes/by_post` ([schema](prototypes/schema-lean.json)) | 1.48 | 0.92 | The same | Rejected: nobody could list a post's likes |
| The keys and entry hashes of both indexes of posts stay in memory ([patch](prototypes/leaf-hashes.patch), on top of `load-causes.patch`) | 2.38 | 1.10 | Unchanged | Rejected: it avoids 0.9 loads a write, and its 330 MiB cause as many others |
| A `block_interval` of 500 ms | 2.41 | 0.93 | Unchanged | Rejected for its latency |
| Twice the memory | 1.36 | 0.90 | Unchanged | A cost, and [now part of the sizing](time-use.md#sixty-voters-with-cheaper-writes) |

On 5 cores, the schema without `likes/by_post` took 1.03 to 1.33 times the writes in four rounds, and twice the memory 1.29 to 1.58 times. [baseline.md](baseline.md#the-baseline-on-disk-with-cheaper-writes) has the result of all that was taken.
