# The only voter never led again after a crash during a promotion

**Found by** an independent test of membership changes.

**Symptom.** It crashed after storing the configuration entry and before storing its commit. Both replicas then reported `serving`, and no block was committed.

**Cause.** The [quorum gate](old-disk-with-odd-voters.md) needs the vote of the replica whose promotion is uncommitted. A candidate asked that replica by repeating the library's request, and
the library of a sole voter sends none.

**Fix.** A sole voter builds that request itself.

**Test.** `TestChangeSurvivesACrashOfAllAtAnyTime` crashes 1 to 4 voters at each 0.5 ms around a promotion, a replacement and a removal. Without the fix, only the two cases of one voter fail.
