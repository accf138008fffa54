# The memory of `restore` grew with the resident index

**Found by** an independent test.

**Symptom.** On one core, `restore` took 91 MiB for 0.5 million documents and 183 MiB for 9.1 million, about 11 bytes for each. The manual allows a constant 160 MiB.

**Cause.** A restore changes the status of the change stream and the membership, so it opened the imported store, which loads its whole resident index.

**Fix.** `store.UpdateKeys` loads only the partition of each of those two keys, and joins the result with the unloaded partitions. That store runs no cleaner and removes no segment.
The same test now has peaks of 95 and 104 MiB, in one run each.

| Rejected option | Obstacle |
|---|---|
| Load the two whole trees | The change stream has about 2 GB at its default retention |
| Change the two entries while they are imported | The importer accepts only the certified root, which is what verifies the backup |

**Cost.** None. The root and the files' format are the same.

**Still open.**

- The manifest and the list of partitions stay in memory. The 9.1 million documents have 821 subtrees, so 2 billion have about 180,000. A synthetic import of 200,000 took 310 MiB, followed by `UpdateKeys`.
  That extrapolates to about 400 MiB on one core, in place of 22 GB, and to more than 160 MiB from about 400 million documents on. A constant bound needs a streamed manifest and state record.
- The replay of an archive's blocks and takedowns needs all trees, so it still loads the whole index. Its cache is [in addition to that](replay-had-no-cache-beside-a-large-index.md).

**Tests.** `TestUpdateKeysEqualsACommitOnTheWholeIndex` and `TestUpdateKeysLoadsOnePartitionAndRefusesOtherChanges` in internal/store/nodestore.
