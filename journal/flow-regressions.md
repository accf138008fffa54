# Regressions of the window of execution time

[execution-credit.md](execution-credit.md) replaced the flow control, and [flow-review.md](flow-review.md) listed what became worse. This file has the cause of each, and the fix. "Before" is 8fc98aa.
Real processes ran on pinned vCPUs of a 32-vCPU guest whose other vCPUs and disk were busy (load average 20 to 90). The capacity moved by a third between runs, so **only the latencies and the failures are reliable**.

## Writes waited 10 s in an overload

One replica had 2 vCPUs and 400 MiB for `large-app.json` at scale 0.003, on disk. It executes about 3,500 writes/s. One generator sent 500 writes/s and 300 feeds/s throughout, and a second added the overload.
A patch of the generator printed the latencies of acknowledged and of refused writes by the time of their call.

| Cause | Fix |
|---|---|
| **The first refusal came after 8.5 s.** A replica counts its downtime as a stall, and that credit shrank by 50 ms a second. So for 140 s after any start, the queue held up to 8.5 s. Each run of the baseline starts a replica. | The credit shrinks that slowly only while writes wait. |
| A call that was refused before the overload counted as lasting waited for the budget until its timeout. | It fails once it cannot pay. |
| A retry was free at any endpoint whose penalty had ended, and a client with few calls never emptied its budget. | A shed write repeats an endpoint only in its first 500 ms. It tries unused healthy endpoints at once, so a lying replica stays hidden. |
| A write that was still queued after the replica's wait of 3 s counted as shed. | Only an earlier answer does. |

| Added writes/s, for 22 to 24 s | Timed out | Slowest call, s | From 6 s on: write p99, s | Refusal p99, s | Refusals over 1.5 s |
|---|--:|--:|--:|--:|--:|
| 9,000, before | 61 | 10 | 2.7 | 10 | 11.9% |
| 9,000, after, two runs | 0; 0 | 7.2; 7.5 | 2.0; 1.6 | 1.45; 1.41 | 0.6%; 0.1% |
| 14,000, after | 0 | 5.6 | 1.7 | 0.84 | Under 0.05% |
| 4,000, after: the first refusal came after 7 s | 0 | 5.3 | 5.2 | 5.2 | 23% |

Writes were normal within 2 s of the end. The slowest calls are those of the onset: the queue's 1.5 s, the SDK's 3 s, and in the runs at 9,000 the rest of a restart's credit. `TestWritesOutlastABriefOverloadAndDoNotAmplifyALongOne` requires those 3 s.

**The cost is that a client with few calls now fails writes that a later retry would have saved.** A run of `faultcheck` with 14 faults, at a load average of 70 to 110, failed 95 of 41,163 calls: 93 in short overloads
during `heavy-displacing-writes`. Refusals that were up to 5 s apart had counted as one lasting overload, so that is now 2 s. The same 14 faults then failed none of 33,122, at a load average of 72.

**Two suspects were cleared.** In a profile at four times the capacity, all signature checks of requests took 2.7% of the CPU time, and their reads of accounts 3.6%. The gate forwarded 1.2 to 1.3 writes for each executed one, so the refused ones cost about 1.5%.
And the cache held 135 MB in the overload, against 140 MB below the capacity, so larger blocks cost little at this size. The baseline's size was not repeated.

**The share of the capacity is not settled.** The overload at 9,000 executed 2,100 to 4,600 writes/s in its intervals, and that at 14,000 about 2,800. The load of 4,500 in all executed 2,900 to 4,500, and one of 3,000 was held.

## Voters that slow down with a backlog

The old rule passed these four scenarios because its rate doubled **with time**, once in 100 ms, while its blocks followed each certificate. With certificates after 10 ms, a backlog drained in small blocks before the window had grown.
The four attempts in the review grew with the certified work, which doubles in each of those round trips.

So the window now has a slow start. It needs no estimate of the delay, which was the old rule's difficulty: it ends once a block has waited 700 ms, because the reports have then told slow execution from slow links.

| Variant, with 100 seeds | Fails |
|---|---|
| No slow start | The four: 4.5 to 11.2 s |
| Grow to at most twice the uncertified work | A load that starts, two with new leaders, and the long pipeline |
| Grow by the latency after every certificate | Both "just after an overload" |
| Grow by the latency only if the limit was reached, doubling in 100 ms | A load that starts (0.66 s), and two rates by 1 to 2% |
| In 70 ms | The long pipeline (14,994 of 15,000) |
| That, from 20,000 units in place of 16,000 | The burst with a factor of 6 (3.1 s), and the long pipeline |
| That from 16,000, and a block needs half of its room, not three quarters | The high fixed cost, and the long pipeline's latency |
| **Five eighths (chosen)** | None |

