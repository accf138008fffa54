# Ten bad sectors on each voter halted a cluster under writes

**Found by** an independent test that killed four voters under 500 edits a second, and overwrote random sectors of their states.

**Symptom.** None served again, and only a restore would have helped.

**Cause.** Each voter stops at another checkpoint, so a leaf that changed between those has one copy. Only the index had parity, and one bad sector in its header disabled that.

**Fix.** Every write of a segment has [Reed-Solomon parity](../leaf-parity.md) with two headers. All of 60 restarts then recovered.

**Cost.** 5.6% of disk space, 4 to 7% of the written bytes, and no measurable CPU time. A purge reads and writes 48 KB more for each stripe in which it zeroes a record, and syncs three times in place of two.

**Tests.** `TestLeafVersionThatNoPeerRetainsIsRepaired`, `TestSoleVoterRepairsBadSectorsFromParity`, `TestParityRestoresTenRandomSectorsBesidesEitherHeader` and `TestZeroingReplacesTheParityAndReadsOnlyWhatChanges`.
