# When to checkpoint, and which root

## How often

A checkpoint bounds the log that a restart replays. The first version wrote one every 5 s. A CPU profile of a one-core
replica at only 200 writes/s then showed Pebble's compaction at 34% of the core: each small checkpoint overlaps the whole
key range, and the compactions kept rewriting the base level.

What a restart needs is a bound on work, not on time. So a checkpoint now follows 4 s spent on checking and executing blocks,
or a cache full of unsaved pages, or 30 s.

Two replicas of each kind in one cluster, scale 0.001, about 70 s, on a 32-vCPU AMD EPYC KVM guest at a load of 70 to 110:

| Writes/s | Schedule | Checkpoints | Written by checkpoints | Written by compactions | Cores (followers) |
|---|---|---|---|---|---|
| 200 | Every 5 s | 14 | 21 MB | 32 MB | 0.26 |
| 200 | By work | 2 | 13 MB | 0 | 0.26 |
| 2,000 | Every 5 s | 13 | 146 MB | 174 MB | 0.62-0.63 |
| 2,000 | By work | 4 | 82-89 MB | 0 | 0.58 |

The disk writes fall to about a quarter, although the zeros only mean that the first compaction had not come yet. The CPU gain
that I expected is not there. The store's own layout and compaction settings changed between the profile and this table, and
had probably removed most of that cost already. The price is that the log keeps a taken-down document 75 s longer.

## Which root

Only certified roots are checkpointed, except to free memory during a long replay. A state sync and a backup both need a
certificate for exactly the stored height, and a diverged state then never reaches the disk. A first version also saved the
newest executed root whenever no newer certificate had come. After a power loss that left no replica with a certified
checkpoint to offer, while the next certificate needed the vote of the replica that was waiting for the sync.

The last block of an epoch is checkpointed before the next executes. I first only requested that checkpoint. The simulation
showed the deadlock: all voters sign the next header, lose power, replay the epoch's last block, and may no longer sign it.

## Old heights

Snapshots share pages, so a retained height costs the pages that later blocks replaced. That is why the window is bounded by
those bytes as well as by time. A reader that needs minutes, such as an export, a backup or a state sync, gets a lease instead:
the replica checkpoints that root and serves it from a Pebble snapshot. One mechanism serves all three. It also lets a syncing
replica use several peers without agreed checkpoint heights: it asks each to lease the same recent height.

## Later

Without compaction, the cost of a checkpoint is the inner pages that it repeats, and the bound became 8 s of work; see [state-store.md](state-store.md).
It is now 1 to 8 s, by the duration of the last checkpoint; see [slow-restarts.md](bugs/slow-restarts.md) and [disk-write-cpu.md](disk-write-cpu.md).
