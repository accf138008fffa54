# Restarts under load failed calls

**Found by** two runs on separate machines. Killing two or all of four voters for 5 s at half of the capacity left 20 s without a certificate ([fleet.md](../docs/fleet.md#4-voters)).
After power losses at 4,000 writes/s with 256 MiB, 12 to 14% of the calls failed for minutes, where 5e1c4ae had failed none ([fault-check.md](fault-check.md)). **Both are only partly fixed.**

The runs here have four voters on one vCPU each, `social.json` at scale 0.2, and `proofjoin bench --samples 0 --read-rate 20` on three more vCPUs. The faults are SIGKILL, which drops no unsynced write.
Other work changed the machine's speed by up to a half between runs, and each figure is one run.

## A crash of all voters

With 2 GiB and 8,000 writes/s, which take 0.55 to 0.7 of the vCPU, all voters were killed for 5 s.

| | Start until serving, for a quorum | Without a new height | Failed calls |
|---|--:|--:|--:|
| Before | 12.6 s: 3.9 to load the cache, then the replay | 18.2 s | 115,297 of 440,678 |
| More checkpoints | 12.1 s: 8.8 to load the cache | 17.6 s | 199,426 of 400,429 |
| Groups are expanded only while no block waits | 16.1 s | 22.0 s | 181,979 of 400,429 |
| Both (02aac1a) | 11.7 s | 16.8 s | 155,233 of 400,429 |

The first run had the fastest machine. A call survives only if the restart takes under about 4 s, and loading and hashing the cache takes that long by itself on one vCPU.
More checkpoints shorten the replay, but leave more leaves with a delta, which takes a second read. So no variant helps this case, and I reverted both.

**The checkpoints came back,** because they do fix a restart that is mostly replay. The bound of 8 s of work had been chosen for a state whose checkpoint takes seconds. A checkpoint now follows
four times the duration of the last one in work, between 1 and 8 s.

    faultcheck run --scale 0.005 --write-cost 1ms --read-rate 20 --write-rate 420 --interval 14s --faults 3 --kinds kill-all

| | Longest recovery | Failed calls |
|---|--:|--:|
| After 8 s of work | 5.8 s | 212 of 28,361: fails |
| After 1 to 8 s | 1.3 s | 0 of 24,707: passes |

**Cost:** at 8,000 writes/s a voter took 0.8 of its vCPU, not 0.67, and wrote a checkpoint every 5 s, not every 20 to 30. **Test:** `TestCheapCheckpointsKeepTheReplayShort`.

What remains needs a replica that executes at nearly its full rate from a cold cache.

## Crashes with a state on disk

With 256 MiB and 1,800 writes/s for 60 s, single voters were killed for 2 s, and then all for 1 s. None of these builds has the new checkpoints. The rounds ran from left to right, and then in the order of the third, first and second column.

| Failed calls of 108,916 | 5e1c4ae | 760ef32 | With prefetches [within the cache's limit](cache-exceeded-its-limit.md) |
|---|--:|--:|--:|
| Slow machine; three single kills 7 s apart, which overlapped the recoveries | 18,301 | 7,710 | 26,587 |
| Fast machine; two single kills 12 s apart | 0 | 0 | 0 |
| In that round, seconds from the last start until the vCPU had time to spare | About 12 | Over 25 | About 7 |

**The failures are no regression that these runs can show:** 5e1c4ae fails as well once the load is near the capacity, and the machine's speed decided more than the commit. In the slow round, all three
stayed near saturation to the end, at 1,400 to 2,100 writes/s while the cleaner ran. A backlog then never drains. The capacity falls when cleaning starts, which fits failures that began only at second 85.

Two differences are real. 5e1c4ae cached 84 MiB of pages where later commits cache 55, and had a fifth fewer reads, but its process took up to 327 MiB. And prefetches start only when blocks queue. In a cache at its limit
they doubled the reads, so a backlog lowered the capacity that had to drain it. That is fixed, and the last row agrees with it. The wait for space before each piece of a prefetch went with that fix, and was not measured alone.
The run on separate machines was not repeated.

`TestKnownIssueCrashNearTheCapacityFailsWrites` runs the leader's queue through an outage in simulated time. It assumes that a cold cache halves the capacity, so a faster restart would not make it fail.
The time to load the cache has no test, because it depends on the speed of the machine and takes a minute of load on seven vCPUs. The commands above show both cases.

A later trace found a further cause of failed calls after an outage, in [the clients' connections](stall-exhausted-connections.md). The runs above were not repeated with that fix.
