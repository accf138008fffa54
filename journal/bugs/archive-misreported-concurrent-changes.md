# The archive commands misreported concurrent changes

**Found by** three independent tests.

| Symptom | Cause | Fix |
|---|---|---|
| A stored snapshot was reported as discarded | The S3 library repeated a put whose response was lost, and found the name taken | After a failed write of the index, compare the stored object with it |
| The later of two snapshots failed with "no such file or directory" | The other's pruning had deleted its temporary file | After a failed write, check whether the sequence number is taken |
| `archive verify` reported damage | A pruning had deleted the snapshot that it was reading | List the snapshots again at the end, and omit the deleted ones |

**Cost.** One more request in each case.

**Test.** `TestRepeatedWriteOfAnIndexIsNoConcurrentSnapshot`, `TestSnapshotWhoseTemporaryFileIsPrunedNamesTheOtherSnapshot`, `TestVerificationOmitsASnapshotThatExpiresMeanwhile`.
