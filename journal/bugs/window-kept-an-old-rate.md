# The window kept an old rate after the capacity had fallen

**Found by** a fault run during the work on intake. Clients saw no new height for 3.4 to 6.4 s in five of five runs of:

    faultcheck run --kinds heavy-queries,write-overload --read-rate 30 --write-rate 100

`write-overload` alone passed, in one run. The first guess had been that the smallest window, 14 KiB, is too large for writes of 30 ms. A trace of each proposal and certificate refuted that:

| Time after the slowdown | Event |
|---|---|
| 0 | The heavy client has just deleted its posts, so the rate is 210 KB/s. The remaining load is about 20 KB/s, and the new capacity 6 KB/s. |
| 0.6 s | The oldest payload is overdue, and the window closes behind five. |
| 0.7 to 3.0 s | Each of their certificates shows about 6 KB/s. The rate falls only to 135 KB/s. |
| 3.0 s | Nothing is uncertified, so one block takes 32 KB, which is 180 writes. It executes for 5.4 s. |
| 65 ms later | The empty blocks of the closed period are certified, and the rate decays to 30 KB/s. |

**Cause.** A low sample never lowered the rate, because it might be a pause. The rate only decayed, by the proposal times of certified blocks. The model's empty blocks took no time,
so there the whole decay preceded the next block, and none of its slowdowns followed a higher load.

**Fix.** After a pause or a longer delay, the second overdue payload is no later than the first. If the time between their certificates is over twice that between their proposals,
the quorum was executing it, and the rate falls to the higher of their two measured rates.

| Worst of 600 seeds in the model | Slowdown by 3 after a load of 1,400/s; of 10,000/s | Wait when links become slow |
|---|---|---|
| Before | 5.6 s; 6.9 s | 0.88 s |
| Any two overdue payloads lower the rate | 2.4 s; 2.4 s | 1.16 s |
| They lower it to twice the measurement | 2.4 s; 2.4 s | 1.12 s |
| Only if the second has fallen further behind (chosen) | 2.4 s; 2.4 s | 0.88 s |

On 3 shared vCPUs, the command gave 5.4 s without a height and 6.5 s to a read before. Four runs after the fix passed, with 1.2 to 1.3 s and 2.0 to 2.3 s.

**Cost.** One of 600 seeds of "certificates of 0.5s to 1.5s" now carries less than 95% of its load, where none did. The blocks that are in flight at a slowdown are [as late as before](../window-limits.md).

**Test.** The two scenarios "slowdown by 3 just after a load of" in `TestWindowScenarios`.
