# A deletion above the work limit blocked its account's deletion (partly open)

**Found by** a review of the cost of [the limit](unbounded-deletion.md). It was listed as a known issue.

**Symptom.** On a schema of the first version, 100 notes pinned a note of 128 KB in 12 indexes. The deletion of its owner stayed `running` until an admin lowered `pin_limit`. Under `finish_deletions`, so did all others.

**Cause.** A deletion rewrites all pins of its document in one step, and a step has a limit of 144 MiB.

**Fix.** Under rules version 5, the blocked step starts a rebuild of those pins, and the next step deletes the document while writes maintain none. [large-deletions.md](../large-deletions.md) has the options.

**Cost.** That collection has no pins for two scans, so its proofs are larger. The document's copies stay in the entries until the first scan ends, and so do those of any takedown meanwhile: an independent test found 1,200 copies of each in a backup from that time, and none in an answer, in an archive's snapshot or after the purge.

**Open.** No rebuild starts if the schema exceeds the bound even without those pins. A single `delete` or `takedown` above the limit is still `too_expensive`.

**Tests.** `TestDeletionAboveTheWorkLimitFinishesWithoutASchemaChange`, `TestDeletionAboveTheLimitRebuildsThePins`, `TestRulesVersion4StartsNoRebuildOfPins`, and `TestKnownIssueDeletionIsBlockedIfItsSchemaExceedsTheLimitWithoutPins` for the open part.
