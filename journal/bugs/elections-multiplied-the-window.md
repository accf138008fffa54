# Each election multiplied the window

**Found by** an independent test of flow control.

In a write overload on four voters, the current leader was paused for 1.5 s, six times. Stored writes then took 15.6 s to a read, and clients got no new
height for 11.3 s. bbfbd88 took 6.7 s.

## Cause

A new leader took the largest recent block as the bytes of one interval. Its own first block holds 2.3 intervals, so each election multiplied the rate by that.

## Fix

This fix was later [replaced](elections-shrank-the-window.md), and the open cases below were [fixed](stalls-enlarged-the-window.md).

It starts from the mean of the last 16 entries, or from the rate whose first block equals the largest of them, whichever is more.

| Initial rate | Time to a read in that script | Other result |
|---|---|---|
| The largest block over 2.3 intervals | 1.6 and 1.7 s | It underestimates a load without a backlog, and five scenarios of the model failed |
| The mean, commit 5c19939 | 1.5 and 1.6 s | A test of it paused the leader ten times, on links of 100 ms. Each election shrank the window, and 2,260 of 5,039 writes failed |
| The greater of both (chosen) | 1.6 and 1.7 s | 161 and 184 of those writes fail |

## Cost

In that second test, 37 writes failed before the fix and none in bbfbd88, in one run each. The fix stays, because the old bug stopped all reads.

## Open

With one voter down and another pausing repeatedly in an overload, two of four runs at 5c19939 still took 5.6 and 5.7 s. An empty block that waits through a pause counts
as a measured delay, which raises both the horizon and the minimum rate.

The room for [recurring stalls](../../docs/flow-control.md#limits) has a cost too: when a saturated cluster then lost its capacity by a factor of 2.5, a write took 4.4 and 4.8 s, and
1.6 s without that room. The room stays, because without it a light load fails for as long as the stalls last. No fix was tried for either.

## Tests

`TestElectionKeepsTheSizeOfTheBlocks`.
