# A non-voter could disturb ordering

**Found by** a review of the documents: only voters are assumed honest, but a limit said that any member can disturb ordering.

**Symptom.** A mock member with a non-voter's keys sent one heartbeat with the term 1,000,000, and the real voters adopted that term. In the scripted core, its appends and its responses to fetches entered a voter's log
as committed, and its request for a Raft id went before its own removal. A router also delivered its messages under a voter's index.

**Causes.** Consensus did not look at the role of a sender. And any relay could state any sender.

**Fix.**

- The relay knows the members that have never been voters. It routes messages between voters around them, and drops one that claims to have come through them.
- It marks their own messages. A voter takes from those only what affects the sender alone (`admitFromNonVoter`), and ignores their signatures and refusals of writes.
- A voter fetches blocks only from voters. So every other attempt of its state sync uses only voters, whose retained log it can use.

The roles come from `members.json` and not from the log's configuration. A replica that lags must accept a leader whose promotion it has not stored, and it learns that file from proofs.

**Rejected, by reasoning.** A signature or a MAC from end to end would also protect non-voters. But relays merge equal messages, which a tag for each sender or receiver prevents, and a non-voter could still drop the votes that it relays.

**Tests.** `TestNonVoterCannotActAsALeader` on real processes, `TestNonVoterChangesNoTermAndNoLog`, `TestNonVoterCannotDelayItsRemoval`, `TestNonVoterCannotSendAsAnotherReplica` and
`TestAllMembersAreReachedThroughVotersAlone`. The random schedules run with the same routes.

**Cost.** None without non-voters. With them, voters may open extra links to each other, and the first block on such a link can be late. A non-voter no longer connects voters that a partition separates.

**Still open.** A malicious voter can halt the cluster, since Raft trusts its voters. [A later change](../non-voters-as-leaves.md) protects non-voters from each other.
