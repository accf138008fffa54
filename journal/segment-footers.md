# Preallocated segments, and their footers

## Preallocation

A review found that `io_submit` does not return at once while a direct write extends the same file: in a standalone test on ext4, its p99 was 1.0 to 2.4 ms, and 0.06 to 0.16 ms
after `fallocate` with mode 0. Pebble's `Preallocate` keeps the size, which does not help.

A segment is now extended to its full length before its first write, and truncated when it is sealed or closed. If that fails, as on a nearly full disk, the space is freed, one warning is logged and
the writes extend the file as before. `Open` truncates what a crash has left, and syncs that. It spares a file with a hard link, which a running replica may own; such a segment gets every tag, as all
segments with a tail did before.

**The gain is small here.** These are alternating runs on ext4, in a guest with a busy virtual disk.

| One reader beside 100 MB/s of appends (`BenchmarkReadBesideAppends`), µs | Before | After |
|---|---|---|
| p50 | 69, 65, 88, 88 | 68, 64, 91, 89 |
| p99 | 198, 176, 625, 731 | 189, 212, 532, 518 |
| p99.9 | 846, 898, 947, 1,128 | 738, 709, 801, 790 |

| A replica of the page store on 3 vCPUs, ms | Before | After |
|---|---|---|
| Read p50 | 2.4, 3.2, 3.0 | 2.9, 3.5, 2.8 |
| Read p99 | 10, 22, 46 | 12, 23, 14 |
| Read p99.9 | 24, 62, 110 | 19, 86, 48 |

The replica ran `SCALE=0.004 MEMORY=520MiB benchmarks/disk.sh` with 2,500 writes/s and 400 feeds/s for 25 s, on one directory that both binaries opened in turn. Its difference is within the noise.
I had expected the factor of 15 of `io_submit`. A whole read gains 13 to 30% at p99.9, probably because this disk also serves a read after a write of 1 MiB that is in progress.
A drive with parallel queues was not measured. The cost is up to 257 MiB of disk for each open segment, about a 512th of the state.

Two rules of `vfs.File` were broken without harm on Linux. Segments are now opened with `OpenReadWrite`, and a mutex keeps a write from overlapping a sync, so a stream's write can wait for a commit's sync.
Refused direct or asynchronous I/O is logged once.

## Footers

A takedown must erase every old copy of a document, and keys do not find those. Without a map from documents to records, a purge rewrites the whole state.
The plan was one footer at the end of each segment, rebuilt at recovery for the open ones.

| Option | Cost |
|---|---|
| One footer, rebuilt from fingerprints in each frame | Each fingerprint is stored twice: 8 B beside a like of 18. A stream holds up to 14 million of them, and a recovery scans and writes |
| One footer, rebuilt from the records | Needs the schema, which is in the store that is being opened, and which may have changed |
| A footer for each write of 1 MiB | A search reads 256 footers a segment |
| **A footer for each commit, and for each 524,288 entries, in a chain** | Two reads for each footer. A manifest lists a segment only up to its last footer, so **a recovery rebuilds nothing** |

Under load a segment lives for seconds, and has one footer for each 2 MiB of fingerprints. One that fills over hours has one for each checkpoint, each mostly in the padding that the commit wrote anyway.

A footer has buckets of about one sector, with differences of sorted fingerprints and the indexes of their records. A full one takes 4.1 B a fingerprint, and 18 ms to encode
(`BenchmarkTakeFooter`). My first version held the lock that reads of unwritten records need for that long; now only appends wait. Its memory, up to 12 MiB for a stream, is not part of the cache's account.
Only the format of the node store has footers; [purge.md](purge.md) has their use.

## Zeroing

A zeroed frame keeps its length and gets an even first byte, which no checksum has, so a scan can skip it. The plan had let zeroed frames break the scan. The markers are synced before the
contents are overwritten. Without that sync, a crash leaves a frame that is neither intact nor marked, and the crash test fails.

| Hazard | Answer |
|---|---|
| A damaged length would zero a neighbor | The length comes from the footer |
| The segment was removed, and its number reused | A `Record` names the file, not the number |
| `cluster init` links the segments of several replicas | `ErrMustRemove`: the purge cleans that segment instead |
| A tail after a crash could not be truncated, and no footer lists it | `ErrMustRemove` |
| A footer is damaged | `ErrCorrupt`, never a shorter list |

Zeroing rewrites sectors that also hold live records, with the same bytes for those. It assumes that a power loss leaves a sector old or new, which appends never had to assume.
