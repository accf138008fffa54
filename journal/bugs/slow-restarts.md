# Restarts under load failed calls

**Found by** two runs on separate machines. Killing two or all of four voters for 5 s at half of the capacity left 20 s without a certificate ([fleet.md](../fleet.md#the-runs-with-the-segment-store)).
After power losses at 4,000 writes/s with 256 MiB, 12 to 14% of the calls failed for minutes, where 5e1c4ae had failed none ([fault-check.md](../fault-check.md)). **Both are only partly fixed.**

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
`TestKnownIssueReplayWaitsForTheCacheToLoad` runs the replay's wait for the preload, also in simulated time. The duration of a preload depends on the machine; the commands above show it.

A later trace found a further cause of failed calls after an outage, in [the clients' connections](stall-exhausted-connections.md). The runs above were not repeated with that fix.

## Where the time goes

One voter on one vCPU, with 2 GiB, the data above and 6,000 to 8,000 writes/s, was killed for 5 s. Seven runs on a busy machine, two of them with the lossy table below:

| From the start | Seconds |
|---|--:|
| Opening the state and the log | 0.1 |
| Until it may lead, beside the preload | 2 |
| The preload of 610 to 660 MB. The replay stops after 4,096 writes and waits for it, up to second 8 | 5.3 to 12.7 |
| The rest of the replay, at 10,000 to 15,000 writes/s | 0.1 to 4.8 |

In a profile of its first 5 s, decoding and hashing pages took 39% of the CPU time, page faults of new slabs 29%, and reads 15%.

**The wait for the preload is not the defect.** Without it, the replay reads the same pages at random, and the backlog then meets a cold cache. Each pair ran at the same time, at 7,000 writes/s:

| | Start until serving | Failed calls of 385,579 |
|---|--:|--:|
| Unchanged | 12.9 s; 17.6 s | 107,721; 142,788 |
| No preload | 10.7 s; 18.7 s | 215,345; 222,645 |

A preload that starts only after the replay took 14 s beside the backlog, and halved the write rate meanwhile: 179,888 of 360,146 calls failed, in one run.

### With the current store

One voter on one vCPU, with 2 GiB, 1 million documents in 530 MB of cache and 3,000 writes/s, was killed for 3 s. Each pair ran at the same time, with and without the replay's wait for the preload.
Other work kept the machine's load above 150 and took over half of those vCPUs, so that the rate was uneven even before the kill. The last four pairs had their logs in memory.

| Pair | Blocks to replay, with and without | Start until serving, in seconds | Failed writes of about 100,000 |
|---|--:|--:|--:|
| 1 | 19; 39 | 2.3; 7.6 | 39,718; 41,496 |
| 2 | 26; 43 | 8.1; 7.7 | 68,666; 67,081 |
| 3 | 9; 41 | 2.7; 5.7 | 39,903; 34,107 |
| 4 | 44; 19 | 5.3; 2.5 | 12,886; 9,185 |
| 5 | 19; 33 | 6.9; 9.1 | 37,085; 47,444 |
| 6 | 48; 47 | 8.2; 9.2 | 42,836; 44,898 |

The length of the replay decided more than the wait. With over 30 blocks, serving took 5.3 and 8.2 s with it, and 5.7 to 9.2 s without. So its removal would not meet the 3 s, and these runs show neither a gain nor a loss.
It stays, because no run had the case that it is for: spare cores, and a disk whose random reads are the limit.

## Whether the backlog sustains itself

It slows its own drain in three ways. At 6,000 writes/s, about 0.6 of the vCPU, it drained within 25 s of serving in all runs but one, where it outlasted the remaining 33 s.

- **Writes execute after their calls have timed out.** In one run 67,554 calls timed out, and by the counts of executed writes about 40,000 of those were applied. The leader's queue knows how long a write has waited there,
  but not the deadline of its call, and the write stays valid for 30 s. Sending that deadline would change the protocol, and was not tried.
- **A state on disk reads more.** With 256 MiB, a write took 2.3 reads before the kill and 3.7 in the backlog, while the cleaner also ran.
- **Each retry has its signatures checked again,** because a replica forgets a write when its request ends after 3 s. Signatures took 35% of the CPU time in a backlog.

I replaced the map of held writes with a bounded set of the hashes of verified writes, which outlasts the requests. Each pair ran at the same time, at 6,000 writes/s with a pause of 7 s:

| | Signature checks, for about 270,000 writes | Failed calls of 240,045 |
|---|--:|--:|
| Unchanged | 342,216; 475,607; 342,664 | 0; 19,774; 0 |
| With the set | 277,061; 315,824; 276,911 | 8,147; 67,107; 9,234 |

It removes most repeated checks, yet the first seconds after the pause executed fewer writes, and more calls failed. I did not find out why. A lossy table in place of the set
was better in one of four pairs with a pause of 9 s, which at first looked like the fix. The commit "Try to remember verified writes across retries" has the code, and the next reverts it.
