# A survivor cannot supply its last certified block (open)

**Found by** an independent test of backup and restore.

**Symptom.** All four voters were killed just after a receipt, and two disks were lost. `backup` failed although the survivor had the block and its certificate,
and `--allow-loss` lost the write.

**Cause.** The replay ends at the stored commit index, which becomes durable with the next block.

| Option | Result |
|---|---|
| Store the commit index at once after each block with a payload | Built. The script kept the write in 3 of 3 attempts. But it adds a log sync to each such block, and `TestGradualPartitionLeavesExactlyAQuorum`, which passes without it, had gaps of 3.2 and 3.3 s against its limit of 3 s. A receipt can also still precede that sync. Not kept |
| Take the certificate as the commit index | Not built. A header has no Raft term or index and no hash of the writes. Only executing the entry would show that it is the certified block, and a replica must not execute an entry that may be uncommitted |
| Store the Raft position with each certificate | Not tried. It changes `data/certificates`, and gives recovery a second source of the commit index |

**Test.** `TestKnownIssueBackupOfASurvivorLacksTheLastBlock`.
