# A purge zeroed records of a view that was being opened

**Found by** a review of the order of steps in `OpenView`.

**Symptom.** An export, a backup or the source of a state sync that started during a purge's last checkpoint failed with `store is corrupt`, once the copies of the zeroed records had left memory. The replica then rewrote an intact segment.

**Cause.** `OpenView` retained the checkpoint, decoded its partitions, and only then listed the view. A purge that replaced the checkpoint in between did not wait for that view. The window grows with the number of partitions.
It did no harm while purges only unlinked files, which a retained checkpoint keeps open.

**Fix.** A view is listed before it retains a checkpoint.

**Test.** `TestPurgeWaitsForAViewThatOpensDuringItsCheckpoint`.
