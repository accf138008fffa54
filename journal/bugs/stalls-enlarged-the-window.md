# Stalls enlarged the window of an overloaded cluster

**Found by** an independent test of flow control.

In a write overload, four stalls of the leader's links and then a loss of capacity by a factor of 2.5 took a stored write 4.4 to 4.8 s to a read. With one voter down and another pausing repeatedly, it took up to 5.7 s.

## Cause

Traces of each proposal and certificate showed three:

- The [room for recurring stalls](flapping-links.md) filled with committed blocks that waited for execution.
- A stall delays the certificates of blocks that are already executed. The next sample counted their bytes without their time, and gave 62 KB/s at a capacity of 35.
- An empty block that waited through a pause counted as a delay of 1.65 s, which raised the horizon to 2.5 s and the rate to its minimum, twice the capacity.

## Fix

A light load under stalls depends on that larger window, so it is withheld only from a saturated quorum. The evidence is a block with writes that takes long from its commit to its certificate, on a clock that stops during stalls.
For 5 s after it, a stall gets no room, measures no delay, and gives no rate above that of the proposals.

| In the model, of 500 seeds | Over 3 s: stalls and a slowdown; pauses | Cost |
|---|---|---|
| bbfbd88 | 0; 88 | |
| Before | 313; 479 | |
| Always limit the rate to that of the proposals, and the delay to the lowest latency | Not counted | Two older scenarios fail |
| Room only during a stall; a stall limits the rate, and is subtracted from the delay | 0; 0 | A load that starts on slow disks gets under half of the throughput |
| The same, but only a stall after a prompt commit limits the rate, and it measures no delay | 0; 0 | On real processes, a flapping leader refused 56 and 63% of a light load |
| Only while saturated, for 2.5 s without stalls | 0; 0 | Where every commit stalls, the saturation never ends |
| Only while saturated, for 5 s (**chosen**) | 0; 0 | See below |

The model had missed those refusals, because a commit and its certificate both arrived at the end of a stall. Each now needs a round trip between stalls.

| Real processes, four to six clusters on four vCPUs | bbfbd88 | Before | After |
|---|---|---|---|
| Stalls and a slowdown: time to a read | 1.6 s | 4.4, 4.7 s | 1.6, 1.6, 1.7 s |
| Pauses of a needed voter: time to a read, without the pauses | 5.3 s | 1.7, 3.9, 5.8 s | 1.0 to 1.4 s in 18 runs of six clusters at a time |
| Stalls of 850 ms, 100 ms apart, under a light load: refusals of 10,185 | 2,636 | 148 to 4,266 in 3 of 7 runs, otherwise 0 | 649 to 3,715 in 3 of 9 runs, otherwise 0 |

Before heartbeats carried the saturation, 2 of 12 runs with pauses still took 3.0 and 4.5 s. In both, a pause followed a new term at once, and counted as a delay.

## Cost

Under recurring stalls, a load near the capacity has more refusals than before, and fewer than in bbfbd88. In the model, with stalls of 800 ms that are 300 ms apart and pauses of execution, a load of 3,000 writes/s
at a capacity of 5,000 gets a median of 2,345, against 2,940 before and 1,464 in bbfbd88.

## Open

These figures are from the model. The first case also shows in the last row of the real runs.

- With only 100 ms between stalls of 850 ms, 146 of 500 seeds refuse part of a light load, as before. bbfbd88 has 480.
- Short gaps give little evidence of saturation. With the stalls of the previous section and a load of 4,500 writes/s, 124 of 500 seeds take up to 3.35 s to a certificate, against 356 before and 2 in bbfbd88.
  No quorum reaches the leader for 73% of that time.

## Tests

The scenarios with stalls and pauses in `TestWindowScenarios`, and `TestPauseJustAfterAnElectionIsNoDelayOfASaturatedQuorum`. `TestKnownIssueStallsWithShortGapsCanRefuseALightLoad` and `TestKnownIssueStallsWithShortGapsCanDelayACertificate` run the open cases.
