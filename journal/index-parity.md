# Parity for the index

## Problem

Four voters were killed under writes, and each got 10 random bad sectors. The release halted in 2 of 6 runs, and needed a restore.

A partition's records have the only locations and *deltas* of up to 1,024 leaves. Each replica stops at another checkpoint, and one changed entry changes the partition's hash, so under writes no peer has that version.
A leaf is a thousand times smaller, and rarely differs between two checkpoints.

## Options

| Option | Verdict |
|---|---|
| Rebuild the partition from the leaves' records | Not built; it was the first plan. The records lack the deltas, so they give the right hash only where a peer could supply it too. Finding them takes a scan of the whole state |
| Fetch the partition in pieces | Built, as the fallback. It removes the limit of size, and lets several damaged peers supply one partition. It still needs a peer with that version |
| A second copy of each record | Not built. It also survives a missing segment, but doubles the index's writes, which are about 40% of all (calculated from the cost below), and lengthens the manifest |
| Parity for each record | Not built. Most later records of a chain are about one sector, so it is nearly a second copy |
| **XOR parity for each write of the index's streams** | Chosen. An eighth more bytes, no change of the manifest or of a location, and no work until a checksum fails |
| Reed-Solomon in place of XOR | Not built. It would survive any damaged sectors up to an eighth of a write, and not only one in each column. That matters once several percent of the index are lost |
| Parity for the leaves too | Not built. A purge zeroes single records, and the parity would keep their bytes. It removes segments of the index whole |

The parity is a frame with the flag of a footer, so the directory's format is unchanged, and a scan checks it. A restored record is verified by its own checksum and then by the partition's hash.
Its segment is marked as damaged, and the next checkpoint replaces it.

A partition that 39b53940 wrote gains parity when it is next written whole. Forcing that at the upgrade would make all replicas write their whole index at once, and an unchanged partition is the same on every peer.

## Results

Four voters with states of about 13 MB took 300 writes/s, with checkpoint intervals of 0.7 to 2.5 s. All were killed at once, and random sectors of 4 KiB in their segments got random bytes.
A run passed if all served within 45 s, the last acknowledged write was present, an export and a write succeeded, no damaged segment remained, and `check` passed on each.

| Bad sectors on each voter | 39b53940 | With parity | Cause of the failures with parity |
|---|--:|--:|---|
| 10, anywhere | 4 of 6 | 40 of 40 | |
| 60, anywhere | | 7 of 8 | All four lost the same leaf |
| 10, all in the 160 to 560 sectors of the index | 0 of 4 | 18 of 20 | One was [another bug](bugs/unreadable-voters-never-confirmed-a-sync.md), since fixed. In the other, all four lost a partition with its parity |

In 9 of the 40 runs, one or two voters needed a state sync. The four such voters whose logs I read had lost a leaf that their peers had rewritten since.

One replica with 5 million documents in 400 MiB took 2,000 writes/s for 20 s. Three runs of each version alternated on 3 shared cores, each on the data of its last:

| | Before | With parity |
|---|--:|--:|
| MB written | 42.0; 74.7; 84.8 | 44.1; 76.5; 95.8 |
| Checkpoints | 4; 5; 5 | 4; 5; 6 |
| CPU s | 19.1; 22.6; 22.9 | 20.7; 21.1; 22.9 |
| Disk after the load, MiB | 1,306 | 1,307 |

Commits and reads run no new code.

## Later

Voters that each lost a leaf, in a version that no peer retained, still halted: in 2 of 2 runs with 500 edits a second on 10,000 notes, and in 3 of 63 with loads that change less of the state between two checkpoints.
So [Reed-Solomon parity for every record](leaf-parity.md) has replaced the XOR columns.
