# Reads and proofs over nodes and fragments

## Problem

The [node store](node-store.md) makes a write cheaper by replacing pages of 32 items with nodes of 64 bytes. A read pays for that: a path has about
five times as many dependent cache misses. The prototype's feed proofs took 6 to 19% longer than those of the page store, and a feed is the main job.
The requirement was no loss, and the goal a clear gain. **Neither is met: a feed's proof takes about 2% longer in a benchmark and about 8% longer in a replica.** Batches of keys and counts gain 30 to 45%.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a proof remembers | A `traversal`: one record of 32 bytes for each node that a read has reached. It holds the reference that was read, so a link is read once, and a loaded leaf needs no map | A sorted list of keys that the encoder follows down the tree again. It needs a sort and a second descent, and a leaf that was evicted in between would be loaded alone |
| When a node is opened | A descent skips prefixes, so it may overshoot. It leaves an `opening`, the length of the longest label that it opens, at its last node. One backward sweep gives each node the maximum of its subtree, and with it a key for the node's prefix | A second pass for each key, as in the prototype, whose steps depend on each other |
| A scan | Locate both bounds, turn the window into ordinals by the counts, and split that run level by level. All missing leaves are known before the first is read | A depth-first walk, which finds one missing leaf at a time |
| A bound inside a missing leaf | Load only the leaves that are certain, and the rest in a second round | One round that assumes the worst. It loads leaves that the proof prunes |
| `Select` | A window of one entry after a skip. It opens exactly what the specification asks for | Two aggregates and a descent by rank, as in the page store |
| Small leaves on disk | The encoder loads all of them in one round when it meets the first | A pass before each proof, which a cached proof would pay for |
| `Tree.Scan` | A stack, because its length is unknown and a traversal grows with it | |
| Loads of several trees | One round, with a goroutine for each further tree | One round for each tree |

A commit's lockstep descent in `nodetrie` is not shared. It relies on sorted keys and keeps no path. Both use the prefetch routines of `slab`.

**For pruned fragments.** `traversal.enterStub` is the one place where a proof finds that it needs the disk, and `Tree.getSubtree` that of `Get` and `Scan`.
`descendCached` hands any key that it cannot finish to a traversal. A record keeps its parent, so the stub above a pruned item can be found again.
Subtrees that a scan reads whole have no records below their root, so `splitRuns` must check their fragments before it drops the records.

## Method

    go test ./internal/store/prover -run none -bench Engines -count 3 -scale 0.002 [-workload FILE] [-sparse] [-fragment-bytes N]

The benchmark holds one state in both engines, checks that the proofs are equal, and alternates batches of 200 feeds through the real executor. All figures are
the time on nodes divided by that on pages, in one process, on 2 to 4 vCPUs of a busy Intel guest (Emerald Rapids). Two builds of equal code differ by up to 0.02, so smaller gains are unproven.

At scale 0.002, a feed of `large-app.json` takes 60 to 75 µs and has 43.7 KB. It scans 94 entries, and looks up 67 likes, which end at 14 entries, and 16 authors in two trees.
It opens about 290 inner nodes. The executor and `trie.Writer` take 43% of the time on either engine.

**Roofline**, estimated: about 1,050 cache lines at 7 ns, one copy of 44 KB in 3 µs, and 100,000 instructions in 25 µs, which can overlap with the misses. So the limit is near 30 µs,
and most of it is in the code that both engines share.

## Each change

Feeds, cumulative. The first rows have fragments of 64 entries and 4 KiB.

| Change | Ratio | Own gain |
|---|--:|--:|
| Lockstep descents, one for each key | 1.22 to 1.24 | |
| Adjacent keys share a descent until their bits differ; prefetch of the hashes beside a path; the label of the item spares a second walk | 1.09 | 0.14 |
| A step without calls; an encoder that reads each item once and copies hashes in place | 1.02 | 0.07 |
| Lookups of tiers record no path (`OmitsLookups`); `Stub.Usage` in the first cache line | 1.00 | 0.02 |
| A bound continues toward the first entry of its scan, and not with arbitrary bits | 0.98 | 0.01 |
| A descent passes visited nodes without a round; merges gained 0.03 | 0.99 | none |
| Whole fragments are encoded without masks | 0.97 | 0.02 |
| *The commit's default became 32 entries and 2 KiB* | 1.02 to 1.03 | −0.05 |
| The path to the viewer's likes is prefetched during the scan (`PrefetchPrefix`) | 1.03 to 1.04 | 0.02 in a direct comparison, and none in the next build |
| No records inside the subtrees that a scan reads whole | 1.01 to 1.02 | 0.015 |

The prefetch of all streams of a merge, which the page store needs only on disk, took 50 authors from 1.20 to 1.00–1.07, and 500 from 1.07–1.14 to 0.97–1.02.

