# A restarted survivor's backup lacked writes that it had executed

**Found by** an independent test of old and lost disks.

**Symptom.** Three of four disks were lost and the survivor restarted. `backup` succeeded with the checkpoint at height 4, while the replica had executed
height 52. The 20 acknowledged posts in between were gone after the restore.

**Cause.** A certificate was stored only with a checkpoint. After a restart the replayed blocks had none, so the replica offered its checkpoint, and nothing compared that with the log.

**Fix.**

- `data/certificates` is a ring of the 32 newest certificates. A replay attaches them to its roots. Such a root can be checkpointed and copied, but is not served.
- A root with the newest known certificate stays in memory until a checkpoint has it. Before, it was dropped when later blocks had replaced enough pages.
- A backup waits for the replay, and then for up to 5 s for the certificate of the last write in the log. If the log, committed or not, still has writes above the
  root, the replica answers 409 with their number and heights. It also refuses if it has the certificate of a later, different state, as after the loss of its log. `--allow-loss` overrides both.

| Option | Verdict |
|---|---|
| Store only the newest certificate | The log's commit index becomes durable with the next block, so after a crash the newest certificate is usually one block beyond the replay |
| Sync each certificate | A third sync for each block, and the window remains: another replica acknowledges the write first |
| Back up an uncertified root | `restore` could verify nothing |

**What remains.** The writes of the last block before a crash, or of the last second before a power loss, may have no certificate on the survivor. The command then fails and names them.

**Tests.** `TestBackupOfARestartedSurvivorHasTheWritesAfterItsCheckpoint` and `TestBackupThatWouldLackLoggedWritesIsRefused` in tests/operations,
`TestCertificateFileKeepsTheNewestUndamagedCertificates`, and `TestExecutionWithoutCertificatesExpiresTheServedRoot`.

**Cost.** A file of 128 KiB, a 4 KiB write for each certificate, and a sync every second or 16 certificates, off the write path. If the cache is full after a restart of all
replicas, execution can wait for one checkpoint. Neither was measured.
