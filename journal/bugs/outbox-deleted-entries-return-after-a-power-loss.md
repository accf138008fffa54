# The entries of a deleted outbox returned after a power loss

**Found by** an independent test.

**Symptom.** On an ext4 image, three discarded posts were pending again, and were sent.

**Cause.** `Outbox.Delete` committed by deletions, which a storage need not make durable.

**Fix.** It commits by saving an empty head. `ClearSession` still only deletes: a session that returns is as safe as it was.

**Cost.** Two small records stay in the storage.

**Test.** `TestDeletedOutboxStaysEmptyAfterAPowerLoss`.
