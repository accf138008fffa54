# A pruning beside another one reported damage

**Found by** an independent test, by a model.

**Symptom.** About 1 in 100 of overlapping `archive snapshot` commands exited with "the archive is damaged: object snapshots/N is missing". The archive was intact.

**Cause.** The other command's pruning had deleted that expired index between this one's listing and its read.

**Fix.** After such an error, `Prune` lists the indexes again, and starts over if one is gone, as [`archive verify` does](archive-misreported-concurrent-changes.md).

**Test.** `TestPruningAcceptsAnIndexThatAnotherPruningDeletes`.
