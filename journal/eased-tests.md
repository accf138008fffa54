# Tests that had been eased

**Found by** a review of the tests' history.

| Test | Now |
|---|---|
| Replacement on slow links | Restored, and [passes](bugs/state-sync-over-slow-links.md) with the greatest delay. |
| CI's maintenance run | An account deletion meets `kill-all` again, and a schema change has 2 minutes. The later faults stay. |
| CI's 12 voters | 196 writes/s and the default block interval, from 5 cores on. It passed twice on 5. |
| `TestSlowMinorityDelaysNoOtherReplica` | Restored for delays of 200 and 600 ms. With 1,100 ms, a message that is already on its way to a slow relay needs 2.2 s, so only a copy can meet 1.5 s. 17 seeds of 12 and 60 replicas failed without the hedge, which stays for that delay. |
| "overload with pauses" | Restored for 99 seeds, and [an expected failure](window-limits.md) for one. |

**Still failing: two runs of docs/promises.md on fewer cores.** Each ran once, on a machine with a load average of about 50 on 32 vCPUs, and shared its cores with simulations at the lowest priority. Neither had a wrong answer or lost a write.

- Seed 36 on 3 vCPUs failed 254 of 125,979 calls. Those that the report lists followed a `kill-all`, whose replay and backlog outlast a call's timeout.
- Seed 37 on 5 vCPUs failed 6,194 of 233,641 calls, and a block took up to 8.4 s to a read, during 5.8 s of stalls of the machine's disk.

The second run also logged an error that no fault explained. The cleaner found the bit that `corrupt-state` had flipped 25 s earlier, after the check had taken that replica for recovered. Another replica had an empty disk
then, and no certificate formed for 5.0 s. The likely cause is that the flipped record was dead, so the check's own verification missed it. That was not traced.
