# A large archive would fill the index of an ext4 directory

**Found by** a check of the archive's fixed limits against 2 billion documents.

**Symptom.** None yet; it is extrapolated. `archive snapshot` would fail with "no space left on device" on a disk with space, from about the 26th daily snapshot on.

**Cause.** All layers were in one directory. 2 billion documents have 190,000 subtrees, scattered writes give each a layer in each snapshot, and 30 days with their chains keep up to 62 snapshots' layers: 12 million.
Without `large_dir`, which is no default, ext4 with blocks of 1 KiB took 70,155 such names. With 4 KiB its index has 16.5 times the leaves and 4.2 times the names in each, which gives 4.9 million.

**Fix.** A layer is named `layers/SEQUENCE/SHA256`, and pruning removes a directory that it has emptied. An index names its layers in full, so earlier ones need no code.

**Cost.** One more sync of a directory for each layer.

**Test.** `TestEachSnapshotHasADirectoryOfLayersUntilThoseArePruned`.

## The other limits

These scale one run with 1.8 million documents of `realistic-text.json` by 1,110. It had 171 subtrees, a manifest of 8,008 bytes, an index of 46 kB, a backup of 346 MB in 8 s of the command's CPU time, and a snapshot of 171 MB in 20 s. Nothing ran at the full size.

| Limit | Value | At 2 billion documents |
|---|---|---|
| The first frame of a backup, and the offer of a state sync | 64 MiB, of which the epochs may take 48 | A manifest of 9 MB |
| A decompressed object | 4 GiB | An index of 52 MB, and 0.9 GB with 32 layers in each chain |
| One put in S3, and its timeout | 5 GB; 10 minutes | That index, compressed: about 25 and 250 MB |
| A chunk, a request with fingerprints, a range of blocks | 48, 4 and 8 MiB | Independent of the state's size |
| Counts and sizes in a manifest | 64 bits | No limit |
| The idle time of a lease; the timeout of an offer | 60 s; 5 minutes | The manifest comes from the list of partitions in memory, except for a partition above 8 MiB. Listings precede the lease |
| The age of a lease | 12 hours | A first snapshot has 190 GB and 6 CPU hours on up to 8 workers, so it needs 4.4 MB/s. A backup has 380 GB and 2.6 CPU hours, and needs 9 MB/s |
| The log that is kept during the snapshot of `archive blocks` | 6 hours | 9 MB/s |
| `blocks/` on ext4 | About 8 million names | 1.3 million in 30 days at 20,000 writes/s |

The commands hold an index and the list of all layers in memory. By their sizes, that is several GB with the longest chains.
