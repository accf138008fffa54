# Parity for every record

## Problem

Four voters under 500 edits a second were killed, and each got 10 random bad sectors. None served again, in 3 of 3 runs, although [the index had parity](index-parity.md) and all logs were intact.
Their checkpoints had other heights, such as 295, 121, 166 and 212. A leaf that changed between those exists once in the cluster, and each replay stopped at the first block that needed a lost one.

## Options

Only the last was built. The verdicts on the others are arguments and calculations.

| Option | Verdict |
|---|---|
| The oldest voter replays through the versions that the later ones need | It has lost leaves too, and stops within a few blocks: 500 edits a second reach any one of 1,000 leaves in about 2 s. Nobody can go back to its version |
| Assemble a leaf from the peers' dead records and older checkpoints | A peer wrote only the versions of its own checkpoints, and none between. The cleaner removes those first where writes are most frequent |
| Keep a checkpoint at a height that all voters share | Every version has copies, and it would also survive a lost segment. But all voters write at once, or keep that snapshot in memory until their turn. It also needs a longer log, a second manifest, a rollback, and a purge that waits for it |
| XOR columns, as the index had | Two bad sectors in a column lose both. With 3% of parity, 10 bad sectors in 13 MB do that on about a third of the voters |
| **Reed-Solomon: 10 parity sectors for each write of up to 246** | Chosen. Any 10 sectors of a write, for 4.9% with two headers. It needs no peer, and so also repairs a sole voter |

The index uses the same code, and keeps an eighth, so that it survives every run of sectors that it did before. A write of fewer than 10 sectors has as many for parity as for data.
The header, whose checksums locate the damage, has two copies; the XOR frame had one. The frame is part of the same write as its records, so it costs no operation of the disk.

## Peers first

A reader asks the peers, and reads the parity once they have failed or 100 ms have passed. The first success ends the other.

| Order | Why not |
|---|---|
| Parity, then peers | A range of sectors whose reads each take a second to fail would delay a block by up to 32 s, although a peer has the leaf |
| Peers, then parity | A silent peer would cost 5 s for each leaf |

A segment remembers for a minute which sectors and stripes have failed. Without that, each leaf of an overwritten segment would read 2 MiB in vain.

## Purge

The parity of a zeroed record would restore it, which is why leaves had none. A purge now replaces it. The code is linear, so that reads only the record's sectors and the frame: about 50 KB, and not the stripe's 1 MiB.
The footers locate the frame, as a gap between records, because a search for its marker could find a document's bytes.

The frame has the marker of a zeroed one while it changes, so a scan accepts it after any crash. The repeated purge then checks the whole segment, and computes that parity from the data.
If a sector that it must change is damaged, it changes nothing and has the segment repaired, because new parity would make the damage permanent.

## Results

The states were 16 MB, with six seeds and 12 restarts of each. A restart passed if all four voters served, and an export had the last text of every document.

| Bad sectors on each voter | Passed | Longest time until all served, on 3 cores for 12 replicas |
|---|--:|--:|
| 10 | 60 of 60 | 6.5 s |
| 60 | 12 of 12 | 9.8 s |

No replica logged an error. In 17 of the 60, and in all of the 12, one or two voters made a state sync in place of their replay.

One replica of each version ran at the same time on 3 shared cores, with 4 million documents in 400 MiB and 1,500 writes/s. The second run of 65 s continued on the data of the first.

| | Before | With parity |
|---|--:|--:|
| Bulk load: MB; CPU s | 813; 41.9 | 859; 42.3 |
| Bytes written a write | 1,159; 1,583 | 1,237; 1,648 |
| CPU µs a write | 472; 454 | 468; 457 |

So it costs 5.6% of disk space and 4 to 7% of the written bytes. I had calculated 4.9% and 3%, for full stripes; a small state has short segments, and each checkpoint ends a stripe of each stream.
`BenchmarkAppendParity` encodes 3.9 GB/s for leaves and 1.9 GB/s for the index, with GFNI, which is about 1 µs for a write of 3 KB.
The cleaner counts the parity of live records as live. Otherwise it would clean a nearly full disk forever, since its least limit of garbage is 5%.

## Mistakes

- The restoration read the stub's location after its wait for the peers. By then the repair had given the leaf a record that was not written yet.
- The frame was at first a write of its own, which doubled the writes that a full disk can fail.

## Open

Damage beyond the parity, such as a lost segment or a run of over 10 sectors, still needs a peer with that version. If every voter has such damage, at different checkpoints and under writes, the cluster needs a restore.
So it does for the segments that 39b53940 wrote, until they are rewritten. Only a shared checkpoint would close that.

## The cost in a small state

An append of under 10 sectors gets as many parity sectors as it has, and so doubles. Small segments have more short appends, so a state of 300 MB with documents of 45 or 126 KB is 9.6% larger with parity.
