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
second carried 8,000 writes. Memory depends on one commit and time on the block, so they got a limit each: 64 and, at first, 256 MiB. The
ordinary mix has 4.8 KB a write, and stays one group up to 13,000 writes. A block is split in four and not in two, because each level of splits executes it once more.

## Deletions

A true bound cannot also promise that a deletion fits: 16 referrers with 256 entries of 128 KiB really are 526 MB. So one deletion in a
block was exempt, and committed in batches. The fault check then showed the price: a deletion of 271 MB stopped certificates for 4.2 s with
one core a replica, and `pin_limit` 256 allowed 17 GB.

My first answer assumed that a deletion can only be kept small by refusing its referrers, by the largest pins that they could ever get. It refused
documents by 1 GiB (5e8bde9), because 256 MiB would have left a documented schema 10 to 20 tags. That was no bound worth having, and the assumption was wrong: a pin is optional. Every client
already proves an unpinned target from its own tree, so an entry can drop its pins and refuse nothing.

| Option | Assessment |
|---|---|
| Delete first, and rewrite the referrers in later blocks | Their entries would prove a deleted document after its receipt. |
| Unpin the referrers in later blocks, then delete | Sound, but the write can expire first, and the rank of a referrer no longer tells whether it pins. |
| A large referrer pins nothing, in any index | The tightest bound. But a longer path is defined by the parent's pin, so old and new data could not be checked side by side, and a deletion still reads every referrer. |
| **The entries of an array index omit the pins above 128 KiB in all** | Chosen, and the only one built. The index that defines the pins is never on an array, so nothing else changes. |

A change of pins now rewrites at most 128 KiB of an array index, whichever side of the limit the entries end on. The limit is a constant and not a share by `pin_limit`, so that
a schema change moves no document across it. What remains is a function of the schema, and a schema above the limit of a block is refused. With texts of 128 KiB and 256 tags,
that is 50, 98 and 286 MiB for `pin_limit` 16, 64 and 256, so only the last is refused.

The first release stored pins of any size. If a replica took such an entry for one without pins, it would skip it and leave a deleted document there. So it reads one
entry of each large referrer and does not rely on the job that rewrites them.

| `heavy-array-delete`, 4 voters | Longest certificate gap |
|---|--:|
| Before, on 4 cores | 2.0 to 4.2 s |
| After, on 2 cores | 0.7 and 0.9 s, in two runs that include the writes of the referrers |

After an upgrade from the first release with those referrers, the takedown had its receipt in 0.3 s.

## The limit of a block, again

`BenchmarkBlocksAtTheWorkLimit` spreads the case below over 16 accounts. Three alternating runs, with `memory` at 1 GiB on 2 cores:

| Limit of a block | Peak resident MiB | Slowest write of another account, s | Duration, s |
|---|---|---|---|
| 256 MiB | 1,091, 1,063, 1,145 | 1.3, 1.4, 1.6 | 8.9, 10.1, 9.9 |
| **128 MiB** | 972, 953, 934 | 1.4, 1.5, 1.2 | 8.6, 10.5, 8.5 |
| 64 MiB | 911, 924, 915 | 0.7, 0.9, 1.0 | 9.8, 9.8, 9.7 |

128 MiB stays within the setting. 64 MiB would refuse twice the schemas, since a deletion must fit a block.

I expected the lower limit to cost nothing, because a backlog already makes blocks follow each other at once. But one of three runs of the large profiles at 12,000 writes/s
collapsed. The window counts deferred writes as certified bytes, so it enlarges the next block, of which still more is only checked and logged again. With all
limits divided by four, that reproduces at 9,000 writes/s:

| Leader | Writes/s | Write p99 |
|---|---|---|
| Blocks sized by the window | 5,247, 6,219, 4,842 | 9.2, 8.9, 8.8 s |
| **Also by the last block's work per byte** | 8,603, 8,995 | 0.6, 0.6 s |

Counting only executed bytes in the window would stop the growth, but leave a third of each block deferred; I did not build it. A cap at what the last block executed would
let one expensive account shrink every block, hence the floor of 256 KiB. The large profiles have not run at 20,000 writes/s since, which needs more than 2 cores.

## Blocks of many writes are not split

At 20,000 writes/s, a block of the large profiles has about 100 MB of work, so every block first failed and then ran as four groups. In `BenchmarkExecute/mix` at scale 0.3, one run
each, blocks of 2,000 took 167 µs a write, and blocks of 1,200, which fit one group, 119 µs. A batch no longer holds a copy of its values, so one commit of 128 MiB takes about the memory that one of
64 MiB did. A block now stays whole up to 64 KiB for each write. The price is that one write of over 64 MiB is applied if it shares its block with more than a thousand light ones.

## The first result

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

## Figures with the page store

They are with pin limits of 16, from a 32-vCPU AMD EPYC KVM guest with 125 GiB and heavy other load.

While 16 accounts kept the blocks of one replica at the limit, with `memory` at 1 GiB, its resident memory peaked at 902 to 917 MiB, and another account's slowest write took 1.1 to 1.6 s. Those are three runs on 2 vCPUs, with the data on tmpfs:

    go test ./tests/operations -run none -bench BlocksAtTheWorkLimit -benchtime 1x
