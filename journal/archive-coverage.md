# Which states an archive covers

## Problem

Independent tests got another state than they asked for in five ways, all with exit status 0. The listing, the restore and the pruning each derived the archive's content from its names and indexes, by different rules.

## Spans

A span is one snapshot and the certified blocks that continue it. `readSpans` computes them, and the three operations read nothing else. No stored format has changed.

A state lasts from its block's time to the next block's, so the last state before a gap is known to hold only at its own time.

| A time after that state | Verdict |
|---|---|
| Accept it within a few seconds | A write in those seconds is lost without a sign, and the bound is one more constant |
| Accept it after the newest state only | The missing newest objects, or a stopped `archive blocks`, then look like a complete archive |
| **Refuse it, and print the nearest states exactly** | Chosen. The operator repeats the command with one of them |

The first plan was to require `--until-height` whenever `--height` is given for an archive. That breaks the documented restore of the newest state, and the printed flags already name the state.

## The retention

The state at the start of the retention needs the snapshot before it. That snapshot and its blocks hold what was taken down up to one interval later, so the bound for takedowns grows by one interval, where there are blocks.
Keeping both bounds needs a snapshot at the start of the retention, which the pruning would have to compute by a restore in each run. A shorter `--retention` gives the earlier bound.

The two bounds conflict only if a takedown lies between a snapshot and the start of the retention, and the next snapshot lies after that start. 39b53940 kept the bound for takedowns by deleting up to a day of promised states. A second review found no way around that:

| Option | Why not |
|---|---|
| Delete that snapshot only if its span has a takedown before the retention | A cluster with daily takedowns is back at the bug of 39b53940 |
| Let `archive blocks --follow` prune, with a retention that ends at the newest block | It restores the bound for takedowns, but the states before the newest snapshot are then kept for less than the retention. A service that only adds objects today would delete them, from two hosts at once |

## A takedown during a drop

| Option | Verdict |
|---|---|
| Omit the dropped tree | The snapshot cannot be checked against its root, and the blocks after it, which clear that tree, reach other roots |
| Have the takedown change the dropped trees | The catalog no longer has their definitions, so their keys cannot be derived. It also changes execution |
| Store the snapshot at once, and replace it after the drop | It doubles the work, a kill leaves the first one, and blocks that start at it lose their base |
| **Wait for the drop** | Chosen. Only a drop with an erasure since the previous snapshot waits, and the archived blocks continue meanwhile |

## The log during a snapshot

| Option | Verdict |
|---|---|
| Archive the blocks while the snapshot is written | It needs no long hold. But an interrupted snapshot leaves blocks without a base, which every release reads as a missing object, and which fail the restore of the newest state |
| **Hold the log with the lease** | Chosen. A state sync has the same need and the same bound of 6 hours |