The long pipeline has little margin: neighbouring values give 14,900 to 15,400 writes/s, and the rule without slow start gave 15,121.

## Modest loads were refused while cores were contended

`TestLaggingLeaderFailsNoWrite` sends 250 puts of a profile a second. Each has an allowance of 977 units for its referrers, has none, and uses 35. With six busy loops on its two vCPUs, 1,249 and 1,614 of 2,500 were acknowledged.

1. The cost counted 105 units for each, and the window 977. So a block of "200 ms" had 22 ms of work, and any longer wait for a core shrank the next block, down to 5 writes. The rate for a lagging voter was 9 times too low too.
   Now the cost counts whole allowances, and a separate floor covers their full use. **This alone passed one of the test's two cases.**
2. A voter whose execution is held before its blocks start reported a lag with its last cost, and limited the rate for ever. A voter without a running block now reports no lag. Then four of four runs passed.

| Option for the first | Assessment |
|---|---|
| Assume fewer referrers, or learn their number | The first defers the edits of `many-profile-edits`. The second is a controller that a flood moves, and misses other unused allowances. Not built. |
| Cap the cost at that of a cold cache | By calculation 80 writes in a round trip, which is too few under contention. Not built. |
| **The lowest recent average as a floor** | Chosen. It rises at once only for the time of a block above 700 ms, without which `TestReportsReachTheLeaderThroughRelays` fails. |

The cost: if the voters slow down, and within the next 30 s the writes also begin to use their allowances, a certificate can take longer than before.

## A slow tail of voters limited the rate

60 voters took 6,200 to 6,900 of 20,000 writes/s while the fastest half was 50 to 60% busy. Over a tenth always lagged, so the limit never ended, and those voters served few reads anyway.
The leader now ignores a quarter of the voters beyond the first 8. This was measured **only in a fluid model**, `runFleetOverload`:

| Share of the quorum's capacity; voters that serve reads | A tenth | A quarter |
|---|---|---|
| A sixth is 2 to 3 times slower | 53%; 56 | 99%; 50 |
| The speeds of that run | 80%; 55 | 92%; 50 |

A voter that keeps up still overstates its cost, since its stages do not overlap. So the bound of twice the quorum's cost admits slower voters than it says.

## The simulation

Its payloads now count by their size, not as 50 ms, and it has the replica's pause of nonces. Seed 10 of `gradual_partition` then took 3.1 s, which the 50 ms had hidden.
The old leader committed one block of a second ago whenever a route returned, and each such commit renewed the voters' leases for a second.

| Change | Seed 10, s | Over 3 s, of 300 | 97th percentile, s |
|---|--:|--:|--:|
| None | 3.13 | 4, up to 3.49 s | 2.63 |
| Nominate without a delay after a late rejection | 3.08 | | |
| Repeat requests after 100 ms | 3.29 | | |
| **The first commit after a stall counts only for the time that its entries cover** | 1.67 | 3, up to 3.05 s | 2.54 |

The script `stalled_leader` states that rule, and so now needs a second commit.

The twelve seeds that four known issues had in 57db603 are back, and assert the limits. That is no fix of those issues: a change of the messages moved the rare misses to other seeds, which their tests keep.

## An outage at 70% of the capacity

Four voters had one vCPU and 256 MiB each, for `large-app.json` at scale 0.001 on disk, and executed 2,100 to 2,600 writes/s. The leader and one more were killed for 5 s.

The oldest calls came last: their retries were free only after the client's first receipt, while new calls went at once and filled the window. Now a write's retry is free from 4 s on if it failed as unreachable, and it moves ahead by up to twice the outage.

| Writes/s | Version | First certificate after the restart, s | Slowest write, s | Failed calls |
|--:|---|---|---|---|
| 1,500 | Without that | 1.5 | 9.8 | 0 of 53,901 |
| 1,700 | Without | 0.7; 0.8 | 9.2; 9.4 | 42 reads; 0, of 42,000 each |
| 1,700 | With, alternately | 0.7; 1.4 | 7.8; 8.9 | 0; 0 |
| 2,000 | Without | 1.1 | 10 | 0.35% |
| 2,400 | Without | 1.0; 1.2 | 10 | 15%; 13% |

While the backlog lasts, hedges and retries forward each write about three times, which takes about 6% of the CPU time.

## Deferred writes and purges

