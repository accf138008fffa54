# Flow control with retries, long intervals and noisy voters

The first model of the window has one voter, no queue, no gate and no retries. It missed three failures. `closedLoop` in `internal/replication/flow` adds those parts, and shows all three.
The first two below are fixed. The third continues in [outage-backlog.md](outage-backlog.md).

A model's figure is a share of the capacity, over three or four seeds. The real runs had three pinned vCPUs of a busy 32-vCPU guest, whose speed changed by up to a half between runs. Variants ran alternately or side by side.

## Long block intervals

I expected one cause with the bare quorum, a fixed wait divided by a block's size. That was wrong: the model collapses at 500 ms without any fixed wait.
[The cause](bugs/overload-collapsed-with-a-long-block-interval.md) is that the queue's wait in an overload was shorter than the interval.

| Longest wait in an overload | Model, 400 ms | Model, 500 ms |
|---|--:|--:|
| 200 ms | 0.94 to 0.96 | 0.45 to 0.58 |
| **At least the interval** | 0.94 to 0.95 | 0.93 to 0.94 |
| The interval and 100 ms | 0.93 to 0.95 | 0.93 to 0.94 |
| Twice the interval | 0.93 | 0.92 to 0.93 |

## A bare quorum

Each stage of each voter waits for an exponential time with a mean of 50 ms. One voter alone then has 0.65. The real runs start 31 of 60 voters with `social.json` at scale 0.001,
put that wait into `prepareBlocks` and `commitGroups`, and offer 700 writes/s for 6 + 12 s.

| Option | 7 of 7 | 11 of 11 | 31 of 31 | Certificate time with one voter 5 times slower | Real writes/s |
|---|--:|--:|--:|--:|--:|
| Before | 0.24 | 0.14 | 0.07 | 1.0 s | 153; 161; 169 |
| A: the window ignores the slowest quarter of over 8 voters, down to half of their cost | 0.24 | 0.14 | 0.24 | 1.6 s | 294 |
| **B: blocks follow the median voter, up to half of the window** | 0.43 | 0.35 | 0.23 | 1.1 s | 323; 218; 394 |
| B, up to the whole window | 0.42 | 0.36 | 0.25 | 1.0 s, at half of the rate | |
| A and B | 0.43 | 0.35 | 0.37 | 1.6 s | 319; 536; 667 |

B helps small quorums too, and leaves the window, and so the margin to the 3 s, as it was. Adding A is two lines in `GetPace`, and gains another half. It would halve that margin beside one slow voter, so I left it.
Under a real read overload it [gained little](pace.md#a-bare-quorum-under-a-read-overload).

## After an outage: open

The aim was that failures end within 10 s of `/ready` at 95% of the capacity, that none occur at half, and that the stall credit goes. No option met both limits, so the credit stayed.

The model's capacity is about 0.92. "Cold" is a slowdown of execution that falls to 1 within 8 s. A cell has the failed calls of the worst seed, and the time of the last after the outage.

| Option, for an outage of 7 s | 0.5 | 0.5, cold 2 | 0.7 | 0.9, or 0.88 in the last two rows |
|---|--:|--:|--:|--:|
| The stall credit | 0 | 0 | 1,534; 36 s | 2,764; 12.8 s |
| No credit | 493; 7 s | 873; 8 s | 1,314; 8 s | 2,351; 10.7 s |
| A credit that decays ten times faster | 0 | 1,012; 10 s | 1,455; 11 s | 2,595; 10.5 s |
| Refuse on arrival if the queue's time at `QuorumCost`, and the window, exceed the rest of the call | 365; 6 s | 773; 7 s | 1,050; 7 s | 2,095; 9.6 s |
| No decay; refuse the backlog if its time at `QuorumCost` exceeds the outage by 1.5 s | 0 | 798; 8 s | 1,351; 9 s | 2,306; 10.0 s |
| C: no decay; from 3 s on, refuse it if its time at the measured rate exceeds the outage by 3 s | 0 | 0 | 0 | 2,554; 10.0 s |
| D: no decay; from 5 s on, refuse it if its time at the rate of the last 2.5 s exceeds 6 s | 0 | 976; 10 s | 1,531; 10 s | 2,678; 10.1 s |

Refusal on arrival fails calls even at half with a warm cache. My reading is that it refuses the oldest retries, which should go first, and that their refusals close the gate.

The real runs have one voter on one vCPU, `large-app.json` at scale 0.003 in 512 MiB, and a `write_cost` of 300 µs, so about 2,600 writes/s on a quiet machine. It is killed for 5 s, which is an outage of about 7.7 s.

| Pair at 2,450 writes/s: failed calls; the last after `/ready` | The stall credit | The option |
|---|--:|--:|
| C | 16,263; 45 s | 3,449; 36 s |
| C, on a machine that slowed down | 39,148; 12 s, and again at 41 s | 37,718; 22 s, and again at 42 s |
| D | 23,113; 18 s | 28,524; 13 s |
| D, twice on a machine whose capacity was below the load | 47,001; to the end. 43,553; 26 s | 40,034; to the end. 39,169; 18 s |

At 1,300 writes/s, one pair failed 403 calls with the credit and none with D. The two hardly differ at that load, so that is probably chance.

What the runs showed:

- **A backlog that hardly drains is fragile.** C kept 7 s of writes for a minute, and each pause timed out a request of 500. So to end the failures, the queue must refuse such a backlog on purpose.
- **For the first 5 s, half of the load with a cold cache looks like the full load with a warm one.** D therefore fails the former. The runs here had almost no cold phase, so measure a real one before choosing.
- **D refused after 10 to 13 s, not 5.** I did not trace why. Expired writes leave the queue without a refusal, which may keep its time below 6 s. Writes that keep expiring may be the better signal.
- **If the processor is the limit, the backlog is not in the leader's queue.** Without `write_cost`, the capacity was about 3,700. At 1,900 writes/s the queue stayed under 1 s and refused nothing, yet 2,173 and 2,317 calls failed.
  The writes waited in the intake or the client, where the age of a call does not order them. So the limit at half needs the order of the leader's queue before the signature checks too.

[outage-backlog.md](outage-backlog.md) has the rule that followed, and the real causes of the failures at half of the capacity.
