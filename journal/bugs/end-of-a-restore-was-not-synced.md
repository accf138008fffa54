# The end of a restore left a directory, or gave wrong advice

**Found by** an independent test, on a file system that keeps only what was synced and fails chosen syncs.

**Symptom.** A power loss after a restore brought back a `.proofjoin-temporary-*` directory in `data/log`, which nothing removed. If the last sync failed, `restore` said that the same command continues it, and that command refused the restored data.

**Cause.** Only the replica's directory was synced after the removals. And the last sync follows the removal of `restore.json`, without which a restore is complete.

**Fix.** Each removal is synced before that of `restore.json`. If no such file remains after an error, the message says to start the replicas, which repeat that sync before they open their data.

**Cost.** Three syncs for each replica.

**Tests.** `TestRestoreSyncsTheRemovalOfItsTemporaryDirectoriesBeforeThatOfItsIntent`, `TestRestoreWhoseLastSyncFailsSaysToStartTheReplicas`.
