# The waits of single voters closed the window of a bare quorum

**Found by** a [fleet run](../fleet.md#a-bare-quorum-of-unequal-machines), in which 31 of 60 voters took 250 to 650 of 6,000 writes/s. [Larger blocks](../flow-closed-loop.md#a-bare-quorum) had removed only a part of that.

**Cause.** A voter reports the cost of its last block if that exceeds its average, so that a slowdown shows at once. A whole cluster uses the median of those reports, but a bare quorum their maximum. Some voter has nearly always just waited for a core.

**Fix.** A report also has the average, down to 71% of the cost. The window follows the median voter's cost, or the slowest needed voter's average if that is higher. Nothing changes while all voters are live, and a voter that stays slow still sizes the window.

The model has a random wait of 50 ms in each stage. The last column is the longest certificate time if one voter's capacity suddenly falls to a sixth of the load.

| Least average, relative to the cost | 7 of 7 | 11 of 11 | 31 of 31 | Sudden slowdown |
|---|--:|--:|--:|--:|
| 100%, as before | 0.42 | 0.34 | 0.24 | 2.0 s with two seeds |
| **71%** | 0.49 | 0.43 | 0.35 | 2.6 s |
| 50% | 0.55 | 0.51 | 0.40 | 3.1 s |
| 25% | 0.54 | 0.51 | 0.43 | 3.9 s |

11 of 20 real voters with that wait and a `write_cost` of 2 ms got 700 writes/s, side by side. They took 201 and 174 before, 258 and 228 with 71%, and 248 and 203 with 50%.
Without the wait, and with three shared cores as the limit, 50% changed nothing: 1,112 to 1,232 writes/s with either.

**Cost.** A bare quorum notices the slowdown of one voter a little later. A histogram can have three times as many kinds of report.

**Tests.** `TestWaitsOfABareQuorumDoNotShrinkItsBlocks`, with higher shares, and `TestSuddenSlowdownOfOneNeededVoterKeepsTheCertificateLimit`.
