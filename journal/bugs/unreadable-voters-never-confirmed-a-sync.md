# Three voters with damaged states could not sync from the fourth

**Found by** the runs with bad sectors in [index-parity.md](../index-parity.md).

**Symptom.** Three of four voters could not open their states, and the fourth was intact. Every sync failed with `1 of 3 other voters confirm the log position`, although all four logs were intact.

**Cause.** Such a replica alternated between an attempt to open its state, which takes at least 5 s and ran without a consensus node, and one attempt of a sync, which fails within milliseconds.
Only a running node confirms a position, so two of them had to be in those milliseconds together.

**Fix.** The node keeps running, and the loop of the sync tries the replica's own state between its attempts.

**Cost.** A state that has become readable, or whose damage is in a leaf, is opened twice if no peer can supply one. The attempts log `the state is still unreadable`, and no longer count in `recoveries_total`.

**Test.** `TestVotersWithUnreadableStatesSyncFromTheLastIntactOne`.
