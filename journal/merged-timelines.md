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
