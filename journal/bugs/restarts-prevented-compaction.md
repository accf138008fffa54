# A replica that restarted often never compacted its log

**Found by** an independent test of restarts and rollbacks.

**Symptom.** A replica that restarted every 50 s still had a taken-down post in its log after 403 s. Its peers had erased it after 102 s.

**Cause.** The log was compacted only to a checkpoint that was `log_retention` older than the newest, and the list of checkpoints was in memory.

**Fix.** At its start, a node reads its log up to its checkpoint in the background, and takes one position for each quarter of the retention as a candidate. It then compacts for that checkpoint at once.
The candidates alone would not do for a replica that restarts within `checkpoint_interval`: its only checkpoint is written at the shutdown, when the log has already closed.

**Test.** `TestRestartsWithinTheRetentionDoNotPreventCompaction`.

**Cost.** A start reads that part of the log a second time. The replica does not wait for it.
