# The load generator and its answer check

Figures are from a 32-vCPU AMD EPYC KVM guest with 125 GiB that had heavy other load (load average 30 to 200).

## Checking answers while writes are in flight

An answer at height h may show writes whose receipts have not arrived, from this process or from another machine. Three
designs were considered, and only the last was built.

1. Compare during the run, once the acknowledged writes have caught up with h. This needs the other processes' writes
   during the run, and takes CPU from the generator.
2. Compare afterwards, and accept any order of the writes within a block. Two profile edits, or a like and an unlike, in
   one block then give a set of allowed answers, which is a weaker check and a more complex model.
3. Put the write's position in its block into the receipt, and compare afterwards. The model then has one exact state for
   each height, and a sampled answer can be a 48-byte digest.

A write whose outcome stays unknown cannot be placed. It marks the post, user and topic that it names, and a differing
page that touches a mark is inconclusive, not wrong. A page that agrees still counts.

The model does not copy the dataset. Documents are a function of the seed and an index, so it stores only each timeline's
post indexes: 8 bytes a post and 4 a like, which computes to about 90 MB for 20 million documents.

## One goroutine for each write failed under overload

The first version started a goroutine for each write, up to 131,072, and a write that timed out kept its goroutine while
it waited for its expiry and asked for its outcome. At 20,000 writes/s against a cluster that had fallen behind, the
cluster recovered and the generator did not. In about 100 s the replicas executed 130,987 writes and then stood idle with
roots 0.2 s old, while the generator used 5 cores. There were two causes.

- The waiting writes held every slot, so no new write was sent. That was the guess, and it was half of the problem.
- The profile showed 286 of 712 CPU seconds in `runtime.adjustsudogs`. In Go 1.26 a goroutine blocked on a mutex points to
  its entry in that mutex's wait list (`semaRoot.queue` sets `g.waiting`), and shrinking its stack walks the rest of the
  list. With n goroutines queued on one mutex, a garbage collection costs n² steps.

Now one goroutine sends all the writes of 2 ms (at most 64), and waits for them in order. That adds about 2 ms to a
write's measured latency, and can only overstate it. Unknown outcomes are resolved outside the limit, by 16 goroutines at
a time. Reads keep a goroutine each, at most 4,096.

## Unit costs

| Item | Measured | How |
|---|---|---|
| Generating and encoding the dataset, account keys included | 858,000 documents/s on one core | `go test ./internal/workload -bench Shard` |
| Report of one of 1,000 processes (150 feeds/s, 2 writes/s, 2 minutes, synthetic latencies) | 34,903 bytes | `TestReportOfLargeRunIsCompact` |
| Report with about 90,000 writes and 5,000 samples | 1.33 MB | `bench --report` |

Per-second histograms with 6.3% buckets, in place of per-second percentiles, are what lets the timeline merge exactly.

## Making the generator cheaper

A feed cost the generator 450 to 600 µs, twice what it cost the server. The figures below are from `large-app.json` at scale 0.0005 against one
replica, with the generator on 1 or 2 pinned vCPUs. Other load changed the speed of unchanged code by up to 1.6 times within a minute, so shares of one
profile are more reliable than times.

| Cost | Before | Change | After |
|---|---|---|---|
| Verification | 40% of a feed | See [verifier-speed.md](verifier-speed.md) | |
| Digests of sampled answers | 470 µs each, 15% of the CPU at 500 samples of 10,000 feeds. Reservoir sampling digests k(1 + ln(n/k)) answers to keep k. | Selection sampling over the answers that the schedule promises | Under 1.2 k digests |
| `http.Transport` | Three goroutines and their wake-ups for each request | One exchange on the caller's goroutine, over `Request.Write` and `ReadResponse` | CPU per feed, divided by the verification time of the same run: 1.94 and 1.84, from 2.00 and 2.03 |
| A write | 51 µs at 10,000 writes/s | No maps for fields or for a session's only write; one reused proof for receipts; keys derived before the start | 43 µs in the next run, about half of it the signature |
| The model's index of the dataset | 9.2 s on 3 vCPUs at scale 0.02 | Enumerate the likes once instead of twice, and drop the sort | 7.3 s, with 4 more bytes a like while it is built |

Together, in cores of the generator, in three alternating runs against the same new replica:

| Load | `cc41a0b` | After | After, with the SDK's proof cache |
|---|---|---|---|
| 2,000 feeds/s on 2 vCPUs | 1.15, 1.10, 1.14 | 0.97, 1.03, 0.94 | 1.17, 1.21, 1.16 |
| 12,000 writes/s on 1 vCPU | 0.59, 0.70, 0.70 | | 0.58, 0.55, 0.53 |

So a feed became only 13% cheaper, and the proof cache, which came later and is on by default, takes that back: it copies every response and scans it again
for a refresh, and saves 18% of the response bytes. `--proof-cache-bytes -1` turns it off. Without it, `perf` puts 55% of a feed in verification, 17% in
the HTTP exchange and 9% in the scheduler.

What did not help:

- **Another Ed25519 library.** One signature takes 14 µs with curve25519-voi, and 29 µs with circl or the standard library.
- **Huge pages, or a ballast of 32 MiB in place of 256.** One profile had 13% of its samples in the allocator, mostly page faults. In two
  alternating rounds, all three builds used 0.63 to 0.65 cores.

Rejected without a measurement: sharing a few keys among all users, and reusing a signature's nonce. The first would flatter any cache of keys in a
replica, and the second reveals the private keys. The transport was expected to save a fifth, and saved about 6%: the system calls remain, and a
`write` on loopback also pays for the receiver's side.

## The highest read rate

Feeds per server CPU second rise with the read rate, because the writes cost the same at any rate. The search stopped at 13,500 feeds/s with a third of the machine idle. These figures are from an idle guest, at scale 0.005
with 20,000 writes/s, in single runs.

- **The SDK allowed 64 calls in flight to the one reading replica.** The event loop starts a worker for each 8 queued reads, so that limit also capped the workers. The generator now gives the reading
  replicas the connections of all. With that, the shared proofs and the SDK's pooled proof buffers, the search ended at 20,200 feeds/s. They were not measured apart.
- **The SDK's queue served the newest call first, also in a short stall.** In a simulation at 80% load, a stall of 40 ms delayed its first calls by 183 ms. The queue is now in order until a read has waited 100 ms.
- **What remains is the machine.** At 30,000 feeds/s the generator takes 13.8 cores and the reading replica 6.8, beside three replicas of about 2 each. I had suspected a serial stage. But two generator processes, four reading replicas,
  and 1,024 calls in flight all saturated at that rate too, and without writes one replica answered 48,000 feeds/s on 6.3 cores.

Above 4,000 feeds/s the generator's proof cache has evicted a page before its session returns, so those runs have almost no deltas, and the cache only costs a copy.

| Cost in the SDK or the generator | Before | After |
|---|---|---|
| The cache's copy of a response | One allocation of 50 KB for each feed | Buffers of evicted entries are reused |
| Naming what a request holds | Two scans, 150 KB allocated, 159 and 180 µs | One scan, 65 KB, 161 µs twice: hashing the held parts again dominates |
| Reading a body | Through a buffer of 64 KiB for each connection | Straight into the response; not measured alone |

Keeping the verifier's part hashes would spare that hashing, for 16 KB more in every cached proof, of which two thirds are never named. It was not built. **A write stays at 44 µs**, of which 57% is the library's
signature and 6% the request with its receipts.
