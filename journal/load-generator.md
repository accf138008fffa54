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
