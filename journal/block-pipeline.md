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

## Signatures on a non-voting replica

A non-voting replica serves only roots that voters have certified, so their checks cover it. Two things act before a certificate.

- A membership change rewrites the roster and opens connections. So writes that change accounts, the schema or the members are always checked.
- A checkpoint may be uncertified. If such a one precedes a divergence, the replica copies the state from peers.

Executing only the one block again needs a store that can go back to an older snapshot. The replica instead restarts from its
checkpoint and keeps all checks on, so a faulty peer can cause that once.

## Not done

A cache of decompressed public keys would save 5.5 µs a hit. The reasons in [write-path.md](write-path.md#signatures) still hold: it
would hit in a small benchmark and miss at 30 million users.
