# Metering writes

## Problem

Admission counted bytes. In a simulation with the real state machine, one account that sent writes of 150 updates of 256 unique values made a certificate take 3.3 s, and 8.7 s in a longer run.
48 such accounts made the leader refuse everybody. [Estimates alone had failed](work-limit.md), and the work limit that replaced them bounds a block's memory: 128 MiB is anything from 60 ms to 3 s.

A leader that limits execution time needs a number that is known at the proposal and that execution cannot exceed.

## Enforcement

The difficulty is that entries and pins are derived for a whole block at once, which is what batches their reads.

| Option | Assessment |
|---|---|
| A strict allowance for each write | To defer almost nothing, it must cover a like that rewrites 16 referrers, about six times the mean. A block's total would then overstate its time as much, and crafted writes could use all of it. Not built. |
| Derive after each write | Exact, and it loses the batched reads. Not built. |
| One total for the block, and bisection when it is exceeded | The existing splits do that. Each culprit costs about six levels of attempts and several commits, so no multiple of the allowances bounds it. Not built. |
| **One total, and a payer for each changed document** | Chosen. An ordinary block pays an addition for each charge. An overrun names all its culprits, and the block runs once more without them. |

Operations do run one write at a time, so there each write stops at its own allowance, through the rollback that a rejection uses. Without that, three writes with long patterns could each discard an attempt.

Details that each needed a rule:

- **Many writes, one expensive document.** The first liker of a post pays for its referrers. Without it, the second would, and the block would run out of attempts. So the second overrun defers all that reached the document, each with a part of the excess.
  Doing so at the first would let a culprit dilute its price by touching a popular post.
- **An account's later writes** are deferred with the culprit, for their order. Left at their allowances, 64 like writes would need 64 blocks to be measured, so they grow by the culprit's factor.
- **Determinism.** The index writers stopped at a shared atomic counter, which was harmless while only the fact of the overflow mattered. Now the measurement decides the root, so each writer has its own meter, and an overflow of the shared counter discards them all.
- **Jobs** share one allowance in order. Dividing it by the number of kinds would have forked the cluster, because the set of kinds is in memory and is a superset after a restart.

The byte limit stays as a second meter. It decides `too_expensive`, which must not change for a write that a release accepts, and old blocks need it anyway.

## Calibration

`BenchmarkWorkUnit` has a kind of write for each price. The µs for a unit, in one run each on 3 vCPUs:

| Kind | My first prices | After one correction |
|---|--:|--:|
| Signature | 0.33 | 0.54 |
| Reads | 0.51 | 0.52 |
| Batch of small puts | 1.04 | 0.54 |
| Pins | 0.87 | 0.46 |
| Large document | 0.89 | 0.82 |
| Unique claims | 1.68 | 0.63 |
| Random entries | 3.62 | 1.83 |
| Pattern | 3.78 | 0.87 |
| Spread | 11 | 4 |

What remains is locality: an entry beside others that change costs about 3 µs, and one alone in its leaf about 11. The price of 6 is between them. Counting changed leaves would depend on the store's layout,
which differs between replicas. The signature's price of 14 is between its 7 µs with AVX-512 IFMA and about 20 without.

The benchmark also showed an allowance of 0.41 times the work for patterns. The leader had estimated by the public schema, which has no write rules.

## The first allowance

| Option | Assessment |
|---|---|
| The schema's worst case | 9.4 MiB for a deletion in the bundled schema, against a mean write of 4 KB. Not built. |
| A mean for each collection and kind, learned from executed blocks | Tightest, but it is a controller that a flood moves: expensive puts would make everybody's puts look expensive. Not built. |
| **A formula of the operations and the schema, for ordinary documents** | Chosen. An error costs one deferral or an emptier window, and nobody else's write changes it. |

`BenchmarkExecute/mix` at scale 0.0005, for the 16 bundled workloads of the social schema. None deferred a write, in 25,000 writes in blocks of 500 or in 20,000 in blocks of 5. `home-timeline.json` was not run, because that benchmark lacks its schema.

