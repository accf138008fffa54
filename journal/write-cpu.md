# The CPU of a write outside the store

The target for a voter was 40 µs a write in memory. With the node store and the [batched signatures](batch-signatures.md) in place, the
question was what the rest costs: the request, the receipt, `$results`, execution, the collector and the scheduler.

**The target is missed: a voter takes 53 to 55 µs at 6,000 writes/s.** The store has 60% of that, and nothing outside it but the
signatures exceeds 6 µs. The changes here save about 3 µs on the replica that receives a write and nothing measurable on the others. They
also remove three kinds of disk reads that ran one at a time.

All runs used `workloads/large-app.json` at scale 0.001 (1.8 million documents), with 10 feeds/s and the files in tmpfs. The machine was an
Intel guest with AVX-512 IFMA, whose other jobs shared the cores, so a difference below 2 µs between two clusters is noise.

## The profile

Two voters on one core each, at 8,000 writes/s, which makes blocks of 800. `proofjoin profile --dir DIR 'profile?seconds=25'` began after 33 s.
This build had the changes below, a profiler label for each tree, and no retention of results, so that every block pruned `$results`.
It is one run, and 0.1 µs is two samples.

| µs a write | Leader without clients | Follower with all clients | Floor, and its source |
|---|--:|--:|---|
| The store's commit | 23.9 | 24.4 | 5.5: hashes and prefetched cache lines in blocks of 4,000 ([node-commit.md](node-commit.md)) |
| of which `$results`, with pruning | 0.6 | 1.0 | |
| Checkpoints | 5.4 | 2.5 | Depends on how many fall in the 25 s |
| Signatures | 6.4 | 8.5 | 4.6, measured in batches of 1,024 |
| Execution, without its reads | 5.2 | 5.8 | About 2: an estimate for building 7.5 entries |
| Its reads | 2.5 | 3.0 | About 1: an estimate for 80 prefetched cache lines |
| Certificates, ten a second | 1.9 | 1.8 | Falls with the rate |
| Raft and the peer network | 1.6 | 1.3 | |
| The leader's queue and allowances | 1.0 | | |
| Parsing the block | 0.2 | 1.2 | 0.4 for two hashes, as an estimate |
| Admission and the wait for the result | | 3.9 | |
| HTTP | 0.1 | 1.3 | |
| Receipts, and the 10 feeds/s | | 0.8 | |
| Scheduler | 0.7 | 1.2 | |
| Collector's marking and sweeping | 0.1 | 0.5 | |
| Other | 0.2 | 0.3 | |
| **Profiled** | **49.2** | **56.5** | About 14 for a voter with large blocks |
| The process's CPU time | 52.5 | 58.8 | |

The generator's SDK puts about 56 writes in a request at this rate. Clients that send one write a request were not measured, and cost more.

Four guesses were wrong:

- **`$results`** had cost 2.7 to 5.3 µs in the page store. Its keys start with the expiry, so insertions and pruning each touch one edge, and it now costs 1 or less.
- **The receipt** is one proof for all the writes of a request, and their keys are neighbours.
- **The collector** takes 1% in memory. With `memory` at 300 MiB and 2.7 disk reads a write, it ran about once a second and took 2.4%, and allocation 3.3%.
  The replica then allocates 15 KB a write, so a small headroom explains frequent collections at 20,000 writes/s. That rate was not run. The largest sources are
  in the store: read buffers (12%), the cleaner's list of segments after each step of the evictor (8%) and the merging of free blocks (8%).
- **Wake-ups** are about 2%. The stages pass whole blocks and whole requests.

## Reads that ran one at a time

A temporary build slept 300 µs in each call of `source.LoadSubtrees` that read the disk, and counted the calls by tree and caller. One replica had two cores,
`memory` at 300 MiB and 2,500 writes/s. Nearly all calls were batches. The exceptions:

| Reads | Before | After | Change |
|---|--:|--:|---|
| Accounts in `admitWrites`: waits in 30,000 writes, three alternating runs | 1,775; 1,684; 1,785 | 651; 675; 641 | One batch for each 8 KiB of a request |
| The same, in ms | 1,520; 1,392; 1,399 | 663; 821; 800 | |
| Referrers under the overlay: single reads in `TestReferrersUnderTheOverlayAreReadInBatches` | 72 | 0 | The prefetch includes the skipped entries |
| Usage counters: single reads in `TestUsageCountersAreReadInBatches` | 58 | At most 4 | One batch after the accounts |

**Write latency did not change measurably** in those runs: p50 was 106 to 115 ms and p99 166 to 196 ms for all builds. The gains grow with the share of cold accounts and with the
backlog, which these runs lacked. No run had a real disk.

- **Accounts.** A batch may hold its leaves outside the cache until it ends, and a client needs no valid signature to cause one. So at most 32 run at once.
- **Referrers.** A new post reads only its author's post at the pin limit, and skips the newer ones by their counts. If the uncommitted previous block changed that range, the
  scan merges from its start, but the prefetch still skipped. An overloaded run at 4,000 writes/s had 440 such reads in 178 blocks, which took 0.95 s. The six runs at 2,500 had 0 to 16,
  because their blocks rarely overlapped. Skipping exactly would read less, but needs a lookup of each changed key, since the snapshot may hold any part of the overlay.
- **Usage counters.** Only accounts with a write limit have them. The workloads have none, so no profile showed this; it was found by listing the callers of `readValue`.

## Each change's CPU

`go test ./internal/replica -run NONE -bench Intake`, on one core, three alternating runs against the parent:

| Change | Step | Before, ns | After, ns | Bytes allocated |
|---|---|--:|--:|--:|
| Batched accounts, and a key that is compared without decoding the account | `admit` | 1,989 to 2,120 | 1,113 to 1,255 | 832 to 443 |
| A header that is only validated stays on the stack | `validate` | 305 to 341 | 166 to 169 | 245 to 21 |
| | `assign` | 397 to 435 | 242 to 275 | 253 to 29 |

All changes together, with two voters on one core each, 6,000 writes/s, and three alternating runs of 12 s:

| µs a write | 57db603 | Before | After |
|---|--:|--:|--:|
| Leader with all clients | 86.4; 85.2; 83.1 | 70.6; 70.8; 70.6 | 69.1; 65.5 |
| Follower | 64.3; 67.1; 59.7 | 53.6; 53.0; 53.0 | 55.4; 53.4 |
| Allocations of that leader | 23.4 | 24.8 | 17.0 |

In the remaining run after the changes, the other replica led: it took 58.1, and the follower with the clients 68.5. Runs this short prune no results.

## What remains

- **The commit and the checkpoints** must lose about 12 µs for the target. Larger blocks share more of their paths: one replica with all clients took 58.5 µs at
  8,000 writes/s and 51.4 at 14,000, before these changes. A voter was not measured at 20,000.
- **Execution is flat.** Its largest part is 0.9 µs for the map of documents, and its serial part is 3.7 µs, which allows 270,000 writes/s in memory.
- **Not built: keeping the parsed header** from admission to the block. It would save two hashes, about 0.4 µs, and hold 230 more bytes for each waiting write.
- **Not built: reading the liked posts with the likes.** That would merge the two largest rounds of a block's reads. In a large block each round probably fills the
  readers by itself, and a like that is rejected would cause a read that no allowance pays for.
- **Still read one at a time:** the results of superseded writes, which are recent, and an account's positions.
