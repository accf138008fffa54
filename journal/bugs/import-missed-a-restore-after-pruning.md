# `import` missed a restore once the change stream had been pruned

**Found by** an independent test of the operator's tools.

**Symptom.** With `max_changes` of 2,000, an import of 100,000 lines exited 0 after a restore had removed about 24,000 of them.

**Cause.** [The check](import-resumed-after-a-restore.md) recognized a restore by the stream's start, which the first pruned leaf replaces.

**Fix.** `restore` stores its height in a second part of the stream's status, which pruning keeps. Every proof of the stream has that leaf, and released clients read only
its first part. The Go client passes the height on in `PrunedError`. A state that this version has not restored has no such part, so earlier logs replay to the same roots.

| Alternative | Why not |
|---|---|
| Check after each receipt | One block of the import can prune past the previous check |
| Check for a jump of the height | The jump of a second restore is small, and `--height` can choose it |
| `restore_height` in `/v1/members` | It is unproven |

**Cost.** The status of a restored cluster, and each proof of its stream, has one more part of 8 bytes. All hosts must restore with the same version, or their digests differ.

**Test.** `TestRestoreDuringAnImportFailsItAfterPruning`.
