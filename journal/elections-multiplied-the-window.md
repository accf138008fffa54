# Each election multiplied the window

**Found by** an independent test of flow control.

In a write overload on four voters, the current leader was paused for 1.5 s, six times. Stored writes then took 15.6 s to a read, and clients got no new
height for 11.3 s. bbfbd88 took 6.7 s.

## Cause

A new leader took the largest recent block as the bytes of one interval. Its own first block holds 2.3 intervals, so each election multiplied the rate by that.

## Fix

It starts from the mean of the last 16 entries. Two runs of the script then took 1.5 and 1.6 s. Ten pauses at 70% of the capacity took 1.4 s, not 3.8 s.

Dividing the largest block by 2.3 intervals also passed the script. It underestimates a load without a backlog, and five scenarios of the model failed.

## Cost

After a burst or many empty blocks, a new leader starts with a smaller window. That was not measured.

## Open

With one voter down and another pausing repeatedly in an overload, two of four runs still took 5.6 and 5.7 s. An empty block that waits through a pause counts
as a measured delay, which raises both the horizon and the minimum rate.

The room for [recurring stalls](../docs/flow-control.md#limits) has a cost too: when a saturated cluster then lost its capacity by a factor of 2.5, a write took 4.4 and 4.8 s, and
1.6 s without that room. The room stays, because without it a light load fails for as long as the stalls last. No fix was tried for either.

## Tests

`TestElectionDoesNotEnlargeTheBlocks`.
