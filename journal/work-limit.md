# Bounding the work of a block

## Problem

The first release estimated each write's work from the stored referrers before it accepted the write. The estimate was wrong in
both directions.

| Case | Error |
|---|---|
| 16 short notes with 256 tags quote an id, and the same block writes 128,000 bytes to that id | Charged as small; 526 MB of entries |
| An empty post displaces a 16 KiB post from the pins of its target | The displaced post's size was not charged |
| 16 notes of 66 KB without tags quote a note | Charged for 256 tags each, so the note could never be deleted |

## Options

| Option | Assessment |
|---|---|
| A better estimate | Along a path of three steps, a displaced referrer displaces others, whose sizes later writes of the block change. Every bound that I could prove was the static one. |
| A static bound from the schema | 180 KB for a rewritten post of the bundled schema, whose three entries usually have under 2 KB. |
| Derive the pins after each write, with an undo log | Exact, but every block would lose its batched reads for the sake of rare ones. |
| **Derive the whole block by reference, count, and split it if it is too large** | Chosen. The other three were not built. |

The derivation already referred to bodies without copying them. Only listing the keys had to be separated from writing the values.
An ordinary block pays for one addition an entry, and no longer loads referrers while its writes execute. A part that fits is
committed, so the store is the undo log and there is no second derivation algorithm.

A plain prefix of the block would have been simpler than recursive splits. But one account could then put one expensive write first in
each block, and delay all others.

## The limits

My first limit was 64 MiB for a block. The workload with large, often edited profiles has 81 KB of work a write, so ten blocks a
second carried 8,000 writes. Memory depends on one commit and time on the block, so they now have a limit each: 64 and 256 MiB. The
ordinary mix has 4.8 KB a write, and stays one group up to 13,000 writes. A block is split in four and not in two, because each level of splits executes it once more.

## Deletions

A true bound cannot also promise that a deletion fits: 16 referrers with 256 entries of 128 KiB really are 526 MB. So one deletion in a
block is exempt, and is committed in batches. The fault check then showed the price: a deletion of 271 MB stopped certificates for 4.2 s with
one core a replica, and `pin_limit` 256 allowed 17 GB.

A deletion can only be kept small by refusing its referrers, by the largest pins that they could ever get.

| Bound | Effect |
|---|---|
| Refuse schemas whose worst deletion exceeds 256 MiB | Three paths, 32 tags and strings of the default size are refused, though the first release documents them. |
| Refuse documents by 256 MiB | That schema allows 10 to 20 tags, and cannot be changed afterwards. |
| **Refuse documents by 1 GiB, counting only array entries** | That schema is unaffected, and the worst case is seconds and not minutes. |

## Result

One replica with `--memory 1GiB` stores 16,000 posts of 16 KiB. One account then writes and deletes 16,000 empty posts that quote
the same 1,000 targets, in writes of 1,000 and then of 250 operations, while another writes likes in a loop. The runs were on 3 cores
of a 32-vCPU AMD EPYC KVM guest with other load.

| | Peak resident memory | Slowest write of the other account |
|---|--:|--:|
| First release | 3,382 MiB | 5.4 s |
| Measured work, 256 MiB a block for any account | 1,494 MiB | not comparable |
| **Also 32 MiB of a split block for each account**, two runs | 1,052 and 1,051 MiB | 0.9 and 0.7 s |

The pages that a block replaces stay until a later root is served, so memory follows the limit of a block after all. A lower limit would have
held the workload of large profiles below 20,000 writes/s. Its work comes from thousands of accounts and this case's from one, hence the share.
Eight accounts together can still reach the second row.

The writes of 1,000 posts are now `too_expensive`. I first measured 3 s for the other account, and looked for the cause in the leader's queue.
Both accounts had used one client, and a client of its own removed the delay.
