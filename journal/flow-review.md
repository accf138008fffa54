# A review of the flow control: its tests, its regressions and a leaking gate

[execution-credit.md](execution-credit.md) replaced the window and changed many tests. This is the check by a model that wrote none of that. "Old" is the parent of ed69362.

## The changed tests

| Change | Verdict | Evidence |
|---|---|---|
| Four tests of known issues name other seeds | Stands | They show that a rare miss exists, and any change of the messages moves it. The rates did not move: see the next table. |
| The backlog's first block may have 65 KiB, not 32 | Stands | The figure is a quarter of the uplink's least window, not a promise, and the backlog doubled with it. Half that window raises a new leader's longest wait from 0.66 to 0.96 s. `TestLargeWriteOnNarrowLinksKeepsTheLeader` tests what the limit is for. |
| `LateBlocksWithNonces…` has a payload in every block | Stands | Without it, the set-up no longer gives the blocks with frozen timestamps that the test requires. A voter that signs late nonces still fails the test. |
| A simulated payload counts as 50 ms | **It hid a bug** | See [below](#what-the-50-ms-hid). |
| `ElectionKeepsTheSizeOfTheBlocks` | Stands | It compared an estimate that no longer exists. Its replacement has the same load and links, and limits the writes' wait. |
| `LeaderProposesEmptyBlocksWhileCertificatesLag` | **Restored** | No test of consensus had replaced it. `TestLeaderProposesEmptyBlocksWhileThePacerHasNoRoom` has its timing and limits. |
| `WindowClosesWhileACertificateIsOverdue` | Stands | Its replacement bounds the same thing in the window's new unit, for three sizes of block. |
| The job pacer's tests | Stand in part | The share of the time has the same limits, and the lost step and the outage have tests. How the leader derives smaller steps from a small `memory` has no unit test now. |
| `WaitBehindABacklog…` was deleted | Stands | It tested a rule for a window that counted bytes. The flood simulation, which had found that bug, now runs the real window with unchanged limits. |
| The test of expired calls | **Replaced** | It raced a deadline against the window. One slow write now closes the window first. Without the removal it fails in 3 of 3 runs. |

| Simulated runs that miss 3 s | Old | New |
|---|--:|--:|
| Loaded partitions of 150 voters, seeds 1 to 60 | 4 | 5 |
| `gradual_partition`, 300 seeds | 5 | 2 |
| `bare_quorum_after_slow_links`, 1,000 seeds | 1 | 3 |
| `busy_minority`, 1,000 seeds | 3 | 3 |
| `slow_leader`, 1,000 seeds | 0 | 0 |

So "2 of 16 against 1 of 40" for the loaded partitions came from too few seeds. The old rule misses in three of seeds 41 to 60.

### What the 50 ms hid

The simulation passes at 50 ms, and fails on both sides of it.

- At 1 ms and at 70 ms, seed 10 of `gradual_partition` takes 3.4 s. That is one of the rare misses: at 1 ms, 4 of 300 seeds miss. So the constant also selects a passing seed.
- At 100 ms, slow disks commit 96 payloads, not 120. That is a cluster at its full capacity, with the documented loss beyond 600 ms of delay.
- At 1 ms, `wrong_clock_in_quorum` has gaps of up to 9.7 s. A voter whose clock is ahead signs no block with nonces, and the simulation withholds nonces while the window is closed. **A replica never did that, under either rule.**
  With real processes, nonces in every block and a quorum that needed such a voter, no write was acknowledged. The leader now proposes one block without nonces after each second without a certificate.
  The simulation's closed window remains a stand-in for that, and `TestNoncesStopNoWriteOfAQuorumWithAFastClock` tests the real rule.

## Voters that slow down

The model's longest time to a certificate, over 100 seeds:

| The voters slow down by | 10 | 30 | 100 | 200 | 350 | 600 |
|---|--:|--:|--:|--:|--:|--:|
| During a burst at 1% of the capacity: old | 0.06 | 0.3 | 0.8 | 1.0 | 1.7 | 2.9 |
| New | 0.1 | 0.4 | 1.6 | 3.5 | 6.4 | 11.2 |

| The voters slow down by | 2 | 3 | 4 | 6 | 10 |
|---|--:|--:|--:|--:|--:|
| In an overload: old | 1.5 | 2.2 | 3.0 | 4.5 | 7.5 |
| New | 1.5 | 2.3 | 3.1 | 4.6 | 7.7 |

The regression is real, but needs a factor of over 100, while a busy cluster misses 3 s from a factor of 4 under either rule.

I tried one simple rule: the uncertified work is also at most a multiple of the recently certified work, above a floor of 16,000 or 26,000 units. With a multiple of 1 or 2 and a time constant of 0.25 to 1 s,
all four scenarios still failed in each of four variants, and so did 6 to 17 others. It was not kept.

## The gate leaked

One replica at twice its capacity timed out thousands of calls, and refused every other failed one only at its timeout of 10 s. I first blamed the SDK alone. With only the first and the last row below fixed, the refusals still took 5 to 6 s, and a trace of each request and block showed the rest.

| Cause | Fix |
|---|---|
| The SDK's new transport let a refused write wait for the budget. A request that was shed in part ended as pending, and so as a timeout. | From 3 s into an overload, such a call pays or fails as overloaded, as in 57db603. |
| The gate hid the overload, so the leader left it and its queue grew to 1.5 s. Without refusals the credit outgrew the demand, the gate opened, and the whole load came in. That repeated about every 6 s. | A forwarded request says that its gate is limiting, which prolongs an overload. **This gained the most.** |
| A request was admitted if any of its keys had credit of its own, and a request of 1,000 writes has such a key. | The shared limit decides if it applies to any write. |
| Requests that passed the first check together were refused after their signature checks, at no cost in credit: up to 23,000 writes/s, at a capacity of 8,500. | They are forwarded, and the credit goes into debt. |
| The credit grew by half in each round trip, even while the leader was refusing. | It does not grow for 500 ms after a refusal. In the gate's model, the admitted writes for each proposed one fell from 1.5 to 1.18. |

Reserving credit before the signature check was rejected on paper: requests without a valid signature could then hold the gate shut.

The replica had one vCPU and the generator two, of a 32-vCPU guest whose load average was 120 to 230, with other processes on those vCPUs. The data is `large-app.json` at scale 0.001, in memory. Each run has 10 s of warm-up.

| Run | Acknowledged writes/s | Write p99, s | Timed out | Median refusal in the SDK, s | Refusals over 1.5 s | Forwarded for each executed |
|---|---|---|---|---|---|---|
| 20,000 offered for 20 s: before | 10,255; 7,501 | 9.9; 9.9 | 5,241; 6,439 | 10; 10 | All | 1.6; 2.0 |
| After | 11,195; **5,287**; 11,254 | 5.0; 10; 2.8 | 0; **152,106**; 0 | 0.5; 8.0; 0.2 | 20%; all; 20% | 1.2; 1.5; 1.3 |
| 6,000 offered for 30 s, with 300 µs injected for each write: before | 2,572; 2,464; 2,483 | 9.7; 10; 9.7 | 2,811; 1,928; 1,167 | 10; 10; 10 | All | 1.6 each |
| After | 2,637; 2,600; 2,607 | 7.0; 7.9; 6.6 | 0; 0; 0 | 0.9; 1.0; 1.0 | 37%; 43%; 40% | 1.4 each |

The runs alternated. In the bold one, the generator scheduled only 306,000 of its 402,000 calls in time, so it was probably starved; the replica executed 8,800 writes/s. No run had its data on disk.

**What remains.** The budget counts requests, not writes, so its first 200 retries can carry 200,000 writes, and those calls still fail late. The first refusals of an overload take the queue's 1.5 s, and the SDK retries for 3 s more.
The gate refuses those retries before any signature check or read.

## Reports through relays

20 voters and 4 non-voters shared three vCPUs, with an injected cost that allows 400 writes/s, and got 1,000 writes/s for 60 s. A voter was paused for 12 s, and later the leader was killed.

They acknowledged 345 writes/s. The leader's estimate stayed within 29,000 to 40,000 units a second, also under the new leader. No read had a root older than 1.9 s, and the longest time without a new height was 1.1 s.
`TestReportsReachTheLeaderThroughRelays` fails if a relay drops its children's reports.

**With many endpoints, refusals are slow.** Their median was 2.7 s, 321 of about 60,000 writes timed out, and the leader refused about 2,600 writes/s, so each excess write about four times. A retry is free at an endpoint that has not refused lately,
and a gate that gets about one request a second ends between two. Charging every retry would let one lying replica empty a client's budget, so I left that.
