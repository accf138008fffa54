# Leaving out what a client holds

## Problem

A refresh resent its whole page, 50 KB, although most of it had not changed. On a link of 1.5 Mbit/s that is 270 ms. The fix had to keep the verifier's
guarantees, work on any replica, and not raise a replica's CPU for a feed, which ranks above bytes.

## How a client says what it holds

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The earlier height and query; the replica proves both and sends the difference | Twice the prover's work, and useless once the height has left the window. |
| The hashes of held subtrees | A held subtree is pruned inside. The replica cannot tell from its hash whether the client has the leaves that this query opens. |
| Hashes of long parts only | It resends every key and every pruned hash: 11 to 12 KB of a refresh, before any new document. |
| Fingerprints of long parts, and of the *encoding* of subtrees (chosen) | The request grows from 1.1 to 4.1 KB. |

An encoding is independent of its position once its long parts are references to the request's list. So the client expands a delta by copying
bytes, and the verifier gains one thing: its list of long parts may start with parts that it has hashed before. The replica needs no hash of
an opened node, so the store gains one field.

Fingerprints have 6 bytes. A refresh compares about 1,300 candidates with 500 names, so 4 bytes would fail one refresh in 7,000, and 6 bytes
one in 400 million. They are not keyed, because a false match cannot change an answer. An author who causes collisions can still make an
honest replica's delta fail. A failed delta therefore costs its endpoint 250 ms, where a bad proof costs 30 s.

The cache belongs to the client and is keyed by query. One in each session would need no eviction, but a backend with 100,000 sessions would hold 5 GB.

## What to name

`large-app.json` at scale 0.004 with `refresh_probability` 0.5, one replica, 5,000 writes/s and 1,200 feeds/s, one run of 8 s each. The threshold is how many
bytes a subtree must save beyond its named descendants. Means of the refreshes, in bytes; new documents add about 5,700 to each response.

| Threshold | Request | Proof |
|--:|--:|--:|
| 24 | 4,362 | 5,113 |
| **32**, which names every pruned hash | 4,041 | 5,003 |
| 48 | 3,425 | 5,932 |
| 64 | 3,274 | 6,153 |
| 100 | 2,990 | 6,602 |
| 160 | 2,663 | 7,060 |
| No deltas | 1,097 | 11,293 |

The sum is flat, and response bytes are the ranked figure, so the threshold is 32.

For a next page, each read was repeated as a whole proof at the same height, which had a mean of 56 KB.

| Named | Request grows by | Response shrinks by |
|---|--:|--:|
| All parts | 1,223 | 2,120 |
| All parts and subtrees | 3,196 | 3,372 |

I expected far more. Two pages of one topic share few authors, and under writes the upper levels have changed within a second. Naming everything
costs as much as it saves, so a next page names only the joined parts and the pruned nodes beside large subtrees. That selection was not measured by itself.
With it, the mean request of all feeds is 1.7 KB.

## The replica's CPU

`BenchmarkFeed/bundled`, scale 0.002, in µs for one feed without sending it. The machine was busy, so compare within a row.

| Version | Whole proof | Refresh | After another page |
|---|--:|--:|--:|
| Parse the finished proof again | 123-131 | 162-167 | 156-180 |
| The writer logs the start of each node | 108-122 | 146-147 | 115-151 |
| And a request of only pruned nodes computes no subtree fingerprints (chosen) | 122-126 | 127-145 | 118-135 |

I had guessed 10 µs for the second parse. It took about 40, probably because it mispredicts the same branches as the encoder. The last step is why a
node fingerprint's last bit says whether the node is pruned. End to end, the remaining cost and the smaller send cancel within the noise;
[performance.md](../docs/performance.md#response-bytes) has those runs. The first version is commit 50d8e17.

The first client copied and hashed every long part of the earlier proof, also for a next page that names half of them. It now does that only for named parts.

## First reads

A first read has nothing to name, and hashes do not compress, so only the join index can shrink its proof. The tail is authors without a pin. Raising
`pin_limit` for `owner` to 256 meets the targets for the mean, the p99 and old pages, for 39% more bytes rewritten by each write. Raising it for quotes too saves
only 0.3 KB more. The default stays at 16, because writes on data larger than memory have no headroom. One run with a cache of 200 MB was inconclusive:
8.2 loads a write at 16 and 7.6 at 64, on a disk that other work saturated, and the run at 256 timed out.
[frequent-targets.md](frequent-targets.md) later met those targets without a higher limit.

## What a refresh still carries

At 5,000 writes/s and scale 0.004, with copies, the mean refresh of one run had these bytes:

| New documents | Changed hashes | Leaves and inner nodes beside them | Copy instructions |
|--:|--:|--:|--:|
| 4,575 | 2,490 | 1,230 | 190 |

A certificate adds about 200. The documents, the hashes and the certificate cannot be left out, and across runs they alone have 7 to 9 KB. The documents are an effect of the
scale: 800 topics get all posts. With the 200,000 topics of scale 1, the same run has 0.8 KB of them, and a refresh 4.3 KB.

Naming every pruned node for a next page added 200 bytes to the mean request and saved about 40 of the mean response, so it was not kept.

At 3,000 feeds/s and 500 writes/s, a feed took 206, 222 and 267 µs of server CPU with deltas, and 201, 236 and 243 µs without, in alternating runs.

## Response bytes at several write rates

These sizes do not depend on the store, and were measured for release bbfbd88. The SDKs ask for [compact proofs](../docs/spec/http.md#root-selector), and a refresh and a next page are [deltas](../docs/spec/delta.md). One replica and the generator shared 2 vCPUs of a busy
machine, with the data in tmpfs. Each figure is from one run of 12 to 20 s, and is a mean in KB unless marked. A refresh follows its session's last answer by 1 s, and 11% of the reads are refreshes.

    proofjoin bench --replicas 1 --workload workloads/large-app.json --scale 0.004 --memory 4GiB --read-rate 1000 --write-rate 5000 [--proof-cache-bytes -1]

| Writes/s; feeds/s | Refresh: request | response | median response | new documents in it | All feeds: request | response | First read: proof | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 500; 1,000 | 3.8 | 2.1 | 1.4 | 0.4 | 1.7 | 39.0 | 5.9 | 40 |
| 5,000; 1,000, three runs | 3.6-3.7 | 8.8-10.3 | 4.1-4.6 | 5.2-6.6 | 1.6 | 39.8-40.4 | 5.8-5.9 | 40-41 |
| 9,200 of 10,000 offered; 300 | 3.6 | 13.5 | 6.7 | 9.5 | 1.6 | 40.4 | 5.7 | 41 |
| 5,000; 500, without deltas | 1.1 | 43.3 | 46.8 | | 1.1 | 44.2 | 5.6 | 39 |
| 5,000; 500, with 200,000 topics | 3.5 | 4.3 | 3.1 | 0.8 | 1.6 | 31.2 | 7.2 | 40 |

Most of a refresh under heavy writes is new posts: this scale has only 800 topics, so the busiest pages are new within a second. The last row has the topics of scale 1
(`topic_count` 50,000,000), and shorter pages in the rare ones.
