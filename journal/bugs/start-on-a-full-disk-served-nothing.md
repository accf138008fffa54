# A replica that started on a full disk served nothing, and its status hid a full disk

**Found by** an independent test.

**Symptom.** After a restart on a full disk, a replica stayed in state `recovering`. A running one reported only `catching-up` once its root was 3 s old, which also failed `TestReplicaRecoversFromAFullDisk` now and then.

**Cause.** A replica serves only after it has joined consensus, which writes the log. The status replaced the reason with that of the root's age, and a checkpoint cleared the log's.

**Fix.** `data/log/reserve` keeps 1 MiB, of which each start lends the log half. The replica takes the rest back once it serves. One whose log fills during its catch-up waits, and no longer restarts each second.
The status appends the errors of the log and of the checkpoint in every state.

**Cost.** That space. Each start on a full disk uses a few KB of it for good.

**Open.** A replica that has missed more of the log than the loan cannot catch up, and must not answer before that: `TestKnownIssueReplicaThatIsBehindOnAFullDiskServesNothing`. Reads still pause for the restart when space returns.

**Test.** `TestReplicaThatStartsOnAFullDiskServes`.
