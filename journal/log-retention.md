# The log's retention, and a catch-up without pauses

## Problem

The log kept 60 s. Three minutes down therefore copied 2,117 MB for 38 MB of missed blocks. And a catch-up fetched one page of up to 2 MiB in each round trip, so it never
finished if the writes exceeded that, and a timeout that had to cover a whole page left a dead source after 10 s.

## Retention

| Option | |
|---|---|
| A longer fixed time | A small state under heavy writes would keep many times its size, and nobody would replay that. |
| A fixed size | Right for one size of state only. |
| 90 minutes, within the size of the store's files (**chosen**) | Beyond that size, even a whole copy fetches less. One minute and 64 MiB always stay, because a sync has a fixed cost. |

Compactions ran four times in each retention. At 90 minutes, that would have added 22 minutes to the bound for takedowns, so they stay 15 s apart.
A hold still keeps up to 6 hours, because the last pass of a sync must be able to end.

**The cost is at each start,** which reads and checks the whole log. `BenchmarkOpen`, from memory on a busy machine, one run each: 465 MB/s with a new buffer for each segment, and
1,040 MB/s with one buffer. By extrapolation, the 22 GB of 90 minutes at 20,000 writes/s add about 20 s. Indexing the old segments lazily would remove that, but
damage would then appear in a peer's fetch and not at the start, which the recovery from a corrupt log relies on. It is not built.

## Catch-up

The consensus core has datagrams and no connections, and the simulation must keep running it. So the stream is a window of fetches.

| Option | |
|---|---|
| Larger pages | The timeout grows with the page, and so does the cost of a dead source. |
| The source pushes pieces | It needs state for each receiver, and the relay packs pieces that leave together into one packet. |
| Fetches by index range | The receiver does not know the sizes, which vary from 30 bytes to 8 MiB. |
| Fetches by byte offset after the last entry (**chosen**) | Committed entries have the same offsets in every log. So a source keeps no state, and a change of source sends nothing twice. |

Since a change is free, a source is replaced unless it is twice as fast as the writes. My first version then failed the scenario that it was for, at 500 ms and 6 MB/s. While the
window still grew, every source looked slow, so the stream reached the leader, which had compacted those entries. Its refusals named later pages and were ignored until the timeout, on every lap.
A refusal now cancels that source's pages at once, and the leader gets a turn only if the stream loses ground.

| Simulated scenario | Before | After |
|---|---|---|
| 6 MB/s of writes, a round trip of 500 ms | No catch-up in 30 s | Catches up |
| The quorum needs a voter behind 800 KB/s, and a peer crashes: longest time without a root | 17 s | 5.8 s, and 2.5 s at best |

2,000 random schedules pass.

## The change stream

A follower got 1,024 documents in each round trip, which is 6,800 a second at 150 ms.

| Option | |
|---|---|
| Larger pages for all | A follower on a slow link would time out where it works now, and installed verifiers derive the end of a page from the limits. |
| The client reads ahead at guessed heights | Concurrent pages come from different roots, and a later page under an older root would undo a put. One block can also exceed a page. |
| The server sends consecutive proofs in one response | The SDKs' failover, hedging and memory limits all assume one proof for each response. |
| A window in the request, which the follower doubles while pages are quick (**chosen**) | One proof and one root, with up to 16 times the documents. The first page keeps the limit of 1 MiB. |

It is still one request at a time. By calculation, the round trip now limits a follower at 20,000 puts/s of up to 512 bytes only above 800 ms. Verifying a page takes its time on top, and no rate was measured.
