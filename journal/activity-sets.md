# Proving that the other authors have not posted

## Problem

A following timeline of 500 authors had a proof of 249 KB, and 188 KB for a refresh after 60 s ([merged-timelines.md](merged-timelines.md)). About 15 KB are the page's documents. The rest proved,
author by author, that nothing newer exists. The targets were 100 KB for a first read and 25 KB for a refresh, 40 KB for a refresh of 2,000 follows, and at most 5% more for a write.

## The designs

[prototypes/timeline-designs/main.go](prototypes/timeline-designs/main.go) builds the trees of each design for 2.16 million posts, encodes the proof of a page of 30, and repeats its reads on the verified proof.

| Design | Proof |
|---|---|
| Merge | One range of `by_owner` for each author |
| Greatest time | Each inner node of `by_owner` commits the newest time below it, so a path stops at a subtree that is older than the page. A counted tree stands for it, which is about 2 bytes a node too small |
| Index by bucket | An index by (bucket, owner, time) without bodies: one range for each author in each bucket of 34 s or 9 minutes, and the rows by id |
| Sets | Each second commits the 21-bit fingerprints of its authors, in a Rice code. Only a match needs a range of `by_owner` |
| Sets with witnesses | A set also counts the posts of each fingerprint. If the proof has that many in the primary index, they are all of them, and no range is needed |

Median KB of 21 follow lists, without the posts' texts and the list. Rows with * have 3 lists, because the test prover is quadratic. The last two columns include the fallback to the merge.

| Users; posts/s | Follows | Merge | Greatest time | Index, 34 s | Index, 9 min | Sets | With witnesses |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 million; 100 | 50, active | 32 | **27** | 110 | 42 | 32 | 32 |
| | 500, active | 238 | 96 | 74 | 78 | 26 | **16** |
| | 2,000, active | 783 | 113 | 40 | 160 | 24 | **9.4** |
| | 50, uniform * | 30 | **29** | 1,050 | 145 | 30 | 30 |
| | 500, uniform * | 211 | **170** | 1,081 | 294 | 211 | 211 |
| | 2,000, uniform * | 680 | 346 | 331 | 437 | 52 | **47** |
| 1 million; 3,100 | 50, active | 33 | **27** | 28 | 35 | 33 | 33 |
| | 500, active | 241 | 96 | 112 | 177 | 38 | **31** |
| | 2,000, active | 800 | 114 | 284 | 533 | 47 | **35** |
| | 50, uniform | 29 | 29 | 194 | 63 | 29 | 29 |
| | 500, uniform | 214 | 166 | 231 | 165 | 104 | **102** |
| | 2,000, uniform | 680 | 367 | 272 | 469 | 49 | **44** |
| 5,000; 1 | 50, active | 24 | 14 | 9.9 | 12 | 12 | **6.1** |
| | 500, uniform | 112 | 33 | 14 | 18 | 15 | **8.0** |

A hash costs 32 bytes for each level at which a followed author's path leaves the active ones, and a set 2 bytes for each post of anyone. So the two tree designs stay above 70 KB at 500 follows among a million users. The greatest time
is at worst about the merge, and wins for short or quiet lists, but by a fifth at most, and it needs a fourth kind of tree in the store and in each client. No list of any row had a longer proof in the last column than with the merge.

Witnesses were not in the plan. With sets alone, 30 paths in `by_owner` were about three quarters of the proof, and the same posts are neighbors in a primary index of time-ordered ids. The counts were there already, for deletions.

## Choices within the design

| Question | Chosen | Why not the other |
|---|---|---|
| Buckets of 4, 32, 256 and 2,048 s, or one size | One, of 2^20 µs | By reasoning: each level is one more leaf for each block and each deletion, and helps only quiet lists. A bucket of 4 s saves 2 of 16 bits, but at 3,100 posts/s it has 120 matches for a page of 30 |
| Sets that only grow, or counts | Counts | A deletion would leave a false match, and `check` and the bulk load could not derive the root from the documents |
| A salt for each bucket | None | A client would hash its whole list for each bucket. A colliding author costs one range, as in the merge |
| Who chooses between sets and merge | The server, by a walk that it does not prove, with 320 bytes for each author as its budget | A shared rule must read sets before it gives up, and so adds them to the merge's proof. The client tries the sets, and merges if the proof does not cover them |
| Where a client learns that the sets are complete | Two bytes in the schema's leaf | A key in the public schema would stop installed SDKs. A server cannot be trusted for it, because sets lack posts during their backfill |
| Which time | Only the `block_time` field | Otherwise a writer could fill one bucket with 2 million fingerprints, and each write to it would rewrite megabytes. An import still can, so a set may span several parts |

