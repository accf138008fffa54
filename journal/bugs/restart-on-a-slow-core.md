# A restart on a slow core took over 60 s (open)

**Found by** the fleet's run `1000-faults`. Voters that had been down for 12 s served after 34 s in the median and after up to 96 s, where 60 s are promised.

**Method.** Four voter processes had 2 GiB, `large-app.json` at scale 0.001, blocks of 500 ms and 2,000 writes/s. One had a single vCPU, which it shared with a generator of 30 feeds/s under `nice -n 10`.
A real-time process took a fixed part of each 10 ms of that vCPU, in place of the slow host and the tunnel. That voter was killed for 12 s. Each figure is one run, on a shared machine.

| Its share of the vCPU | bbfbd88: until it serves | Its preload | Now: until it serves | Its preload |
|---|--:|--:|--:|--:|
| 100% | 14 s | 8 s | 14 s | 8 s |
| 50% | 37 s | 32 s | 41 s | 30 s |
| 35% | **102 s** | 52 s | **84 s** | 58 s |

So one slow core suffices, without 1,000 voters or 300 restarts, and the [new catch-up](catch-up-fetched-every-block-from-every-peer.md) does not remove it. The last two runs had 58 and 14 blocks since their checkpoints.

**Cause.** The load takes about 0.17 of a vCPU, and only the rest of the share goes to the recovery. That needs 8 s of CPU time for the preload, and more for the blocks of the outage and those since the checkpoint.
Two rules lengthen it on a slow core:

- The replay waits for the preload for at most 8 s. It then reads pages at random beside the preload, and both slow down.
- The estimate of a state sync omits the cold cache that the sync leaves. Two runs below chose a sync, and had not recovered after 115 s. None in the table above did, nor any in the fleet's run.

## Tried, not kept

Six replicas followed one voter, each with 35% of its own vCPU and with a voter's signature checks. Each was killed 30 blocks after a checkpoint.

| Change | Until it serves | CPU time |
|---|--:|--:|
| None | 64 s | 23 s |
| The replay waits for the whole preload | 54 s | 19 s |
| The preload expands no groups | Over 115 s, with a sync | 40 s |
| Both | 49 s | 17 s |
| Both, and no signature checks, which bounds the gain of skipping those of certified blocks | 42 s | 15 s |
| The replay waits, and the preload reads only inner pages and changed leaves | Over 115 s, with a sync | 27 s |

With the wait for the whole preload, the first experiment took 10, 35 and **64 s**. The last had 76 blocks since its checkpoint, and a faster machine, on which the load took 0.12 of a vCPU.
With both changes it took 9, 28 and 47 s, but each kill came only 4 blocks after a checkpoint.

The wait saves a sixth and still misses the limit. Without its bound, a large state would also execute nothing for its whole preload, even under a light load or when the quorum needs it. Keeping both would take
a second rule by size and quorum, which only moves the share at which the limit is missed. A fix needs a replica that executes at nearly its full rate from a cold cache, as in [slow-restarts.md](slow-restarts.md).

**Test.** `TestKnownIssueRestartOnASlowCoreExceedsTheRecoveryTime` runs real processes, with injected delays in place of the slow core and the preload. It shows that the backlog drains only at the spare rate,
so a faster preload alone would not make it fail. It fails if the load takes half of the capacity in place of 95%.
