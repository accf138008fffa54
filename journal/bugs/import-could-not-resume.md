# A killed import could not repeat its last batches

**Found by** an independent test of schemas and execution.

**Symptom.** With the lines `a: first`, `a: second`, `b: first` and a unique index, every resume after a kill failed at a line that the first run had written.

**Cause.** A resume repeats the batches after the checkpoint, and assumed that this is harmless. `a: first` then collides with `b`. So does a
document with the later deletion of its owner.

**Fix.** Such batches are now [sent alone](import-batches-overtook.md), so at most one is in doubt, and it starts at the checkpoint. If it is rejected
for either reason, it is sent again without the lines that a later line of it replaces or deletes. What remains sets each document to its
final value, which changes nothing if the batch was written. If that fails too, the first rejection is reported.

Resolving the write ids in the checkpoint works for only 2 minutes. Ending a batch at each repeated key can leave one line in each.

**Test.** `TestImportRepeatsABatchThatWasWritten`.