A query that waits for a change records the merge's reads. With the sets it would wake for each post of anyone.

The rounds of an `exclude` share one budget. If a later round exceeds it, the proof has both the earlier sets and the merge, which is at most 320 bytes for each author more than before.

## Results

`home-timeline.json` and variants, one replica, on 19 vCPUs of an Intel Xeon guest with a load average of 25 to 100. Medians in KB, for request and response together. Each run compared about 1,300 answers with the model, and none was wrong.
The first three rows take their figures without sets from [merged-timelines.md](merged-timelines.md#the-benchmark).

| Follows; posts/s | First read, without | With sets | Refresh, without | With sets |
|---|--:|--:|--:|--:|
| 500, active; 100 (three seeds) | 249, 244, 250 | 35.8, 36.1, 35.8 | 188, 196, 199 | 31.1, 31.5, 31.6 |
| 2,000, active; 100 | 807 | 43.5 | 549 | 28.8 |
| 500, uniform; 100 | 248 | 129 | 159 | 65 |
| 500, active; 3,100 (three runs) | 274, 276, 281 | 45.3, 46.8, 46.3 | 272, 259, 283 | 45.8, 47.1, 45.8 |
| 500, uniform; 3,100 | 254 | 112 | 216 | 109 |
| 500, active; 100, with `realistic_text` and compressed answers | | 29.1 | | 28.4 |

**The refresh of 500 follows misses its 25 KB.** Those authors post once a second, so after 60 s the whole page is new. In the means of one run, its documents have 14.6 KB, the sets and the paths 11.9, and the request 5.0,
of which about 3.5 name the earlier proof. Only those are avoidable: a client cannot know that its page is outdated, and the same names save most of a refresh after a second. Naming only the follow list would give about 28 KB. It was not built.

I expected little gain at 3,100 posts/s, from the earlier model. That model had 30 million users. The sets of a page depend on the share of all posts that the viewer follows, and not on the rate, so among
30 million users most lists of 500 will be as the uniform rows here, or take the merge. That was not measured.

## Small indexes

The budget assumes a tree in which each follow has its own path. An independent review measured lists for which that is false: 500 follows, whose posts are all older than 8,000 sets of one post each. The page has 10 rows.

| Authors who still post | Follows who ever posted | Merge, KB | With sets |
|--:|--:|--:|--:|
| 5,000 | 500 | 77 | 90 |
| 1,000 | 500 | 48 | 89 |
| 100 | 500 | 31 | 89 |
| 100 | 0 | 7.5 | 88 |
| 1 | 0 | 0.24 | 88 |

So one author who posts steadily can raise a quiet list's proof up to the budget, which is still less than its merge among a million users. Beyond about 9,400 such sets the server merges. Two remedies were considered, and neither was built.
A budget by the distinct neighbors of the streams helps only the last two rows, and reads cold leaves that the sets spare. Proving both ways and sending the shorter is exact, and adds a merge to each long walk.

## Independent checks

None found a wrong answer or a divergence.

| Check | Extent |
|---|---|
| Four replicas with kills and pauses, under posts, imports at the edges of buckets, changes of owner, deletions, takedowns, account deletions, and schema changes that add, remove and rebuild the sets. Each page was compared with the merge at its height | Two runs of 100 s: 25,000 pages, 30 faults, and `check` of each replica |
| 2.4 million posts of 1.2 million authors with one timestamp | A timeline, a deletion, an account deletion and `check` work; the first three in under 0.7 s each |
| 2.4 million posts with random ids and 100 distinct timestamps | An import of 20,000 more took 2.1 s, and 1.0 s without sets. The backfill did 21,000 documents/s, because each step rewrites every set |

## The cost of a write

`BenchmarkExecute/mix` with the mix of `home-timeline.json`, of which a fifth are posts, at scale 0.03. Each pair ran at the same time.

| Writes in a block | CPU µs a write, without and with | Work bytes | Share of `updateActivitySets` in the profile |
|--:|--:|--:|--:|
| 4,000 | 49.2, 50.3 | 4,772, 4,789 | 1.1% |
| 200 | 69.8, 68.8 | 5,351, 5,364 | 0.5% |

A block rewrites one set for all its live posts. A deletion or an import of an old post reads and rewrites one more leaf, which was not measured on a cold disk. Without the key, a group does nothing more.

The first two runs with sets at 4,000 writes/s were refused a tenth of their writes, and the runs without, three minutes later, none. The load average was over 70, and both recovered in the same 10 seconds.
In two later pairs that ran at the same time, the rates were 3,837 and 4,013 with sets, and 3,840 and 3,996 without.
