# Quotas

## Problem

A new account stored 88,000 posts in 5 s. The write limit of an account is off unless a moderator sets it, and nothing bounded its bytes. New clusters need limits by default,
but a counter for each account is one more changed entry in a write that has about seven, and the cost of a write is the main job's bottleneck.

## Options

`go test ./internal/state -run NONE -bench 'Execute$/mix' -benchtime 1x -workload workloads/large-app.json -scale 0.002 -cache 200000000 -block-writes 2000 -schema FILE`, one run each,
with limits that reject nothing, and a temporary count of the changed leaves and the results of each commit. The machine was overloaded, so there are no times.

| Quotas on `profiles`, `posts` and `likes` | Entries of a write | Added | Units | Leaves loaded |
|---|--:|--:|--:|--:|
| None | 7.358 | | 59.43 | 5.51 |
| Rate and stored bytes | 8.973 | 21.9% | 70.96 | 5.66 |
| Rate | 8.163 | 10.9% | 65.18 | 5.49 |
| Rate, with 1 free operation in each block | 7.469 | 1.5% | 60.23 | 5.66 |
| That, and stored bytes on `posts` | 7.603 | 3.3% | 61.19 | 5.77 |
| **Rate, with 4 free** (the bundled schema) | 7.364 | 0.1% | 59.48 | 5.50 |

The entries are exact. The loads depend on the cache, and vary by about 3% without regard to the quotas: the third row has fewer than the fourth. By construction, a free operation
reads nothing, and a limit of stored bytes on `posts` adds at most one read for each new or deleted post, which is 0.16 for a write.

The wrong guess was that one free operation would suffice. In a dataset of 60,000 users, the busiest often write twice in a block of 2,000 writes.

The price of `free_per_block` is precision: an account gets 2,400 more operations a minute at 10 blocks a second. So the bundled schema admits about 90 posts a second for long,
where 17,600 went in before. It has no limit of stored bytes, because that costs every post 1.8% of all entries and a read of a random leaf, and would still leave `likes` unbounded. One key adds it.

These were compared by reasoning:

| Question | Chosen | Why not the other |
|---|---|---|
| Limit only `posts` in the bundled schema | No | A like needs no post, so the same account could fill the disk with likes |
| Count the entries of `by_owner` in the window | No | A deletion would return the quota, and an edit would not count |
| Counters in the account's leaf, which each write reads anyway | A tree of their own | It saves the read and not the entry, and an imported owner has no account |
| A token bucket, stored only while it is not full | Fixed windows | It needs the previous block's timestamp in the state, and its leaves have no order in which to prune them |
| Windows that start at multiples of the period | An offset for each account | One block would prune all counters, and all limited apps would retry together |
| Stored bytes as a count of writes, or as a function of the documents | A function | Takedowns, dropped fields, both imports and `check` then need no special case, and a test can compare it with a rebuild |
| The owner's name as the key | Its hash | A takedown would have to purge the tree |
| One rejection or two | Two | An outbox must keep an entry above the rate. It must give up one above the stored bytes, or the deletion behind it would never run |

## Review

One run each of the same benchmark at scale 0.001, with and without the bundled quotas, had 59.21 and 59.08 units for each write, and 6.21 and 6.08 loads, which is within their variation.
The review found that [first responses had grown](bugs/first-response-carried-the-declared-schema.md). The tests also passed with a window that ended a microsecond early, with a counter that was pruned
a microsecond early, and without the offsets. `TestRateQuotaEqualsItsModelAtWindowEndsAndUnderDeferral` fails for each. No test notices a wrong payer or price of a counter, which can only defer a write.

## Free operations under a backlog

Since 39b53940, backlogged blocks follow each other at once, and each gave an account its `free_per_block` again: 200 operations above the limit in 1 s of blocks that are 5 ms apart, where the manual allowed 10.

| Option | Verdict |
|---|---|
| Only the first block of each 100 ms has free operations | It needs one timestamp. But an account above its limit is then refused its only write of a minute, if that lands in an early block or is deferred to one. Under a backlog most writes would also change a counter, which is the 10.9% above |
| Early blocks use a second counter for each account | The same 10.9%, exactly when the capacity is short |
| The leader holds an account's writes | Replicas could not enforce it, and it delays the accounts that are within their limit |
| Windows at multiples of 100 ms | With jitter, two blocks of the normal schedule share a window, so a steady client would lose free operations without any backlog |
| **One leaf for each block, with a hash for each free operation of the current interval** | Chosen. Each account keeps its unused operations, whichever block its write reaches |

An interval ends at `max(previous end + 100 ms, timestamp + 50 ms)`. That is the leader's `advanceDeadline`, so each block of a default schedule starts one, and `T` seconds have at most `10 T + 1.5`.
A collision of the 8-byte hashes can only make an operation count.

`BenchmarkExecute/mix` with `large-app.json` at scale 0.001 in memory, on 3 vCPUs of a shared machine, in four alternating runs. For the second row, the benchmark's blocks were 10 ms apart.

| Blocks | CPU µs for a write, before | After | Units, before and after | Share of the new code in a CPU profile |
|---|---|---|---|--:|
| 2,000 writes, each in its own interval | 28.7, 28.5, 29.1, 30.6 | 29.2, 32.4, 28.6, 26.7 | 56.00, 56.00 | 0.4% |
| 400 writes, ten in an interval | 28.9, 28.6, 26.8, 26.0 | 30.0, 28.6, 34.9, 27.1 | 48.63, 48.85 | 2.3% |

The runs vary by more than the change, so the profile is the better figure. Each early block reads the hashes of its interval again.

On a real replica, a `block_interval` of 20 ms stood in for a backlog. An account with one free operation and `max_operations` 1 applied 186 puts in 9 to 10 s before, and 95 after, in one run each.

## Earlier releases

The commands of 57db603 parse the declared schema before each write, and refuse an unknown key. With a quota in the bundled schema, `put` and `import` would have failed on every new
cluster. So the state has the declared text twice, with and without the quotas. That release's `account create`, `put`, `update`, `delete`, `feed`, `export`, `import`, `schema show`
and `status` ran against a new cluster. Reading the declared schema of a new cluster now takes two requests, as it does after any schema change.

A cluster for a workload gets the same quotas with a limit of a billion, because one user of a small dataset writes for thousands of people. Its cost is that of the last row.