| Tried without a gain | Ratio, against that without it |
|---|---|
| Prefetch into the first-level cache: nodes; entries; each fragment before its encoding | 0.98 against 0.98; 1.03 and 1.05 against 1.01 |
| Prefetch of the second cache line of a hash | 1.00 against 0.99 |
| One prefetch of each whole fragment, in place of a share for each entry | 1.03 to 1.05 against 1.03 |
| No prefetch of the values of lookups | 1.06 against 1.04 |
| `GOAMD64=v3`; profile-guided optimization, both for both engines | 1.01 against 1.00; 1.05 against 1.01, and no faster in µs |

**Wrong guesses.** Lookups were expected to dominate, with long paths that a branch-free encoder would speed up. Pins and copies have removed most of them, and the profile is flat: no function of
this package exceeds 8%. Fewer instructions in a step gained less than their count predicted, because 37 to 45% of a step is the wait for its node. More prefetches only moved that wait into the prefetch.

## Results

Three runs each, with the default fragments.

| Feeds | Nodes in memory | Ratio |
|---|--:|---|
| `large-app.json`, scale 0.0002 | 165 MB | 1.01, 1.03, 1.03 |
| Scale 0.002 | 1.8 GB | 0.97, 1.00, 1.01; three earlier runs 1.02, 1.03, 1.05 |
| The same as refreshes | | 1.01, 1.03, 1.07 |
| Scale 0.008 | 7.6 GB | 1.00, 1.01, 1.02 |
| `old-pages.json`, scale 0.3 | 0.8 GB | 1.00, 1.01, 1.07 |
| `liked-pages.json`, scale 0.3 | 0.8 GB | 1.01, 1.03, 1.04 |
| `many-quotes.json`, scale 0.3 | 0.9 GB | 1.00, 1.01, 1.03 |
| Those three at scale 0.001, inside the CPU's caches | 15 to 19 MB | 1.03 to 1.08 |

| Other reads, scale 0.002 | Posts | Likes |
|---|--:|--:|
| `GetAll` of 1,000 keys | 0.60 to 0.70 | 0.55 to 0.57 |
| `Get` | 1.04 to 1.57 | 0.95 to 1.08 |
| `ScanKeys` of 1 key | 0.83 to 1.28 | 0.51 to 0.61 |
| `ScanKeys` of 1,000 keys | 0.67 to 1.11 | 0.23 to 0.29 |
| Counts for 100 posts, with the proof | | 0.69 to 0.70 |

The ranges for posts span two processes, which disagreed for a reason that was not traced. A single `Get` cannot overlap its misses, so execution should use `GetAll`.

| Fragments | Memory, MB | Feed ratio |
|---|--:|---|
| 16 entries, 1 KiB | 1,909 | 1.07, 1.07, 1.08 |
| **32 entries, 2 KiB** | 1,814 | 1.02, 1.03, 1.05 |
| 64 entries, 4 KiB | 1,765 | 0.99, 0.99, 1.02 |
| 64 entries, 8 KiB | 1,753 | 0.95, 0.97, 0.97 |
| The default, sparse | 1,364 | 1.12, 1.14, 1.14 |

So each doubling of a fragment saves a feed about 3%, or 2 µs, and sparse fragments cost it 10%, or 7 µs, for a quarter less memory. With 4 KiB, they took counts from 0.65 to 0.78.

### In a replica

One replica on 2 vCPUs at scale 0.0005, with 1,500 feeds/s and 5,000 writes/s, profiled for 8 s after 17 s of writes. The engines alternated. No answer was wrong.

| | Pages | Nodes |
|---|---|---|
| `server.appendProof`, µs a feed | 95, 101, 93 | 103, 103, 109 |
| of which the scan, without the executor | 10, 10, 10 | 14, 16, 14 |
| of which the waiting lookups | 11, 12, 12 | 14, 15, 15 |
| Feeds per server CPU second, writes included | 2,251, 2,228, 2,318 | 2,530, 2,286, 2,335 |

So a proof takes 2 to 17% longer here, and cheaper writes make up for it. Without `PrefetchPrefix`, two runs had a scan of 13 and 14 µs and lookups of 17 and 19: in a replica it
only moved the time. It stays for its gain in the benchmark, and is the first thing to delete.

The scan is where nodes lose: its bounds and then its fragments are two chains of dependent misses, through nodes that another core has just written. Its figure includes 3 µs for the prefetch of the viewer's path.

## Untried

- Visit the first fragment of a scan while the others are still being located.
- A descent step in assembly, with its prefetch inline.
- A cache of the tiers of frequent authors, whose lookups take 7% of a proof.
- Batched hashes for the pruned nodes of sparse fragments.
