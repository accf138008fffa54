# A survivor could not supply its last certified block

**Found by** an independent test of backup and restore.

**Symptom.** All four voters were killed just after a receipt, and two disks were lost. `backup` failed although the survivor had the block and its certificate,
and `--allow-loss` lost the write.

**Cause.** The replay ends at the stored commit index, which becomes durable with the next block.

| Option | Result |
|---|---|
| Store the commit index at once after each block with a payload | Built. The script kept the write in 3 of 3 attempts. But it adds a log sync to each such block, and `TestGradualPartitionLeavesExactlyAQuorum`, which passes without it, had gaps of 3.2 and 3.3 s against its limit of 3 s. A receipt can also still precede that sync. Not kept |
| Take the certificate as the commit index | Not built. A header has no Raft term or index and no hash of the writes. Only executing the entry would show that it is the certified block, and a replica must not execute an entry that may be uncommitted |
| **Store the last committed Raft entry with the certificates** | Chosen. It adds no sync. The script kept the write in 9 of 9 attempts |

**Fix.** One more slot of `data/certificates` has that entry's index and term, and the term of its commit. The replay continues to it if the log has an entry with that index and term,
which by Raft's log matching is the same one. A checkpoint above the stored commit index is used in the same way.

**Cost.** One more unsynced write of 4 KiB for each block, off the write path. Not measured.

**Limit.** A survivor may not have stored the block, its commit or its certificate when another replica gives the receipt. Its disk then holds no certified state with that write, so `backup` fails
and names the writes that its log has.

**Tests.** `TestBackupOfASurvivorHasTheLastCertifiedBlock`, `TestCoreStartsAtACommittedEntryOnlyIfTheLogHasIt`.
