# A snapshot held a takedown in a dropped index

**Found by** an independent test.

**Symptom.** A snapshot during `clear_tree` had the text of a document that was taken down after the drop.

**Cause.** A takedown changes only what the active schema maintains, and a snapshot stores every tree of its certified root.

**Fix.** The replica offers no state that has both a task that removes dropped data and an erasure since the previous snapshot. The command waits, and names the tasks. [The other options](../archive-coverage.md#a-takedown-during-a-drop) were worse.

**Cost.** Such a snapshot starts only after those tasks, and up to a minute later. It fails if the certificates stop meanwhile. `backup` is unaffected.

**Test.** `TestSnapshotHoldsNoTakedownOfADroppedIndex`, `TestSnapshotWaitsForASchemaChangeOnlyWhileTheStateAdvances`.
