# After a power loss, one slow clock delayed the election by 30 s

**Found by** an independent test of [the fix for several old disks](several-old-disks.md), which caused it.

**Symptom.** Four voters lost power, the leader last, so it had the longest log. It restarted with its clock 1 h behind. The other three were a quorum, but ten new heights took 33 s instead of 3 s.

**Cause.** Since that fix, the startup check refuses every candidate whose log is behind that of a reachable voter, for up to 30 s. So only the voter with the slow clock could win, and only by a nomination,
because its ordinary campaigns are refused for its clock. It executes no block that is ahead of its clock, so it lagged, and a lagging voter ignored nominations. A voter with a fast clock that lagged for another reason did the same.

**Fix.** A lagging voter accepts a nomination if two others refuse its clock. It then proposes no block and transfers the leadership, which needs no execution. The same case now takes about 3 s.
A lagging voter with a right clock still ignores nominations, since its ordinary campaign wins 1 s later.

With three voters, the quorum after a power loss is all three, so a slow clock still stops commits: see [Wrong clocks](../../docs/replication.md#wrong-clocks).

**Cost.** None known. No message or format changes.

**Test.** `TestPowerLossRecoversBesideALongerLogOnALaggingVoter` in the consensus simulation, with 4 to 6 voters and clock offsets of -1 h, -10 s, 0 and 1 h. The longest of 1,080 recoveries (`-trials 30`) took 1.8 s.
