# The backlog of an outage, and the cost of refusals

This continues [flow-closed-loop.md](flow-closed-loop.md#after-an-outage-open). The aims: after a crash at 95% of the capacity, failures end within 10 s of `/ready`. At half, no call fails. At three times the capacity, 90% of it is executed.

One voter has `large-app.json` at scale 0.003 in 512 MiB, and four have 0.001 in 256 MiB each. The files are in tmpfs, so a cache miss costs only CPU time. One generator sends writes with `--samples 0`, and a patch of it
counts the outcomes by time. "Idle" runs had one vCPU for each voter on an otherwise idle AMD EPYC guest. The others shared three vCPUs of a guest at a load of 20 to 90, and take their capacity from `write_cost`.

## At half of the capacity, the queue was not the cause

My guess was the order of the signature checks. A trace of the blocks showed every write proposed in time, and a profile 7% for signatures. The causes were elsewhere:

| Cause | Failed calls with it |
|---|--:|
| [The client's retry waited for its budget](bugs/writes-waited-for-the-retry-budget.md) | 495; 185; 517; 0 |
| [The admission refused the burst of retries](bugs/bursts-of-writes-were-refused.md), in one run without the first | 83 |
| Neither, in eight runs with one voter or four, of which four were idle | 0 |

The first probably also explains the single requests that timed out with option C. The signature queue keeps its order.

## The rule

| Option | Result |
|---|---|
| The credit, with the fixed client | At 95%, 5,147 calls failed, the last 36.5 s after `/ready` |
| No decay and no other rule | At 95%, no call failed in 60 s, but every write took over 8 s throughout. In the model, failures last 13 s at 95% and 19 s at 87% |
| Refuse the backlog once the mean rate since the outage predicts its end after second 10, from 1.5 s on | In the model, 0.5 with a cold cache fails 826 to 882 calls, with four variants of the estimate |
| Refuse on arrival | Not built again. By calculation its refusals last until the kept backlog has drained, about second 10, and they close the gate for the requests of queued writes |
| One check at 5.5 s, of 5 s at the recent rate | The last real failure came at 9.9 s. The model's 0.5 with a cold cache passes only if a hedge costs 0.05 of a write, not 0.1 |
| At 5 s, of 5 s | That case fails 573 calls |
| At 5 s, of 5.5 s | It passes. A cache that halves the capacity for 15 s is refused at half of the load |
| **At 5 s, of 6 s** | Passes both |

So the credit's decay is gone, but the addition to the wait remains, and the check has two constants. For its first seconds a cold half load and a warm full one are the same, so no rule on arrival can separate them.

The rule needs cheap hedges, which bring each write about four times. So the intake now skips the checks of a write that another request holds, and the model charges such a hedge 0.05 of a write, not 0.3.
That 0.05 was an estimate, and [too low](#the-cost-of-a-hedge). The change's own gain on real processes was not measured.

Idle runs, with the new client on both sides. The capacity is about 3,700 writes/s, and a kill for 5 s is an outage of 7.7 s for one voter and 6 to 7 s for four. A cell has the failed calls, and the time of the last after `/ready`:

| | 39b53940 | Now |
|---|--:|--:|
| One voter, 95% | 52,081; 12.7 s. 53,320; 13.2 s | 33,744; 9.4 s. 29,311; 9.6 s |
| Four voters, 95% | 26,765; 12.6 s. 22,326; 21.6 s | 25,858; 9.2 s. 22,382; **11.3 s** |
| Either at 50%, four runs | 0 | 0 |

With a `write_cost` of 1 ms, one voter at 95% ended its failures at 9.0, 9.2, 9.4 and **10.6 s**. Four with 2 ms kept their backlog, and failed no call in 40 s.

**What remains.** The SDKs retry for 4 s after the check, so there is no margin to the 10 s. A backlog below the limit is kept, and is refused late if it grows. And the check can fail calls that a steady
machine would have served, as the second option shows.

The extended wait could also [outlast its backlog](bugs/expired-writes-hid-an-overload.md), which two more rules now prevent.

## The cost of a hedge

One voter on one vCPU took 3,000 writes/s, with the data above. Its CPU profile of 15 s has 10.45 s of samples. The signatures and the validation, which a hedge skips, are 9.7%.
The rest of a request is 9.0%: HTTP, the headers, the keys, forwarding, the queue, the wait and the receipt. That is from one profile of first requests. A hedge finds its accounts cached, and most get no receipt, so it probably costs a little less.

| The model's share of a first request; of a hedge | Failed calls at half of the capacity, after 7 s with a cold cache |
|---|--:|
| 0.3; 0.05, as estimated | 0 |
| 0.3; 0.07 | 699 |
| 0.3; 0.1 | 746 |
| **0.19; 0.09, as measured** | 0 |

`TestCrashAtHalfTheCapacityFailsNoCall` now has both measured shares. The other scenarios keep 0.3, which stands for cheaper writes, and `TestKnownIssueCrashAtHalfTheCapacityFailsCheapWrites` shows their failures.
The check causes them: with 0.3 and 0.08, a `maxDrainTime` of 8 s fails none, and the failures near the capacity still end at 10 s, with one seed. I left it at 6 s, because a real cluster might then keep the backlog of 7 s
at 95%, and those runs were not repeated.

That made the test weaker. [The check has since been fixed](bugs/drain-check-refused-a-steady-backlog.md), and the test has 0.3 and 0.09. It now also [extrapolates a rising rate](bugs/drain-check-missed-a-growing-backlog.md).

## Three times the capacity

With a `write_cost` of 2 ms, which allows under 500 writes/s, four voters that got 1,500 executed 449, 465, 478 and 470 at intervals of 20, 100, 300 and 500 ms.

With the processor as the limit they missed the 90%. Idle runs, at 15,000 and at 11,856 writes/s. The capacity is what a second run executed at 1.15 times the rate of the first:

| Interval | Executed | Capacity | Share | Forwarded for each executed write |
|---|--:|--:|--:|--:|
| 20 ms | 3,013; 3,133 | 3,411; 3,371 | 88%; 93% | 3.1; 1.7 |
| 100 ms | 3,223; 3,165 | 3,705; 3,652 | 87%; 87% | 2.2; 2.4 |
| 200 ms | 3,203; 3,250 | 3,659; 3,751 | 88%; 87% | 2.6; 2.1 |
| 350 ms | 3,415; 3,118 | 3,647; 3,586 | 94%; 87% | 2.7; 3.1 |
| 500 ms | 3,145; 3,247 | 3,614; 3,645 | 87%; 89% | 3.4; 2.7 |

The gates leaked. I first suspected their probes. The larger cause is that a limit ended after 1 s without a request, while an SDK avoids a replica that has refused it for up to 3.2 s.
The table has the forwarded writes for each executed one, with `write_cost`, side by side:

| Option | 100 ms | 500 ms |
|---|--:|--:|
| Before, three runs | 2.5; 2.0; 1.9 | 2.8; 3.1; 3.2 |
| A probe each 1.5 s | 2.1 | 2.9 |
| A limit of 4 s | 1.5 | 2.2 |
| That, and a probe only 1.5 s after the last admission or result | 1.3 | 1.8 |
| **A limit ends 1 s after an admission, or after 4 s without one** | 1.5 | 1.9 |

The chosen rule ends a limit as soon as before under steady traffic. With four voters on one busy vCPU, it executed 615 and 553 writes/s against 421 and 578, which is within that machine's noise. The rarer probes
on top of it gave 587 and 530 against 571 and 540, so I left them. **The idle runs were not repeated, so the 90% are not shown with the processor as the limit.**

**One voter's refusals are cheap already.** In the baseline's profile at 40,000 writes/s, receiving and decoding all requests takes 0.75% and the gate 0.05%. The intake, the signatures and the queue take 6% for all forwarded writes,
so at 1.25 for each executed one, those that the leader refuses cost about 1.2%. I changed nothing there.

## The forwarder's window

Idle runs of four voters on three vCPUs each, with `social.json` at scale 0.01. All requests go to one follower, and both versions ran at once, twice:

| | 39b53940 | Now |
|---|--:|--:|
| 20,000 writes/s: median; p99, ms | 138; 247. 143; 291 | 139; 289. 138; 266 |
| CPU time of a voter, µs a write | 56; 57 | 55; 56 |
| An import of 200,000 posts, s | 4.3; 4.3 | 4.1; 4.1 |
| `overloaded` attempts when the leader pauses for 3 s at 10,000 writes/s | 546; 0 | 0; 0 |

No call failed. A follower with 340 writes/s sends 90 KB a second, so it stays within the least window unless the leader is silent for 2 s. That is computed, not run.

## On disk, with compared answers

These runs have `large-app.json` at scale 0.002: 800 MB on disk, in 256 MiB. One voter had one vCPU, and four shared two. The guest had a load of 100 to 300, and a cluster's capacity varied by about 15% from run to run.
So the runs of a comparison ran at once. No compared answer was wrong, of 100 to 300 a run, and no write was lost. Two pairs at 350 ms and the capacity runs beside the crashes compared none.

**Three times the capacity.** My first runs gave 68 to 88%, although a profile showed the same 4% for requests and their signatures at both loads. The cause was the workload: its viral post gets 833 cheap likes a second at any
rate. They were half of the writes that measured the capacity, and a fifth of the overload's. The 87 to 94% above probably have that error too, in a smaller degree. Without the viral post, four voters executed these writes/s, with their cores swapped between pairs:

| Interval | Offered 3,700 | Offered 1,400 | Share |
|---|--:|--:|--:|
| 20 ms | 1,128; 1,063 | 1,297; 1,005 | 95% |
| 100 ms | 1,080; 973 | 1,175; 909 | 99% |
| 200 ms | 1,165; 1,377 | 1,095; 1,359 | 104% |
| 350 ms | 1,162; 1,185; 1,254; 1,219 | 1,376; 1,270; 1,278; 1,150 | 95% |
| 500 ms | 1,562; 1,297 | 1,286; 1,367 | 108% |

Single pairs give 84 to 121%, so a share has an error of about 7%. Both clusters kept their cores over 93% busy. The gate is unchanged.

**A crash.** All voters were killed for 5 s, with [a limit of the outage and 1 s](bugs/drain-check-refused-a-steady-backlog.md). The outages took 6.8 to 10 s. A cell has the failed calls, and the time of the last after `/ready`:

| | Writes/s; capacity | Runs |
|---|--:|---|
| One voter | 2,400; 2,520 | 22,373; 7.6 s. 23,860; 9.3 s |
| Four | 1,030 to 1,080; 1,070 to 1,335 | 1,737; 3.8 s. 5,576; 7.6 s. 0. 0. 11,726; 7.9 s. 8,013; **15.6 s** |
| One voter | 1,270; 2,520 | 0. 0 |
| Four | 550 to 570 | 0. 0 |

In the slow run, the failures ended at about 8 s, and 63 more calls were refused from 14 s on, when the receipts were below the offered rate. The three runs with the fewest failures kept their backlog, and a latency of about 6.5 s, to their end.
The two without a failure had only about 80% of the capacity of that minute.

## The latency of an overload with many replicas: open

31 voters in a write overload had a write p99 of 5 to 10 s. With a `write_cost` of 5 ms and twice their capacity, I got 4.5 s, and 1.4 s with `--max-attempts 1`. So the time is that of the retries.

An overloaded client sends few, large requests, and each gate admits one as a probe every 500 ms. At 31 replicas the probes exceed the capacity: 5.7 writes were forwarded for each executed one. So most of a call's 8 attempts wait for the leader's refusal.

| Option | Result |
|---|---|
| A gate doubles the time between probes that get no result, up to 4 s | 2.8 forwarded writes, and a p99 of 3.4 s, in one run. It adds a rule, and keeps gates closed after a fault, so I left it |
| The SDK retries a shed write only while its call is young | Not built. Refusals are unsigned, so one slow liar could then fail calls |
| The leader refuses on arrival what exceeds one block | Not built. It would replace the wait of 200 ms, and is the most promising |

## The rules of the queue

| Situation | Longest wait |
|---|---|
| Normally | 1.5 s |
| After a time without a certificate | 1.5 s plus that time, up to 8.5 s. From 7 s after that time, the addition shrinks to the longest present wait. It ends with the backlog, with the first refusal, or from 3.5 s on if the next write is late after waiting for 1.5 s. |
| In an overload, which lasts while refusals continue here or at a [gate](../docs/flow-control.md#the-gate) | 200 ms, or the block interval if that is longer |

A backlog that grows would be refused much later. So 5 s after an outage, the leader refuses one that would take longer than the outage, or than 6 s.
It predicts that from the certified work of the last 1.5 s, and adds up to 60% if that rate has been rising, as it does while a cache warms up.
The failures then end about 10 s after the outage.

A request may give its call's [timeout](../docs/spec/http.md#transport). The leader omits a write that is *late*: all its calls time out before its receipt.
While the window is at least half full, it expects that receipt in 1.5 times the window's time or the last block's latency, whichever is less. So if all timeouts are short, the window shrinks until they suffice.
A late write is then refused in an overload, or if its account has a backlog. Any other is dropped, and counts as if it were still queued, so short timeouts do not start an overload sooner.
While an outage extends the wait, only expired writes are dropped.
After an outage, retries arrive in any order,
so a write moves ahead by the age of its call, and takes the earlier writes of its account with it.
