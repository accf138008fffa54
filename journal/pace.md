# Which voters the leader waits for

**Problem.** On [60 machines](time-use.md#five-minutes-with-loads-ahead-of-both-stages) the leader limited its rate in 60% of the samples, while the quorum's commit stage was 17% idle.

**Cause.** Two controllers acted on one signal. A voter sheds its reads between 0.5 and 1.2 s of lag, and the leader counted it as lagging from 0.5 s on. A slow voter that keeps up by shedding some reads stays
between those values for good. So the leader refused writes to give such voters their reads back, although the others had taken them.

**Decision.** Above 11 live voters, only a lag of 1.5 s counts. Reads give way first, and the pace remains only to keep spare voters for a failure.

## Options, in a model

`fleetModel` has the real window, timers and reports, two stages for each voter, speeds that drift by a fifth, and reads that take a quarter of the time and move to the voters that keep up.
Of its 60 voters, 12 or 25 are 1.3 to 3 times slower. With the former rule it paces in 47 to 70% of the time, like the fleet.

A cell has the write rate relative to an average voter's, and the share of the time with a pace. Reads halve for each 100 ms of lag from 0.5 s on, or in the *late* columns from 0.9 s on. One seed.

| Rule | 12 slow | 25 slow | 12, late | 25, late | 25, no reads to shed: rate; fewest voters within 3 s |
|---|--:|--:|--:|--:|--:|
| Before | 0.83; 47% | 0.69; 66% | 0.80; 56% | 0.64; 70% | 0.61; 47 |
| No pace | 0.85 | 0.72 | 0.84 | 0.72 | 0.79; 35 |
| Ignore a third, not a quarter | 0.84; 20% | 0.72; 54% | 0.82; 44% | 0.68; 66% | 0.67; 42 |
| Propose all that the lagging voter executes, not three quarters | 0.84; 61% | 0.71; 93% | 0.83; 95% | 0.66; 100% | 0.67; 43 |
| That, from a lag of 0.75 s | 0.85; 2% | 0.73; 37% | 0.84; 73% | 0.70; 96% | 0.68; 43 |
| **From 1.5 s (chosen)** | **0.85; 0%** | **0.72; 0%** | **0.84; 0%** | **0.72; 2%** | 0.62; 43 |

- **The pace cost less than its share of the time suggests:** 2 to 11%. The voter that it waits for stays busy, so the rate is that voter's capacity. And the faster voters slow down as they take its reads.
- **No pace at all** is the simplest rule, and as fast with reads. Without them, it leaves 35 voters fresh, so the loss of five would stop the certificates for as long as the next one lags.
- **One rule for all sizes failed on real processes.** I chose the fifth row first, because it deletes a constant. In `TestSlowerVoterKeepsServingReadsInAWriteOverload` the slower of four voters then stayed about 2 s behind,
  and a new client's nonce exchange through it timed out. So a small cluster keeps its 0.5 s, and its quarter for catching up.

The cost: after the failure of many voters in a write overload, the first certificate can come about 1 s later than before.

## The window leaves no capacity unused

One overloaded voter has both stages about 85% busy, and 1.5 of 8 cores idle. Its reported cost varies by a factor of two from block to block, so I suspected the window.
An otherwise idle guest had the [baseline](baseline.md) with 40,000 writes/s offered and 2,500 feeds/s, and changed the variant every 4 s. A figure is the mean of 7 or 8 turns, with a standard error of about 4%.

| Variant | Writes/s | Execution; commit busy, % | Seconds from a proposal until it is served |
|---|--:|--:|--:|
| **Unchanged** | 22,951 | 82; 86 | 0.67 |
| A window of 1.6 s and 8 blocks | 23,133 | 82; 86 | 1.12 |
| A cost that averages the last and the running block with the earlier ones | 23,788 | 86; 89 | 0.74 |
| Execution two blocks ahead | 22,710 | 97; 92 | 0.59 |
| [Dry runs](certified-blocks.md#overlapping-the-reads-of-several-blocks) of all waiting blocks | 24,092 | 65; 88 | 0.52 |

None gains beyond the noise, and a replay, which has no window, keeps its stages no busier. They idle because they pass each block on without a buffer. With a buffer they are busier, and wait longer for the same disk and cache. Empty blocks take no slot.

The averaged cost would help a bare quorum with random waits: 0.48 of the capacity in place of 0.27, for 31 of 31 in `closedLoop`. But it fails 15 scenarios of `TestWindowScenarios`, nearly all of them slowdowns. Ignoring the first 100 ms
of the last and the running block gives 0.40, and fails three. Five blocks in the window give 0.19.

## A bare quorum under a read overload

The requirement: 31 of 60 voters under a read overload take at least half of the write rate that they take without it. `benchmarks/bare_quorum.sh DIRECTORY 1500 6000` ran on an otherwise idle 32-vCPU guest, for 9 s after 6 s.
Each voter had one vCPU, which it shared with a flood of 500 connections, and `large-app.json` at scale 0.001 in 256 MiB, with its files in tmpfs. No answer was compared. Runs alternated with [option A](flow-closed-loop.md#a-bare-quorum).

| Offered writes/s | Window | Without reads | With the flood | Share | Feeds/s of a voter |
|--:|---|--:|--:|--:|--:|
| 1,500 | **Unchanged** | 1,515; 1,491 | 1,510; 1,473 | **100%; 99%** | 1,252; 1,536 |
| 1,500 | Option A | 1,513; 1,489 | 1,555; 1,478 | 103%; 99% | 1,388; 1,500 |
| 6,000 | **Unchanged** | 2,549; 3,267 | 1,150; 1,217 | **45%; 37%** | 1,059; 1,310 |
| 6,000 | Option A | 2,883; 3,319 | 1,262; 1,383 | 44%; 42% | 1,011; 1,071 |

**At half of the write capacity, the flood costs no write,** and the write p99 rises from 0.3 to 0.7 s. The fleet's partition had such a load. No run had a second election.

**If the writes are overloaded too, they keep a third but not half.** Option A adds 10 to 14%, and 2 to 13% without reads, which is within the spread of the runs. It would halve the margin to the 3 s, so it stays out.
The same voters took 1,500 writes/s beside more feeds when no more were offered, so the excess writes themselves cost a fifth. The write p99 was then 5 to 10 s, with or without reads. I did not trace either; 6 s of warm-up include the SDK's 3 s of retries.

## The gap of a quorum that needs a lagging voter: open

A voter signs a height only after it has executed it. One with less capacity than the load falls behind, unless the leader refuses the excess. In the fleet's partition it executed 3,200 of 6,000 writes/s.
Waiting for it would have refused 2,800 writes/s, and 0.1% of that run's calls are 7 s of those. So no rule meets both limits beside such a machine. One that has the capacity for the writes sheds its reads from 0.5 s of lag, and keeps up.

I tried the rules that bound the lag of every voter, in `fleetModel`. A cell has the write rate and the oldest root of any voter, which bounds the gap:

| Rule | Equal voters | 12 are 1.3 to 3 times slower | One is 5 times slower |
|---|--:|--:|--:|
| **Unchanged** | 0.94; 2.7 s | 0.84; 51 s | 0.93; 85 s |
| Ignore no quarter | 0.93; 2.7 s | 0.49; 6.8 s | 0.92; 85 s |
| Ignore no voter, however slow | 0.93; 2.7 s | 0.48; 6.5 s | 0.27; 11 s |

They cost 40 to 70% of the capacity, let one machine set the rate, and still miss the 3 s. The model has no state sync, which bounds a real voter's lag.

## A sudden slowdown: open

The blocks of a full window are committed when the voters slow down, so only a smaller window helps:

| `windowTime` | Certificate time after a slowdown by 3; 5; 8 | Share in an overload | Scenarios of `TestWindowScenarios` that fail |
|---|--:|--:|--:|
| **700 ms** | 2.3; 3.8; 6.1 s | 0.85 | 0 |
| 450 ms | 1.6; 2.6; 4.2 s | 0.80 | 7, among them 1,000 voters and slow links below the capacity |
| 250 ms | 1.0; 1.7; 2.7 s | 0.71 | 11 |

Each size has a factor that breaks the 3 s, and a smaller one refuses writes with no fault.