- Every replica now remembers the deferred writes, and a new leader holds superseding writes until it has executed its term's first block. The queue keeps a deferred write for 7 s, not 1.5.
- A deferred write waited a block interval for each attempt, and now starts a block at once. The write of `TestDeferredWriteSucceedsAlsoIfItsLeaderFails` took these medians of 25, in three runs on shared vCPUs:
  132, 97 and 95 ms with 57db603; 198, 212 and 234 ms before; 146, 155 and 136 ms now. The rest is its discarded attempt and a second commit.
- A purge waited for the next regular checkpoint, which under writes is anywhere in the next 30 s. That is the probable cause of the [unexplained 12 to 16 s](job-step-size.md). It now requests one; its time was not measured again.

## An independent check of the changed tests

A second model compared each test with 8fc98aa, and ran 13 mutations of the changed code against the tests of its package. Four survived, and each now fails a test.

| Test | Verdict |
|---|---|
| The script `stalled_leader` | As strict: it states the new rule, and fails if every commit or none renews the lease. No script had a commit of many entries, which must end the pre-vote at once. Added. |
| The vector `lasting-write-overload` | **Weaker.** No call emptied the budget any more, so nothing there checked that a shed write pays. `shed-writes-empty-the-budget` has that case again, with uploads. Its fifth call now starts 1 s earlier, so that the refusals [span 3 s](bugs/brief-overloads-counted-as-lasting.md). |
| `report_test.go` | As strict. A quarter in place of a tenth is the decision above, and both sides of the boundary are tested. |
| `execution_timer_test.go` | **Weaker.** The bound of 2.4 s is the old factor of 3, but a floor that never rose passed, as did one without the rise after a long block. `TestCostFloorFollowsASlowerVoter` has both. |
| `window_test.go` | As strict. Its windows start after their slow start, with the same assertions. Only the scenarios test that start: they fail without it, and if it never ends. |
| `order_test.go` | **Weaker.** The deferral itself now makes `HasReleasedWrites` true, so the test passed if no execution ever released a held write. `TestExecutionWithoutADeferralReleasesAHeldWrite` checks that. |
| The four slowdown scenarios | Restored. `listSlowdowns` is identical to that of 57db603, as are the 100 seeds and the comparison with the limits. Exactly those four fail without the slow start. The model around them is that of the new window, with reports in it. |

Each failure of a sent request is an unknown outcome in both SDKs, so failing sooner never says that a write was not applied. It did [fail calls in brief overloads](bugs/brief-overloads-counted-as-lasting.md).

## Further runs and limits of the model

Four voters on one vCPU each, which execute 2,100 to 2,600 writes/s of `large-app.json`, got 1,700. The leader and one more were killed for 5 s. In two runs, the first certificate came 0.7 and 1.4 s after their start, and no call failed.

`go test ./internal/replication/flow -run NONE -bench Queue` measures the leader's queue: 1.1 µs for each write, and 3.2 µs behind a backlog of 200,000.

- Allowances show that writes become expensive, but not that the voters become slower. If they slow down by a factor of k while the window is full, its blocks take k × 0.8 s, so the 3 s of promise 1 hold up to a k of about 3.
  Under a steady load below the capacity, they hold until the capacity falls to a sixth of that load. In the model, that also holds during a burst of a second's load. The cost floor follows a slowdown within about 30 s, so writes that begin to use their whole allowances sooner can take longer.
- In the first 3 s of an overload, the SDKs [retry](../docs/spec/transport.md#failures) a refused write, because the cause may be only the backlog of an outage. So the first calls fail after up to 4.5 s. Writes above 16,000 bytes, and calls that have waited for a leader, are retried while the budget lasts.
  With dozens of replicas, a call can also wait for the leader's refusal at each of 8 endpoints, which takes about 4 s. `MaxAttempts: 1` gives the first refusal. Behind a single load balancer, one replica that keeps refusing writes counts as such an overload, so [some writes fail](bugs/brief-overloads-counted-as-lasting.md) although the others have room.
- A quorum that needs over 200 ms for a block of any size gets blocks of the least size, which is about 40 small writes. In a bare quorum, the longest wait of any voter sizes the window.
  In the model, a random wait of 50 ms in each stage leaves one voter 65% of its capacity, 11 of 11 about 43%, and 31 of 31 about 35%.
- Above about 80% of the capacity, the hedges and the cold cache make the backlog of an outage grow, and about as many calls fail as began in it. In the model, that starts at 65% if the outage takes 7 s and the cache halves the speed.
  A backlog that passes the check is kept, and near the capacity delays the writes by up to 7 s for a minute or more. It is refused late if it grows by 1.5 s meanwhile, or if its calls are about to time out.
  One below 1.5 s is refused only once it exceeds that, as in any overload.
