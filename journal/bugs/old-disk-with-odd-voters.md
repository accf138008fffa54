# One old disk lost a write, or halted the cluster, with an odd number of voters

**Found by** an independent test of disk rollbacks. The documents had stated the loss as a limit, and the simulation skipped the case.

**Symptom.** A bare majority of 3 or 5 voters committed blocks and was killed. One of them started from an old disk together with the minority.

- With a quorum of 2 of 3 or 3 of 5, they certified another chain within 2 s, and a verified answer lacked an acknowledged write.
- With 3 of 3 or 4 of 5, they committed other blocks at the same indexes. Neither chain had a quorum of signers, so no certificate ever formed, and nothing logged an error.

**Cause.** Two majorities of an odd count may share only one voter. The start-up check knew that, and waited for one more answer, but only for 1 s.

**What is possible.** Take three voters, of which C is down and A restarts. If A's disk is old, C may have the only copy of a write. If it is not, A and B see exactly the same.
So any safe rule waits for C here. The aim was to wait nowhere else.

| Option | Why not |
|---|---|
| Only remove the timeout of the check | Not enough. An answer can precede the entry or the vote that the old disk's last messages complete, and a witness may not know that its entry is committed. |
| Every election needs f + 2 of 2f + 1 votes | Three voters would no longer survive the crash of their leader. |
| A new Raft id at every restart | It needs a leader, so a power loss of all replicas would not recover. |
| Refuse odd counts | Growing a cluster passes through them, and such clusters exist. |

These were rejected by reasoning, not by runs.

**Fix.** A restarted voter is *unconfirmed*, and marks its votes and acknowledgements so. The candidate or leader withholds them from the Raft library (`quorum_gate.go`) until the
quorum shares a voter with every majority even without any one unconfirmed voter (`voter_sets.go`). That is a majority of an even count, f + 1 confirmed voters, or f + 2 of any kind.
Acknowledgements need the rule as much as votes do: an old disk would otherwise complete a majority for a deposed leader. The start-up check uses the same condition, without a timeout,
which keeps a rolled-back leader from leading its term again.

A voter asks the leader for its last index, and is confirmed once a later entry of that term is committed in its own log. That entry was created after the restart, and f + 1 other
voters stored it. So it follows everything that the voter had acknowledged, and no campaign from before the restart can still win.

- A quorum with every voter whose log is not lost is safe, because nobody else can know more. A replica without a Raft id now answers a query with that fact. So a power loss with a minority of empty disks still recovers.
- The rule also covers the configurations after uncommitted changes in the log. Four voters may have become five elsewhere, and 3 of 4 shares only one voter with 3 of 5.

**What failed on the way.**

- One of the first 1,500 schedules halted. A replica asked for a new id, and was then rolled back to its old one, so the quorum waited for an id that nobody had. An id now counts as lost if its predecessor takes part.
- `TestRemovedVoterKeepsItsKeyUntilTheNewVotersHaveACertificate` halted. A removal within 0.3 s of the start left three voters, one dead and one not yet confirmed. A leader now proposes a change only when its current followers are confirmed.

**Tests.** `old_disks_test.go` in the simulation, `quorum_gate_test.go`, and `TestOldDiskAmongThreeVotersWaitsForTheIntactOne` in tests/operations. The random schedules now roll back disks at every voter count,
also during changes of the voters. All of the first 15,000 pass.

**Cost.** An even count pays only during an uncommitted promotion or removal. With 2f + 1 voters:

- While f voters are down, a restart of another stops the cluster until one of them is back. So do a power loss and the first start. An operator can start a voter with an empty `data` directory, which helps once all missing voters are such. Without their keys, [`serve --lost-voters`](lost-voter-halted-an-odd-cluster.md) helps.
- A restarted voter serves one query and one block later.

Consensus messages have one more field, and their version is 2.
