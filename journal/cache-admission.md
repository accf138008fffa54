# A cache that is small for its load

## Problem

The [comparison of the stores](store-comparison.md) left three gaps. `large-profiles` collapsed to 3 feeds/s, `liked-pages` had a read p99 of 8 s under write overload, and the baseline fell behind after 50 s at 2.7 reads a write.

**Feeds now come first, and the baseline still does not hold 20,000 writes/s.** It takes 2.5 to 3.0 reads a write against a target of 2.0, and 13 B a document holds 6,000 writes/s against 12,000. In a [later comparison](store-comparison.md#the-baseline-with-path-loads-and-larger-leaves), the baseline held the load in one run of three.

## Method

A temporary patch printed the loads by tree and purpose, the memory by use and the busy time of each stage. **Each figure is one run** from freshly loaded data, of 24 to 112 s, with the replica on 8 vCPUs and 2,500 feeds/s.
No cleaner reached its steady state, and no answer was compared with the reference model. *Xeon* runs shared their guest and its disk with a load average of 20 to 140, so only their counts are reliable.
*EPYC* runs had a guest of their own, whose host took its vCPUs at times. Three runs of nearly the same build took 16,500 to 19,500 writes/s in their last quarter. 57db603 was not run again: its figures are those of the earlier comparison.
[Path loads](path-loads.md) and changes to the flow control landed during this work, and have a share in every figure after them.

## Why `large-profiles` collapsed

10 million documents and 610 MiB have a cache of 305 MiB. The three trees of posts have 8.6 GiB, nearly all of it pinned profiles. The guess had been the size of the leaves. The trace showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| The bulk load's estimate omitted pins, so it wrote small leaves | The index had 197 MiB, and the merger read 3,000 to 48,000 leaves a second to rewrite the state | The estimate counts pins |
| One limit for all trees | `$accounts`, of 20 MiB, had leaves of 512 entries for 7,000 lookups a second that missed | Each doubling goes to the tree that saves the most index for each byte of leaf |
| The collector had no headroom. Its 40 MiB above the live data also had to hold stacks and metadata | 30 to 75 collections a second, and over a third of the CPU time in them and in allocation | The runtime's overhead is measured, and garbage gets a quarter of the live data: 12 a second |
| An evicted leaf is free only some blocks later, so a cache that takes every miss is always full | 80 to 95% of the queries' loads were not cached, whatever their frequency, and made 8 GB of garbage in 26 s | While a quarter of the leaves' memory waits, a query caches a leaf only at its second recent miss. Uncached leaves reuse their memory |
| A busy leaf without a pruned form was evicted | The schema, which each query reads, was loaded up to 528 times a second | It stays |

| Build, Xeon unless noted | Feeds/s | Writes/s | Read p99 |
|---|--:|--:|--:|
| 8fc98aa | 27 | 5 | |
| The estimate, limits by tree, and reused memory | 1,363 | 252 | 8.7 s |
| And the collector's headroom, and admission | 1,583 | 305 | 8.7 s |
| And busy leaves that stay, in a run with a slow start | 1,177 | 83 | 10 s |
| And commits in slices while congested | 2,082 | 224 | 8.3 s |
| cb6876a4, which has slices and no admission; the same on EPYC | 1,639; 1,904 | 130; 292 | 9.2 s; 9.8 s |
| 8ac138e6, with path loads and admission | 1,553 | 253 | 9.4 s |
| That with the scheduler below, on EPYC | All | 679 | 37 ms |

Admission, reused memory and busy leaves have no gain of their own that these runs can separate from the noise.

## Feeds first at the disk

A saturated disk divides its rate in proportion to the reads in progress. Queries had at most 128 and the others at least 64, so queries got two thirds. `liked-pages` needs 40,000 reads/s of about 56,000.
The scheduler also counted a query with one read like one with 32. Now each read of a query lowers the others' limit by 4, from 256 down to 32, and queries may have 224. The lookups of write admission, up to 12,000 a second
under overload, no longer count as queries.

| `liked-pages`, EPYC | Feeds/s | Read p99 | Writes/s |
|---|--:|--:|--:|
| cb6876a4 | 2,339 | 6.5 s | 1,662 |
| That with at least 192 other reads | 1,760 | 8.2 s | 3,123 |
| With path loads, admission and a weight of 4; of 8 | All | 31 ms; 20 ms | 4,671; 5,131 |

The weight stays 4, because 8 was not run on the baseline, whose stages wait for the disk's latency.

## The baseline's memory and its roofline

| MiB of 2,400, after 68 s | 128 entries a leaf | 256 |
|---|--:|--:|
| Outside the cache: the Go heap with 276 to 282 of live data takes 424 to 444, and the rest is for transfers and the executable | 596 | 596 |
| Free blocks | 113 | 113 |
| Index | 589 | 455 |
| Deltas, which grow by about 110 B a write until they take a third of what the index leaves | 136 | 145 |
| Reserve. A block replaces 27 MiB, which waits for about five blocks | 226 | 172 |
| **Leaves and paths** | **748** | **953** |
| Reads a write in the last three quarters | 2.70, 2.99, 3.01 | 2.47, 2.50, 2.60 |
| Writes/s in those | 19,350, 16,051, 16,603 | 20,126, 19,986, 19,072 |

A leaf now has up to 256 entries, within the same 8 KiB, which changes only the trees of short entries. Before path loads that [had not been faster](store-comparison.md#what-limits-the-baseline), because each miss built the whole leaf.

**The compulsory misses** were measured with a cache that never filled: 1.40 reads a write in the second 10 s, 0.99, 0.77, 0.64, 0.53, and 0.46 in the seventh. The replica then took 4.0 cores on the Xeon.
It had touched 8.4 GB of leaves, nine times what it can keep. So four fifths of the misses are for capacity, on a flat curve: 200 MiB more leaves saved 0.2 to 0.5 reads, together with their larger size.
The rest of the memory cannot give the 0.5 to 1.0 that 2.0 needs. A like of a post loads its three entries, and each of their paths takes about 800 B to keep. Smaller paths, by withholding long parts, are the next lever. They were not built.

## Tried and dropped

| Option, EPYC | Result | Why it was dropped |
|---|---|---|
| At least 192 reads beside queries, and pools of 256 | 15,454 writes/s against 14,159, with 26,000 offered | It costs feeds; see above. The weighted limit gives a deep queue while queries read little |
| At least 512 | 11,010, in a run whose vCPUs waited | The same |
| Commits in slices while the cache is congested. f9d72faf is the last commit with it | With; without: `old-pages` 10,310; 13,809, and `liked-pages` 5,787; 9,511. With twice the threshold: 13 B a document 4,467; 4,200, and `large-profiles` 584; 535 | It helped before path loads. The first two pairs also differ by other work on the store. A slice drops the paths that execution has loaded, and reads their leaves again |
| Merging deltas from 256 B, and loading those leaves whole | After 112 s: 140 MiB of deltas against 193, 2.82 reads against 3.02, and 3.8 KB written against 3.2 | The cleaner would start sooner. In the next row it added 0.5 reads a write. Not run to its steady state |
| That with an index share of 22%, which doubles the leaves of posts | 1,043 MiB of leaves, 2.57 to 3.16 reads, and 4.9 to 7.2 KB | No fewer reads |

## Two smaller changes

**The evictor has two workers.** One worker was busy 87 to 96% of the time. On the Xeon it spent 22% waiting for commits, and commits spent 24% waiting for it. Now one selects while the other waits.
On EPYC commits waited about 2% before and under 1% after. The Xeon run was not repeated.

**A restart keeps each tree's leaf limit**, as far as half of the cache would need it. A load can choose a higher limit than the store does from the true sizes, and each change then split a leaf.
At 13 B a document the evictor wrote 2,960 leaves a second before, and 824 after. I first took those writes for merges.

## Results

EPYC, with 20,000 writes/s offered, 20 million documents and 1,220 MiB unless noted. The builds are 70b3ddb4, or its parent without slices. The ratios compare runs on different days and of different lengths.

| Workload | Writes/s | 57db603 | Ratio | Read p99, ms | Reads a write | Peak resident; `memory`, MB |
|---|--:|--:|--:|--:|--:|--:|
| `many-quotes` | 8,327 | 3,890 | 2.1 | 20 | 7.1 | 1,162; 1,279 |
| `old-likes` | 8,157 | 3,757 | 2.2 | 25 | 7.7 | 1,171; 1,279 |
| `old-pages` | 13,809 | 3,879 | 3.6 | 17 | 5.2 | 1,160; 1,279 |
| `liked-pages` | 9,511 | 1,624 | 5.9 | 17 | 8.2 | 1,158; 1,279 |
| `many-profile-edits` | 3,905 | 1,338 | 2.9 | 15 | 18 | 1,205; 1,279 |
| `old-deletions` | 6,578 | 2,825 | 2.3 | 16 | 9.0 | 1,202; 1,279 |
| `large-profiles`, 10 million and 610 MiB, two runs | 535; 350 | 164 | 3.3; 2.1 | 61; **401** | 67 to 200 | 605; 640 |
| The baseline for 112 s | **17,579** | 13,880 to 16,821 | | 29 | 2.6 to 3.0 | 2,368; 2,517 |
| The same documents in 752 MiB, 6,000 offered | 6,023 | 2,300 to 3,000 | | 12 | 7.0 | 692; 789 |
| That with 12,000 offered | **3,890** | | | 24 | 9.2 to 10.3 | 728; 789 |

No feed failed. Resident memory is the largest of four samples.

## Open

- **Overload lowers the rate.** At 13 B a document, 12,000 offered give two thirds of what 6,000 give. The reserve grows from 101 to 146 MiB, and leaves fall from 123 to 81. A write that has waited 2 s is also less likely to find the post that its feed has just read. The two were not separated.
- 13 B a document and `large-profiles` read 0.85 to 1.0 GB/s in every run, which is probably the disk's limit. A path load reads the whole record of 20 KB, so 12,000 writes/s needs reads of a part of a record, or a smaller stub.
- The baseline decays while its deltas grow, and they had reached half of their budget.