| Workload | Units a write | Allowance |
|---|--:|--:|
| `hot-post` | 48 | 107 |
| `large-app` | 52 | 110 |
| `many-posts` | 57 | 144 |
| `long-quotes` | 72 | 117 |
| `large-profiles` | 87 | 175 |
| `many-profile-edits` | 94 | 254 |

I had expected a factor of 17 between them, as their bytes suggest. In time it is 2, because entries dominate, which is why a fixed formula suffices. It first assumed 4 referrers, and gave an edit with 16 half of its work.

## Cost

`large-app` at scale 0.002 in blocks of 2,000, in five alternating runs, CPU µs for a write:

| | Runs | Median |
|---|---|--:|
| Before | 24.6, 24.1, 26.7, 29.3, 26.8 | 26.7 |
| Metered | 22.6, 27.1, 25.1, 25.5, 24.7 | 25.1 |

The difference is below the noise. An import of 503,456 documents into one replica on 3 shared vCPUs took 11.9, 10.6, 10.4 and 7.9 s before, and 9.6, 10.6, 10.3 and 8.9 s metered, in alternating runs.
An earlier series, beside my own tests, had 17.1, 8.5 and 8.9 s against 14.9, 11.7 and 12.7 s. Seven later imports counted their deferrals, and had none.

## The queue

Backlogs and their shares now count allowances, and one write above 8,192 units starts a backlog by itself. A deferred write used to go ahead of all backlogs, which was harmless while deferrals were rare. Now every write of a flood is deferred once,
so it takes its account's turn, and the account's later writes move back. That replaced the rule for the second after a deferral.

The flood simulation keeps its load, its limits and its model of time, which does not use the new prices. It now also ends a flood's request after 3 s, since no refusal names a deferred write that the queue drops, and the flood would otherwise fade.

| Flood | Before | Only the queue by work, unmetered, on the window of bytes | Metered, on the window of work |
|---|---|---|---|
| One account: longest time to a certificate | 3.3 s | 3.3 s | 0.8 s |
| 48 accounts: refusals of others; longest time | Some | None; 12.0 s | None; 0.9 s |
| One account for 180 s: slowest write of 10 KB | Over 10 s | 5.7 s | 1.0 s |

On real processes, one run of `faultcheck` with the four kinds of heavy writes passed: no failed call of 16,298, and at most 1.0 s without a certificate.

## Memory of two blocks

Metering does not help a write that really reads 64 MB, and I had expected to keep that issue. But a block needs only its changed documents for its commit, so it now drops the others once it has executed.
`BenchmarkLargeReads` on a replica with `memory` of 128 MiB peaked at 287, 269 and 303 MiB, and now at 212, 248 and 237.

## The time of a unit

A write of `large-app.json` has 52 units on average. `go test ./internal/state -run NONE -bench WorkUnit -benchtime 30x` measures the CPU time of a unit, with parsing, signatures, hashing and
garbage collection. These are the ranges of three runs on 3 vCPUs of an Intel Xeon KVM guest with other load, with a million documents in memory:

| Kind of write | µs for a unit |
|---|--:|
| One `check`, which is mostly its signature | 0.52 to 0.63 |
| 1,000 checks | 0.58 to 0.63 |
| One small `put` | 0.62 to 0.71 |
| 1,000 small puts | 0.66 to 0.67 |
| An edit that 16 documents pin | 0.54 to 0.60 |
| The same with 8 KiB | 0.92 to 1.02 |
| A document of 128 KB | 0.94 to 0.96 |
| 100 accounts with 4 keys each | 0.65 to 0.85 |
| 150 updates of 256 unique values | 0.76 to 0.86 |
| A pattern on 4 KiB | 0.85 to 1.04 |
| 256 index entries at random positions | 0.72 to 1.87 |
| The same in a unique index | 1.84 to 2.13 |
