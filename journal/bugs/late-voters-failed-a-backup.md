# Voters that returned during a backup's checkpoint could fail it

**Found by** reading, in an independent test. It was not reproduced on real processes.

**Symptom.** Two voters are down when a backup starts, and return while its checkpoint is written. The backup fails with "may lack acknowledged writes", although the others have confirmed its state.

**Cause.** The [survey](../backup-completeness.md) was evaluated again after the checkpoint. By then the two had answered, with the heights of writes that began after the backup.

**Fix.** A survey that has ended successfully holds for that state and every later one. It is evaluated again only for an earlier state, which a full disk can cause.

**Cost.** None.

**Test.** `TestFinishedSurveyIgnoresLaterAnswers`.

The same lead noted that a backup waits at most 16 s for its replica's state sync. It then fails with that replica's state as the cause and writes nothing, so that is no bug.
