# Pacing the steps of jobs

**Problem.** Schema changes and account deletions first ran one step of about 4 MiB of work in every block. That passed the fault check with all data in
memory. On four 8-core machines with a million documents and `memory` of 256 MiB, under 4,000 writes/s, the same check saw **no fresh root for 70 s** with
every voter up, 85% of the calls failed, and a replica had 2.1 GB resident. Its blocks had taken 128 ms on average, with only 76 writes each.

A step that reads from disk takes longer than the block interval. The window reacted by closing, but a leader with a closed window proposes an empty block in each
interval, to measure the delay, and each of those ran a step too. So execution fell behind the log until the job ended. The wrong assumption was that bounded work for each
block is a bounded rate: nothing slows the blocks.

| Option | Finding |
|---|---|
| Smaller steps | Not built. Any constant fails on a disk that is slow enough, and wastes a fast one. |
| No step in an empty block | Not built. A job would stop on an idle cluster, and the window would still not know a step's cost. |
| Charge the window a number of bytes for a step | Not built. The ratio of a step's time to a write's varies as much as the step. |
| One uncertified step at a time | Not built. It bounds the lag, but keeps the fastest quorum busy all the time, so any slower replica falls behind for the whole job. |
| **That, with a pause as long as the step's latency** (chosen) | It needs no constant. Queued writes lengthen the latency, so steps yield to them, and never stop. |

The leader sets a flag in the payload. A block without it still reads the position of the schema job, which decides what its writes maintain.

`faultcheck run --scale 0.1 --memory 128MiB --read-rate 5 --write-rate 200 --kinds schema-change`, on 3 vCPUs and tmpfs, one run each:

| | Longest time without a certificate | Failed calls | Peak memory | Change and change back |
|---|--:|--:|--:|--:|
| A step in every block | 92 s | 27,945 of 34,941 | 1,620 MiB | 149 s |
| Paced | 1.9 s | 83 of 154,921 | 254 MiB | 658 s |
| Paced, at `--scale 0.05` | 0.9 s | 0 of 38,834 | 192 MiB | 162 s |

The cost is that a job whose steps are slow takes at least twice as long, and here 4.4 times, because the writes now execute too. The paced run still **fails** the check: 21 of its blocks took 3.0 to 4.0 s
to a read. Four replicas shared three cores there, and a step's size does not shrink with the machine. The flag could become a size that the leader sets from the last latency; that was not built.

`slow-steps/account-deletion` keeps the case in CI. With the pacer removed, it has no certificate for 23 s.
