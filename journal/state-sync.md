# State sync by difference, and under load

## Problem

A sync copied the whole state into a second store, and an interruption lost the copy. Its target stayed fixed, so its sources held one state and all later log until it ended.
[The studies](store-studies.md) extrapolate that to 5 to 18 hours at 400 GB, or never.

## Where the progress lives

| Option | |
|---|---|
| A checkpoint that is marked incomplete, as the design said | Every reader must honor the mark, and the old state is gone, so an optional sync could not return to its replay. |
| A second store with hard links to the old segments | Links defeat a purge that zeroes in place, and some file systems have none. |
| A file beside the manifest | A checkpoint of the reopened store could remove segments that the file names. |
| A second list of partitions in the manifest, which every checkpoint drops (**chosen**) | The store opens only at complete states, with no rule to forget. The progress is merely a pool of subtrees, so it serves any later target. |

## What is compared

Replicas cut their leaves differently, so every comparison is between a subtree of the source and whatever the receiver has in that range.

| Step | Gain |
|---|---|
| Partitions and leaves, in one listing | I expected that to follow the change. But 1,000 writes touch nearly every partition, so they fetched 1.8 MB at 1 million documents and 8.7 MB at 10 million: 0.4% of the state. |
| Groups of 32 leaves first | 1.5 and 2.5 MB, for one more round trip. At 40,000 writes, 38 MB against 40. |
| Fingerprints of the entries of changed leaves | Built from the start, so not measured alone. They also cover a source with larger leaves, which no hash in an index matches. |

Hashes are cut to 8 bytes and fingerprints to 6, without a salt. The chunk is verified against the manifest anyway, and after a failure it is requested whole.

The difference is still 3.2 to 5 times the log of the same writes, because a write changes several indexes, its result and the change stream. So only a replay meets the target of three times the missed bytes.
A replica that would replay for longer than a sync takes still syncs, after it has fetched the log: it then serves within a minute, and not after a quarter of an hour.

## Moving the target

Repeating passes until the difference is small never ends if the writes dirty leaves faster than the link carries them. Moving the target on a timer can refresh the first chunks forever. So the chunks that are absent come first, only
they have a timer, and one fixed pass ends the sync. The log, which is far smaller than the leaves that it changes, does the rest.

## An empty disk

