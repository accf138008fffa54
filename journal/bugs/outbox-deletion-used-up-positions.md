# Each deletion of an outbox used up a position

**Found by** a reading of the code in an independent test.

**Symptom.** An app that deletes its outbox at each sign-out took another of the account's 1,024 positions each time.

**Cause.** A new outbox always had a new position, and nothing deletes an old one.

**Fix.** An outbox without pending entries passes its position on.
`Restart` and a `Delete` that discards entries still take a new one, because a copy of the storage or an attempt in flight may move the old one.
Deleting that would make its first write valid again, and a backup of the storage would apply its entries twice.

**Cost.** After a restore of the cluster, an outbox that was deleted while it was empty still diverges once.

**Test.** `TestDeletionOfAnEmptyOutboxUsesUpNoPosition`.
