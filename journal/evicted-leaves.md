# When an evicted leaf is free

## Problem

An evicted leaf waited for all older snapshots to expire, so it counted against the 48th of the cache that old heights get. About 10 MB of cache misses expired a height in 512 MiB, with no write.
[few-writes-expired-old-heights.md](bugs/few-writes-expired-old-heights.md) has the options that were rejected then.

## Design

An old snapshot can load a saved leaf again. It needs the evicted memory in only two cases.

| Case | Rule |
|---|---|
| A running reader has found the leaf | Each pin also counts in the snapshot that is the latest when it is taken. The leaves that were evicted during snapshot n are free once those counts up to n are 0 |
| Another stub shares its blocks, after a commit or `replaceStub` | `Stub.SharedVersion`, in two bytes of padding, has the version below which that is possible. Such a leaf waits for those snapshots, as before. A leaf that its own stub has loaded is never shared |

An eviction that merges a delta now clears the old stub before it replaces that, and a replaced stub gives up its pruned leaf. So neither is shared.
The commit reads the newest snapshots without a pin, so the replica applies the rule only below the previous block (`RequirePinsBefore`).
A slow proof used to end when its height expired and a commit lacked memory. It now also ends if it has kept a 48th of the cache in evicted leaves for three commits, and a commit lacks memory.

| Option | Verdict |
|---|---|
| Wait until each older snapshot has been seen without a pin | Overlapping readers of one height would block it for good, and each commit would scan up to thousands of snapshots |
| Two alternating counters for the whole store | Execution's pins always overlap, so a grace period would take about twice as many blocks |
| Count a leaf against the old heights once a pin has delayed it | One slow query would end the retention for all |

## Open

The blocks that commits replace still get a 48th of a full cache, about 30 KB for each write. A minute of 20,000 writes/s would take 36 GB. Replaced leaves could be dropped and loaded again too, but their inner nodes cannot.

## Measurements

One voter on 3 vCPUs has 1.8 million documents in 320 MiB, and is offered 300 feeds/s beside the writes. Three runs of each version alternate, on a machine with a load average above 100, so only a large change would show.
"After" includes the changes for [a nearly full disk](disk-space.md).

| Offered writes/s | | Before | After |
|---|---|--:|--:|
| 2,500 | CPU µs a write, feeds included | 376; 369; 335 | 360; 374; 363 |
| | Disk reads a write | 2.5; 2.4; 2.4 | 2.4; 2.7; 2.4 |
| 4,000, of which most runs refused a part | CPU µs a write, feeds included | 385; 304; 343 | 303; 332; 315 |
| | Disk reads a write | 2.5; 2.7; 2.8 | 2.6; 2.7; 2.6 |

At 2,500 writes/s, the 300 sampled answers of the new version equaled the reference model's. Its second run there refused 2,098 of 56,528 calls, and 22 timed out.