The target of 500 MB/s is missed: [the last section](#the-measured-sizes) has the runs. The receiver spends about 40 CPU seconds on 2.1 GB. In `BenchmarkTransfer` on a busy machine, one run each:

| Change | Effect |
|---|---|
| The source checks a leaf as a load does, and not twice | 27 to 38 MB/s for each goroutine, at 1 million documents |
| The receiver cuts entries in one buffer, and hashes their parts in batches | 15.5 to 13.7 ms of CPU for each MB, on stores of different sizes. In the cluster, no gain was visible: 283 MB/s before it |

The profile is flat: SHA-256 about 20%, scheduling hashes 18%, encoding records 17%, parsing 14%, and write barriers 10%, because each response is garbage. Sending the leaves' records
would save the parsing, the encoding and most of the source's work, for an estimated 430 MB/s. It was rejected for now: a record can hold entries that its delta has deleted, even
taken-down ones, and hashes that only a later delta would use, and the receiver could verify neither.

A chunk is written only after all of it is verified. Otherwise a liar could fill a disk whose progress is no longer deleted between attempts.

The rest of this entry is about the page store's full copy.

## The full copy under load

An empty replica must copy the state at half the disk's rate, and then catch up with 20,000 writes/s. It copied 63 to 166 MB/s, and had been
checked at 5,000 writes/s. The disk of the test machine, a 32-vCPU AMD EPYC KVM guest, reads 1.4 GB/s and writes 1.6 GB/s in sequence.

## The copy

`BenchmarkTransfer` on 2.06 GB of chunks, in CPU seconds, one run each:

| Side | Before | Change | After |
|---|--:|---|--:|
| Source | 7.9 | Leaf records are concatenated, not decoded and encoded again | 5.1 |
| Receiver | 31.7 | Pages from a pool, not the heap; not kept | 32.4 |

The receiver spends 12 s in SHA-256, 4.5 s in `write`, 3 s encoding records and 2.3 s compressing them. **So the limit is 65 MB/s for each of its cores, and half of this disk's
rate would take eleven.** Hashing alone would allow 170 MB/s a core. Copying the source's tables unverified would reach the disk's rate, but a lying source
could then plant pages that fail only when they are first read. A source now serves up to 16 chunks at once instead of 6, so the rate can grow with the receiver's cores.

## Catching up

The copy was the smaller part. The new replica replayed 2,000 to 7,000 writes/s for its first 12 s, against 30,000 with a warm cache, because each block read its
pages one by one, at four times the cost of the preload that ran beside it on half of the processors. A replica restarted on a rented machine did the same.

Now a replica whose lag is above 4 s and has grown for 2 s pauses execution, and preloads on all processors. It does so only if the state fits the cache and would load
in about 15 s. Without the first condition, a restart under light load would wait for pages that it does not need.

| Scale 0.005, 15,000 to 17,000 writes/s, 6 vCPUs | Preload | From the end of the copy until current |
|---|--:|--:|
| Replay beside the preload | 31 s | Not within 55 s |
| Preload first | 16 s | 41 s |

Each row is one run. In the first, a quarter of the receiver's time was the first touch of fresh memory, partly for a block cache of 375 MB that a state in memory does not need.
The second also has a smaller block cache, and may have had a quieter host.

## At 101 million documents

On a quieter host, with the receiver on 6 vCPUs, the copy ran at 250 MB/s for both 2 and 20 GB. The receiver's profile is flat:
SHA-256 30%, the rest of building pages 13%, encoding and writing tables 20%, the network 7%. Removing all but the hashes would reach about 800 MB/s on those cores, so
no single change reaches the target, and none was made. The catch-up again took longer than the copy. Under a cap of a tenth of the data, the new replica replayed
3,400 to 4,800 writes/s against 2,400 arriving, and needed 99 s after a copy of 82 s.

## The receiver's memory

The receiver took 1.1 GB for 101 million documents, whatever its `memory`. It kept one item for each 150 entries, the children of the pages that span
chunks, and built those pages after the last chunk. A running replica does not need them in memory.

| Option | |
|---|---|
| Keep the items as records | Smaller, and still proportional; not built |
| Write them to staging files | Bounded, with one more file for each chunk; not built |
| Build the upper pages from each chunk that no missing one precedes (chosen) | Bounded while chunks arrive about in order. So a failed chunk is no longer retried last |

One run each, of 41 million documents from one peer with `memory` of 768 MiB to a receiver with 128 MiB, both on the same 2 vCPUs:

| Peak resident memory, MiB | After about 1.2 GB | After about 6 GB | At the end, 8 GB |
|---|--:|--:|--:|
| Before | 162 | 300 | 320 |
| After | 141 | 142 | 173 |

The last step comes near the end of the copy, and was not examined.

## The measured sizes

| Step | What is kept | What travels |
|---|---|---|
| The manifest | Each partition of the index with the same hash | About 60 bytes for each partition |
| Two listings for each other partition | Each group of leaves, and then each leaf, with the same hash | About 13 bytes for each group, and for each leaf of the other groups |
| A chunk for the other leaves | Each entry whose fingerprint the source finds | 6 bytes to the source for each entry of those leaves, and the changed entries back |

The leader sends one chunk at a time. An idle source is also asked for the pending offer or chunks of the others, so a stalled one does not hold up the end.

Four voters with `large-app.json`, in 64 B of memory for each document and 256 MiB. One was stopped during the writes, and `log_retention` was 1 s. One run each:

| Missed writes | Their log | Fetched, of 1 million documents (0.2 GB) | Of 10 million (2.1 GB) | Sent, at 10 million |
|--:|--:|--:|--:|--:|
| 1,000 | 0.2 MB | 1.5 MB | 2.5 MB | 1.2 MB |
| 40,000 | 7.4 MB | 26 MB | 38 MB | 21 MB |
| 570,000 | About 105 MB | | 337 MB | 88 MB |

So a sync fetches over three times as much as the replay that it replaces, and takes seconds where that takes minutes.

An empty disk is bound by the CPU. A receiver on 8 vCPUs of an Intel Xeon KVM guest copied those 2.1 GB at 236 to 297 MB/s in three runs, and served a second later. Its three sources
shared 5 vCPUs, with 500 writes/s and 100 feeds/s, whose p99 was at most 24 ms.
