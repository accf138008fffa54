# An outbox that had filled the storage could not be deleted

**Found by** a reading of [the fix for deletions](outbox-deleted-entries-return-after-a-power-loss.md).

**Symptom.** `Outbox.Delete` failed with `ErrStorageFailed` and freed nothing.

**Cause.** It saves an empty head before it removes the entries.

**Fix.** If that save fails, it removes the entries, the last one first, and saves again. It still succeeds only once the head is durable.

**Cost.** A `Delete` that fails can have removed the last entries, or all. `Flush` reports those as damaged. An independent test found that offline.md omitted this, which it now states.

**Test.** `TestOutboxThatFillsTheStorageCanBeDeleted`.
