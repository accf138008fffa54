# An epoch of one voter never ends

## The problem

An old copy of the first voter's directory, from when it was the only voter, forked a cluster that had grown since. Two rounds of fixes
([1](bugs/old-disk-forked-a-grown-cluster.md), [2](bugs/sole-voter-asked-one-peer.md)) made the copy find the real cluster whenever a member can reach it. With the others down,
a new client still got a verified answer without an acknowledged write. That is one old disk among four voters, which the fault model promises to tolerate.

The earlier argument holds: the copy has exactly the files and inputs of a one-voter cluster that restarts, and a client that knows only epoch 0 has nothing to compare with.
But it concluded that no fix exists, and assumed that such growth must exist.

## The invariant, and the rule that follows

**No single directory is a whole quorum of an epoch that has ended.** "Ended" is enough, because `cluster.json` and saved sessions never expire, so some client may trust any past epoch.
A quorum is above half of the voters, so a quorum of 1 means exactly one voter. The rule is therefore: while there is one voter, the voters do not change.

| Case | Decision | Why |
|---|---|---|
| Promote beside a sole voter | Refused | The reported fork |
| Replace the sole voter | Refused | The same fork, and worse: the replaced voter may be the very machine that comes back. To move it, copy its directory |
| Shrink from two voters to one | Allowed | The ended epoch needs two keys. It is the only way to drop a voter from a pair without a spare machine |
| Grow again after that | Refused | A client may have followed the epochs to that of one voter. The rule tests the present voters, not the genesis |
| `--quorum 1` with more voters | Already refused | It is no majority |
| Add or remove a non-voter | Allowed | It signs nothing, and no epoch ends |
| An earlier release recorded the promotion | It takes effect, also after the upgrade | The rule judges the request, under rules version 4. `Configuration.Apply` does not have it, so rosters, logs, backups and restores of such clusters stay valid |
| That cluster changes again | Allowed | It has two voters or more. One whose sole voter was replaced has one, and is bound |

Shrinking to one voter has become irreversible, and `remove` followed by `promote` was a way to replace one of two voters. So that removal now needs `--quorum 1`, as other odd counts need `--quorum`.

The commands check the rule before they sign anything, because a receipt has only the status `invalid_membership` and cannot name the way out.

## Options

| Option | Outcome |
|---|---|
| A new key at the growth | The copy holds the old one |
| A longer wait at a sole voter's start | It moves the limit, and slows every restart |
| A sole voter waits for its non-voters | The copy can predate them, and one stopped non-voter would halt the cluster |
| Ship a new `cluster.json` after the growth | It protects only the clients that get it, and nothing enforces that. A new cluster id does the same and fails closed |
| Only document it | The fork stays within the stated fault model |
| **Refuse, and grow through `cluster init --backup`** | Chosen. It costs an outage, a new `cluster.json` and a new `admin.key`, once |

The 2 s wait and the membership queries of a sole voter stay, since clusters that earlier releases grew still need them. For those, the fork remains an assumption in docs/promises.md.

## The way out

`backup` needs a running replica, so "back up, then stop" loses the writes between the two. The documented steps first restart the voter on a client port that nobody knows, with the non-voters stopped, since they forward writes.
`TestSoleVoterMovesToANewClusterWithEveryAcknowledgedWrite` follows them under a writer. A directory of 57db603 with 28,869 documents, moved by these steps, gave the same export apart from the key of `admin`.

## The other cases without a general fix

| Case | Check of the argument | What remains |
|---|---|---|
| A quorum needs a voter with a wrong clock | It holds. Such a voter cannot distinguish its own error from a lying leader and another wrong clock, and following those would certify a false time. It also needs more than a minority of faults: with four voters, one stopped and one wrong clock | An assumption. `TestKnownIssueQuorumWithASlowClockCommitsNothing`, `TestKnownIssueQuorumWithAFastClockCertifiesNoNonce` |
| A sole voter certifies a future time | It holds for a start, where a wrong clock equals a long downtime. Counting suspended time would only let a running voter refuse a step permanently, and so also the correction of a slow clock. But the data need not wait: the halted voter supplies a backup, and a new cluster starts at timestamp 0 | An assumption. `TestKnownIssueSoleVoterStampsBlocksWithALastingWrongTime`, `TestNewClusterRecoversTheDataOfASoleVoterThatCertifiedAFutureTime` |
| A restore without the keys of a quorum | It holds. Whatever fewer keys could make clients accept, fewer dishonest voters could too | An assumption. `TestKnownIssueRestoreNeedsTheKeysOfAQuorum` |
| A sole voter is rolled back, and never grew | One of one is no minority. [A running non-voter now exposes it](bugs/sole-voter-ignored-its-non-voters.md) | An assumption |

## Tests whose set-up changed

The tests of grown clusters still grow from one voter, under rules version 3, by writing the change as the earlier command did (`grown_cluster_test.go`). So do the three of `outdated_manifest_test.go`.

Two reproduction scripts grew or replaced a sole voter with the commands, and are ported:

- The old disk that forks a grown cluster is `TestOldDataOfTheFirstVoterDoesNotForkAGrownCluster` and `TestOldDirectoryOfTheFirstVoterLearnsOfTheRunningVoters`, which grow to two voters where the script grew to four.
- The deadlock at the end of an epoch is `TestNewVoterFetchesTheEndOfTheEpochFromTheReplacedVoter`, now with one voter and with two.
