# The cleaner ignored the free space

**Found by** an independent review of the code.

**Symptom.** Replicas with equal disks would fill them together, with a quarter of their files dead.

**Cause.** The limit of garbage depended only on the live records and the cache.

**Fix.** Garbage may take at most half of the space that the live records leave, but always 5% of their size. A pass, and the segments that wait for a checkpoint, each take at most a quarter of the free space.
The free space omits the leaves that the next checkpoint has to write. I had missed those at first, and real processes then filled their disk as early as before.

One voter had 441 MB on a disk of 1.3 times that, and got 30 batches of 7 MB of replacements, about 5 MB/s. One run each:

| Version | Batches applied | Errors for a full disk |
|---|--:|--:|
| 39b53940 | 29, and then writes stopped | 25 |
| Without the unsaved leaves | 28, and then writes stopped | 35 |
| With them | 30, at 98% of the disk | 1, in a pass |

**Cost.** One `statfs` each time the cleaner wakes. On a nearly full disk it copies up to 20 bytes for each one that it frees (calculated), and asks for more checkpoints.
Commits are not slowed between passes, because the checkpoint that frees the space needs a new height. So writes can still fill a disk whose free space they would take within about half a minute, as that run nearly did.
The rule also [omitted the removed segments that stay open](cleaner-filled-a-nearly-full-disk.md).

**Test.** `TestCleanerKeepsTheFilesWithinASmallDisk`.
