# Two old disks lost a write that a running voter still had

**Found by** a review of the documented limits. The fault model excluded a second old disk, and `--lost-voters` beside one.

**Symptom.** One of four voters was stopped, and the others acknowledged a write. Two of them then started from older copies, together with the stopped one, while the intact voter answered a moment later.
The three certified another block at that height, and the intact voter stopped as diverged. So did one old disk among three voters whose intact one was declared lost. Both showed on real processes, and in
the simulation with 3, 4, 5, 6 and 10 voters, each with the first seed.

**Cause.** The start-up check ended with the first answers that were safe for one old disk, and ignored later ones. It also took only commit positions, so it missed a block whose commit the intact voter had not stored.

**What is possible.** Take six voters, of which C and D are down and the others start. If A and B have old disks and E and F were stopped earlier, only C and D have a write. After a power loss that has destroyed C and D,
the four see exactly the same. A rule that is safe for any minority of old disks must therefore wait for all voters after a power loss, or for all but one of an even count.

| Option | Why not |
|---|---|
| That rule, without a timeout | 60 voters would not return from a power loss with two dead hosts. |
| A quorum of unconfirmed voters needs the vote and the acknowledgement of every reachable one | A voter with a slow clock or a long catch-up is reachable and acknowledges nothing. A campaign is also shorter than a slow link's round trip. |
| The voters copy the longest uncommitted tail | It needs no election by its holder, but 999 voters would fetch it from one. |
| Refuse candidates behind any reported tail, without an expiry | A holder that dies, or whose disk is full, halts the cluster. |
| Skip the wait at a first start | A copy of the directory from before that start looks the same. |

These were rejected by reasoning, not by runs.

**Fix.** An answer says whether its sender is confirmed, where its log ends, and how many changes of the members it has. A quorum signs each acknowledged write, so the answers of confirmed voters that meet every
majority are conclusive, and the check ends as before. Otherwise:

- The check waits for all voters, for up to 5 s from the moment at which it would have ended. A voter that is only declared lost is awaited too. One that is still opening its files says so, and gets up to 30 s.
- Until it has a leader, the replica keeps asking the silent ones. A first answer with a later term resumes the check.
- It supports no candidate behind the log of a voter that has answered within 5 s, for up to 30 s. `status` gives that as its reason.

**Wrong guess.** I first called the answers conclusive only once the log had reached their commit position, because an old log may have other voters. That delayed the vote of each lagging voter beside a
stopped one, which `TestNoSupportForALogBehindTheAnswers` showed. The count of changes asks the same question exactly.

**Cost.** A start of half of the voters or more takes 5 s longer if a voter is down: a power loss, an upgrade, a first start, or a start with `--lost-voters`. It takes up to 30 s longer if a voter's start hangs, or the only one with the
longest log answers but cannot store a term. An answer has three more fields. A failover and the restart of a minority are unchanged.

The wait changes the random draws of every simulation. The two tests of the loaded partition name seeds, and the [known miss](../failover-writes.md#still-open) moved from seed 47 to seed 28 (3.06 s without a certificate).
A flag that skipped the wait first kept those seeds, until [a range of seeds replaced them](../eased-tests.md#the-loaded-partition).

**Still open.** The write is lost if every voter that has it stays unreachable for those 5 s (`TestKnownIssueOldDisksLoseTheBlocksOfAnUnreachableVoter`), or exceeds the 30 s.
[Old disks beside a running leader](old-disks-gave-up-their-ids.md) halted the cluster for another reason.

**Tests.** `several_old_disks_test.go` in the simulation and in tests/operations, and `TestInconclusiveCheckWaitsLongerForAVoterThatOpensItsFiles`.

A replica rarely logs that its disk is old. That is no bug: an old disk looks like an ordinary restart, the rules above apply to both, and no document promises such a line.
