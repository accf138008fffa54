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

## The start

A start read and checked the whole log, at about 1 GB/s. By extrapolation, the 22 GB of 90 minutes at 20,000 writes/s added 20 s, against a target of 5 s from a kill to a fresh root.
A background task then read it all again to find positions for the retention, and any damage in it cost the replica its log and its Raft id.

| Option | |
|---|---|
| One buffer for all segments | 465 to 1,040 MB/s, and still proportional. |
| Index the old segments in the background | It reads 22 GB beside a replay that needs the disk, and keeps 48 bytes for each entry. |
| A binary search over the segments' heads | It needs no new format. But a compaction would read old segments, so their damage could keep a takedown on the disk. |
| Each head has the checkpoint, and a summary of each older run of entries (**chosen**) | One record locates everything. The summaries take 40 bytes each in memory, about 30 KB for 90 minutes. |

A summary has a digest of its entries' offsets and checksums. Without it, a truncated segment could yield an entry that a lost record had replaced.
A failed read before the checkpoint counts as a compaction, which every caller already handles. The locations that a compaction drops stay in a cache of 32 runs, so a peer that lags slightly causes no read of a whole segment.

`BenchmarkOpen`, from memory on a busy machine, three alternating runs each:

| Log | Before | After | Index before | After |
|---|--:|--:|--:|--:|
| 1 minute, 0.24 GB | 0.29 to 0.42 s | 0.23 to 0.31 s | 44 KB | 16 KB |
| 16 minutes, 3.84 GB | 3.3 to 3.7 s | 0.23 to 0.30 s | 528 KB | 21 KB |

The time from a kill to a fresh root was not measured with such a log. Logs of the releases have no checkpoint, so their first start reads them whole, and their entries stay until the first new checkpoint has expired.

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

## Review

A reader who had not written the catch-up or the growing pages found no loss, wrong answer or unbounded memory in them. Every fetched entry still passes Raft's check of its predecessor, and
at most four early responses wait. The Go and TypeScript verifiers end a page at the same record, and the server's limit on proofs covers the larger pages.

**The follower could stop where the last release advanced,** in both SDKs. Its first page has twice the documents, and a timeout ended it, so on a slow link every start failed. A link that slowed down after
the window had grown did the same once. It now repeats such a page without a window, so it reports an outage after two timeouts. With a limit of 1, a refusal as too large also did not drop the window.

| Changed tests | Verdict |
|---|---|
| The six known issues that now assert the promise | As strict. Each keeps its scenario and its threshold, and negates the assertion. |
| `fetch_limits_test.go` | As strict. It has the same links and bounds, and compares the timeout with a page, which is what that now covers. |
| `hedge_test.go` | Weaker in one point: it no longer showed that a second copy of a chunk is not written, and that a failed one can be repeated. `TestChunkThatIsAddedTwiceIsWrittenOnce` now does, in the importer. |
| Three full-disk tests that also corrupt the manifest | As strict for a replacement, whose path they would otherwise not reach. None of them fills the disk during a sync in place. |

A second reader checked the start without old segments by reading: crashes during a head, the replay of replaced entries, resets, and the logs of the releases. That found no defect.
