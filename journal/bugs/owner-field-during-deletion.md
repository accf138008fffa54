# A deletion was done with documents left after a change of owner field

**Found by** an independent test of resource use. `owner_field` changed while a deletion scanned the collection, and the account was proven deleted with 10 of its
20 documents left.

**Cause.** The scan kept its position and read the new field. A collection that gained an owner field, or an indexed one, was not visited again at all.

**Fix.** Under rules version 3, a new owner field plans the task `finish_deletions`, which scans the collection and deletes each document of an account that is
deleted or being deleted. No deletion becomes `done` while such a task remains. An account that is deleted after the change uses the new field from its start.
As a task, it shows in `--dry-run` and `status`, `--wait` waits for it, and another change of the field restarts it. Refusing the change during a deletion
would not have covered [the deletions that are done](owner-field-after-deletion.md).

**Cost.** Each change of an owner field scans its collection, and running deletions wait for that.

**Test.** `TestDeletionIsNotDoneBeforeItCoversANewOwnerField`. One of my first cases removed the field and then set it again. It failed because the deletion
rightly ends while the collection has no owner field; the task then deletes the documents, as the other entry's test shows.
