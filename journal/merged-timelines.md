# Timelines of many follows

## Problem

A home timeline failed from the 1,001st follow, an empty poll of 500 follows cost 154 KB, and `exclude` could not look behind a reference.

## The limits

The merge already took a cursor, so only limits stood in the way. A sibling may now have 10,000 rows. An anti-join seeks each range again in each of its
5 or 6 rounds, so 5,000 follows with `exclude` cost about 35,000, and the cost limit rose from 20,000 to 50,000. Keeping the merge's heads between rounds would
have lowered the cost, but installed clients repeat the present reads, so the proof has to cover them anyway.

## The empty poll

For each follow, a poll proves the path to the author's posts and their newest edge: about 8 hashes, none of which this index can spare.

| Option | Outcome |
|---|---|
| A tree of each author's newest post | By reasoning only: it saves the 3 to 5 hashes of the edge, but not the path, which has 16 at 30 million users. Each post would change one more entry. |
| Prove that the whole cluster has no matching post since the cursor | By reasoning only: the proof grows with the cluster's write rate, 3,000 posts a second. |
| Name the earlier proof (chosen) | No write cost. A client that holds nothing still pays the whole proof once. |

Deltas existed, but missed this case twice. A poll has another cursor than the page before it, so it named only the upper levels, as the next page of a feed does. And 1,024 names
are two for each follow. Now a query with siblings or a list names all of its last proof, and the number of names grows with the proof.

500 of 5,000 authors followed, one run each of the community example's test, in KB. A whole proof has 122 to 139 KB, depending on the block times.

| Skeleton bytes for each name | Request | Response after 0 posts by others | 50 | 500 |
|--:|--:|--:|--:|--:|
| 24, which names every hash | 29 | 4.0 | 6.1 | 31 |
| **32** | 14 | 4.6 | 9.7 | 53 |
| 48 | 16 | 1.3 | 11 | 54 |
| 64 | 12 | 2.6 | 12 | 63 |
| 96 | 8 | 17 | 22 | 92 |

I expected a smooth curve. The threshold of a named subtree grows in steps of a half, so 32 and 48 often select the same. A phone's uplink is slower than its downlink, so
doubling the request to save 4 KB is a loss, and 32 is the best choice unless a tenth of all users post between two polls.

## Exclusions through a join

An exclusion with joins matches if any of them does, like the list of `exclude` itself, so one path serves both blocks and mutes. It must find at most one document
for each key. Otherwise its limit of 1 would test an arbitrary one of several, and the answer would be silently wrong.

## The benchmark

[activity-sets.md](activity-sets.md) later cut these proofs.

No benchmark had this screen. `workloads/home-timeline.json` now does, with the command in [docs/workloads.md](../docs/workloads.md#the-following-timeline): 1 million users, 100 posts a second,
pages of 30 with all joins of a feed, and a refresh after 60 s. One replica and the generator shared 4 vCPUs of a busy Intel guest. Medians in KB, for request and response together,
of 394 to 496 first reads and 251 to 314 refreshes in each run. Each run compared about 1,300 answers with the model, and none was wrong.

| Follows at the median | Runs | First read | Refresh | Client verification, ms |
|---|---|--:|--:|--:|
| 500, mostly of active authors (the file) | Seeds 7321, 2 and 3 | 249, 244, 250 | 188, 196, 199 | 2.2 to 2.3 |
| 500, of uniformly drawn users | 1 | 248 | 159 | 2.2 |
| 2,000, mostly of active authors, for 2,000 followers and with `max` 10,000 | 1 | 807 | 549 | 8.0 |

A refresh's request averages 29 KB at 500 follows, and 69 KB at 2,000. Quiet follows make a first read no smaller, and a refresh only by a fifth.

- **Only 5,000 users have follows.** Lists for all would be 640 million documents. By reasoning, the larger tree would add about 8 hashes to the path to one list, and nothing else.
- **Sessions share one client, and so its proofs.** A second session of a viewer gets a delta for its first read, and gives the first session a newer base for its refresh. The timeline
  figures therefore drop a viewer once it has a second session, which was about a sixth of the refreshes. A client for each session would avoid that, but needs its own connections and schema.
- **The history ends on 2026-01-01, and live posts have the time of the run.** A design with time buckets sees an empty gap between them, and needs a warm-up as long as the buckets that it is to fill.
- **Follows are static.** No write adds or removes one, so the model needs no versions of them.
