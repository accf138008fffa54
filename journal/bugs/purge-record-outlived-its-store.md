# The record of the last purge outlived its store

**Found by** an independent test of access control, as a lead from the code. A replica that started with a record above its state's height never erased a later takedown below that height. The test writes such a record; it runs no state sync.

**Cause.** `purged.json` is beside the store, so it survives a state sync, which can install an older state. Takedowns between the two heights then counted as purged.

**Fix.** Before a store executes its first block, the replica removes a record that is above the store's height. An ordinary restart keeps it, because a purge waits for a checkpoint at its height.

**Test.** `TestPurgeRecordAboveTheStateHidesNoTakedown`.

**Cost.** One purge of every collection that has had a takedown, after such a state sync.
