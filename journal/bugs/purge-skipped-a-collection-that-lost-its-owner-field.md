# A purge skipped a collection that lost its owner field during a deletion

**Found by** an independent test of access control, as a lead from the code. In a state test, an account's deletion removed documents, `owner_field` was removed, and the deletion ended without listing the collection for a purge.

**Cause.** `finishAccountDeletion` marks only the collections that have an owner field at its end.

**Fix.** Under rules version 3, the schema change that removes an owner field marks that collection.

**Test.** `TestPurgeCoversACollectionThatLosesItsOwnerFieldDuringADeletion`.

**Cost.** One purge of the collection after each such change, also if no deletion runs.
