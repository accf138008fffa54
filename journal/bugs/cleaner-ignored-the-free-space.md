# The cleaner ignored the free space

**Found by** an independent review.

**Symptom.** Replicas with equal disks would fill them together, with a quarter of their files dead.

**Cause.** The limit of garbage depended only on the live records and the cache.

**Fix.** Garbage may take at most half of the space that the live records leave, but always 5% of their size. A pass, and the segments that wait for a checkpoint, each take at most a quarter of the free space.

**Cost.** One `statfs` each time the cleaner wakes. On a nearly full disk it copies up to 20 bytes for each one that it frees (calculated), and asks for more checkpoints.
Commits are not slowed between passes, because the checkpoint that frees the space needs a new height. So fast writes can still fill a disk that has little left.

**Test.** `TestCleanerKeepsTheFilesWithinASmallDisk`.
