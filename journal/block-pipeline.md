# Overlapping execution, disk reads and hashing

## Problem

One stage executed and committed each block. Under overload it was busy 94 to 98% of the time while the replica used under 6 cores,
so a cluster stopped at 30,000 writes/s. With data on disk, its reads also took turns with its hashing.

Figures are from 3 cores of a 32-vCPU AMD EPYC KVM guest with heavy other load, with `workloads/large-app.json`.

## Where the time goes

One replica that also receives all writes, at 12,000 writes/s and scale 0.001, on the store of the first release:

| Part | µs a write |
|---|--:|
| The store's commit and checkpoints | 56 |
| Signatures, of which 12 decompress the two points | 33 |
| Execution, its lookups and building the entries | 14 |
| HTTP, admission, the pool, consensus and the runtime | 17 |

## Prefetch by executing twice

Commit `a3d41c7` ran the next block on an older snapshot, and loaded the leaves of its changes in place of committing. That finds
every key with the machine's own code, where the first release guessed them from the operations. But it doubles execution exactly
when the replica is behind, and the real execution still waited for the previous commit.

## Execution against an overlay

The dry run is now the real one. It reads the previous block's list of changes over the newest snapshot. Applying a change twice is
harmless, so it does not matter whether that commit has ended, and the two need no lock. The hash map and the sorted order of a tree's
changes are built at its first lookup and scan. A replica that keeps up has no commit running, and builds neither.

    go test ./internal/state -run none -bench Execute/mix -benchtime 1x -args -workload ../../workloads/large-app.json \
        -scale 0.001 -blocks 40 -block-writes 2000 -overlap=false

| Two alternating runs, without signatures | Writes/s | CPU µs a write |
|---|---|---|
| In turn | 32,431 and 31,580 | 56 and 56 |
| Overlapped | 51,389 and 42,542 | 49 and 59 |

At first a block above the [work limit](work-limit.md) of one commit ran alone, which removed the overlap from the heaviest workloads and
from the largest blocks of an overload. Now the unit of the pipeline is a part of a block. Only a membership change drains it.

To see what `TestOverlappedBlocksGiveTheRootsOfSequentialOnes` can detect, I disabled one part of the overlay at a time. Of 30
histories, 29 failed without its results, 30 without single lookups, 20 without descending scans and 13 without ascending ones.

## Several prefetches at once

With the reads inside that stage, it was the limit on disk: 62 ms for a block of 900 writes and 2,370 leaves. They form about 15 dependent rounds.

| Round | Leaves | ms |
|---|--:|--:|
| Accounts and named documents | 507 | 11 |
| Liked posts | 272 | 12 |
| Referrers and targets of the three pin paths | 290 | 14 |
| The other changed entries | 1,290 | 22 |

The small rounds cannot fill a disk's queue. So the dry run came back in another role: a block that finds an earlier one unexecuted starts one at
once, and up to three run together. In one overloaded run each at scale 0.004 and `--memory 900MiB`, that gave 4,467 writes/s for 3,868, and a
write p99 of 2.4 s for 7.1 s, at 4% more CPU a write. Three contended cores limited both.

## Keeping the disk busy

With the node store, [a fleet](time-use.md) left its disks idle for 38% of the time. Execution's dependent rounds waited behind the large batches of the previous block's commit, and nothing but those rounds read while that commit hashed.
Now execution's reads start before the other waiting ones, and a group that has to wait for the previous commit loads its leaves meanwhile. A group that need not wait does as before, so the second search costs CPU time only under a backlog.

The measurement used a model of a slow disk: files in tmpfs, and a sleep in each batch for 0.5 ms after a queue that serves 30,000 reads/s. Two replicas with 16 million documents and 1,300 MiB ran at the same time, each with its own
such disk, and were offered 14,000 writes/s and 1,250 feeds/s.

| Writes/s, in each pair | Before | After |
|---|--:|--:|
| Both changes; they were not measured apart | 7,382; 7,694 | 7,793; 7,794 |
| On top of those, 2 blocks in the flow window in place of 4 | 7,902 | 7,887 |

That is 1 to 6%, and the disk is still idle for a quarter of the time. Execution is now the limit: a block of 700 writes takes 75 ms there, in about 12 rounds, of which the three pin paths take half.
The second row did not make the blocks much larger, which was not traced. Not built: reading the first round of each pin path beside the liked posts, which I estimate at 5%.

## Empty blocks drained the pipeline

In that run a third of the writes were refused while each stage was only half busy. A trace of the blocks showed why. An overloaded leader proposes
a large block when its window has room, and empty ones in between. The stages were joined without a buffer, so an empty block waited for the
previous commit, and the next large block waited behind it. Large blocks never overlapped exactly when it mattered, which the benchmark without
empty blocks could not show. Now a block without changes takes no slot, and the commit stage was 94% busy in the same overload. The rates of those
two runs say nothing, because other load changed the CPU time of a write by a quarter between them.

## Signatures on a non-voting replica

A non-voting replica serves only roots that voters have certified, so their checks cover it. Two things act before a certificate.

- A membership change rewrites the roster and opens connections. So writes that change accounts, the schema or the members are always checked.
- A checkpoint may be uncertified. If such a one precedes a divergence, the replica copies the state from peers.

Executing only the one block again needs a store that can go back to an older snapshot. The replica instead restarts from its
checkpoint and keeps all checks on, so a faulty peer can cause that once.
