# Limits that stay

Each of these had been declared unfixable. An independent review looked for a fix that needs no new feature and breaks no promise, and found one, for a part of the first.
An option is rejected by reasoning unless it has a result. Test names that start with `KnownIssue` omit `Test`.

## Lost data

### A sole voter on an old copy

The copy has [the files and inputs of a restart](bugs/old-disk-forked-a-grown-cluster.md), which must resume. That argument ignored the non-voters: [one that answers at the start now stops the voter](bugs/sole-voter-ignored-its-non-voters.md).

| Option | Why not |
|---|---|
| Wait for the non-voters | A stopped one would halt the cluster, and the copy can predate them |
| Stop when a request names a higher height | That is unproven, so anyone could halt the cluster. Sending certificates is a new request, and the first arrives after the voter has begun to serve |
| The session detects it | It does while the new chain is at most one height above it. After that it needs [proofs of ancestry](#two-histories) |
| A counter outside the directory | A disk snapshot or a new host takes that back too. A counter on another host is a second voter |

`witness --state` proves it afterwards. `KnownIssueSoleVoterOnAnOldCopyLosesWritesUndetected`, and `TestOldDirectoryOfTheFirstVoterForksWhileTheOthersAreDown` for a grown cluster.

### A lost log without a majority

Promise 1 covers a minority, and one of one or of two voters is none. A sole voter that continued past a corrupt log would lose acknowledged writes silently.

| Option | Why not |
|---|---|
| One of two voters copies the other's log and keeps its Raft id | It is safe for exactly two, but it is a second recovery protocol for a fault beyond the promise. `backup` and `restore` cover that fault at any count |
| A survivor stores each commit before the acknowledgement | [It broke the 3 s](bugs/backup-lacks-the-last-certified-block.md), and a voter outside the block's majority can lack it anyway |
| A backup includes the log's uncertified blocks | Nothing would verify them, and they may never have been committed |

No loss is silent: `backup` needs `--allow-loss`. `KnownIssueTwoVotersNeedARestoreAfterACorruptLog` and `TestBackupThatWouldLackLoggedWritesIsRefused`.

### A row that is copied without `$fields`

The write equals a deliberate removal, byte for byte. [Four prototypes](hidden-fields.md#a-copy-without-fields) each broke a program that follows the manual, and none stopped every loss.
`KnownIssueRowCopiedWithoutItsHiddenFieldsRemovesThem`.

## Wrong answers

### Two histories

Two quorums of 31 among 60 can share only two voters.

| Option | Why not |
|---|---|
| A default quorum of 41 | Then 20 crashes stop the certificates, and promise 1 holds for any minority |
| A proof that the session's header is an ancestor | [A new structure in the state and in each response](conflicting-certificates.md#what-remains). It detects a change of sides, and a client that stays on one side sees nothing |
| The client fetches the headers between its reads | 185 bytes a block, so 110 KB after a minute, for a feed of a few KB. A replica that has restarted lacks them, so a refusal must pass, and a dishonest one refuses |

`KnownIssueSessionAcceptsTwoHistoriesAtDistantHeights`.

### A client whose clocks all stop

[Its inputs equal those of a read without a pause](suspended-time.md). `NoncePerRead` as the default took a read from 1.2 to 160 ms, ends all reads without a quorum, which promise 5 allows, and still misses a pause before the delivery.
`KnownIssueStoppedClocksHideTheAgeOfARoot`.

### Removed voters that keep their keys

A voter that was stopped during its removal does erase its key at its next start, if it reaches any member (`TestRemovedVoterErasesItsKeyAfterMissingLaterEpochs`). Nor can intact removed voters continue their epoch:
each of its quorums has a voter that certified its end. So the case needs copies from before the removal, or dishonest holders of the keys, and no code erases those.

| Option | Why not |
|---|---|
| Keys that evolve with the height | A copy has the key of its own height, and continues from there |
| `cluster.json` expires | An app that was offline for longer stops until it is updated, and the copies work until then |
| The client asks the newest members | It knows only the old ones |

`KnownIssueCopiesOfRemovedVotersAnswerAClientOfTheirEpoch`.

### Apps on SDKs up to 57db603

They take [the order and the result type from an index](query-order-and-type.md), and [ignore the names of dropped fields](bugs/changes-omitted-a-dropped-field.md). Both are fixed in the SDKs since 39b53940, and no replica can change installed code.

| Option | Why not |
|---|---|
| Refuse all their queries | Honest replicas already refuse the ambiguous ones, and a dishonest one refuses nothing |
| A put for each document that loses a field | The stream grows by the collection for every follower, only to serve old ones |

The repository has no old SDK, so its tests show the replica's side: `TestAmbiguousQueryOrUnknownQueryVersionRequiresAnUpgrade` and `KnownIssueFollowerOfAnOldSDKGetsNoChangeForADroppedField`.

### A fork that poses as a restore

A restore needs only the keys of a quorum, so dishonest voters can make every byte of one, and [the witness](witness.md#what-remains) only warns.

| Option | Why not |
|---|---|
| Report each restore as a fork | The evidence would accuse honest voters |
| Accept a header without a parent only from height 10^12 on | The forger chooses the height |
| A restore record that the admin signs | A new format, and a restore would need `admin.key`, which is meant to stay off the hosts |
| Headers on disk, for the gap after a restart of all replicas | A new store, and a dishonest replica withholds them anyway |

`KnownIssueForkThatPosesAsARestoreIsOnlyAGap`. A gap that a later response can close [is now retried](bugs/witness-forgot-an-unlinked-certificate.md).

### Where the promises are narrower than they sound

| Case | Why |
|---|---|
| A minority's refusal of a write is no rejection | The replica does refuse, after 1 s without a leader, and keeps nothing. But it may have forwarded the write before it noticed the partition, and a dishonest one can hold a signed write until it expires. A final refusal needs a quorum. `TestMinorityRefusesWritesAndStaleReads` |
| A snapshot or a cached page is below the session's height | That is what the app has asked for, by a separate call, and neither moves the session. `TestSnapshotReadsOneHeightWhateverItsAge`, `TestCachedPageKeepsItsAgeBoundAndTheSessionsHeight` |
| Two concurrent increments of a session are unordered | An order would reject the overtaken one as `superseded`, and lose a count. It shows only at a `min` or `max`, where the app can wait for the first receipt. `TestOnlyTwoIncrementsOfOneDocumentAreUnordered` |

## Security

### A malicious voter

Ordering that tolerates *f* malicious voters needs 3*f* + 1, and so stops when a third has crashed. Promise 1 needs progress after the crash of any minority. Replacing a leader that omits a write would be
a new protocol, and would not stop one that sends two logs. `KnownIssueOneMaliciousLeaderHaltsTheCluster`.

### A relayed credential

To a replica, a peer that passes on the requests of `export --key` [looks exactly like a load balancer](admin-requests.md#what-an-independent-test-found). I expected that it could fill all 24 leases of the admins, because it can ask for 64 credentials
in each attempt. It cannot: each credential signs the request's bounds, and from 8 leases on, a request gets an existing one within its bounds. A proxy that used every credential of an export until its timeout **took 10**, for a minute.
Each further `--max-age` within `--timeout` adds one, so only values far from the defaults reach 24.

| Option | Why not |
|---|---|
| Each replica lists its public names | A new setting, and the replicas behind one balancer share theirs |
| One lease for each export | An export whose first response was lost needs a newer lease. If that replaces the earlier one, a relay can end a running export with a credential that it has kept |
| Admins share a lease from the first on | An export could then lack a write that the operator has just made |

`KnownIssueProxyTakesLeasesWithTheCredentialsOfAnExport`, which also fails above 12.

## Halts

### A sole voter's clock is ahead

At a start, a clock that is a day ahead [equals a day of downtime](sole-voter-growth.md#the-other-cases-without-a-general-fix).

| Option | Why not |
|---|---|
| Refuse a clock that is far beyond the last block | Every longer downtime would need an operator, and every smaller error still passes |
| Compare with the times of files | The same clock wrote them, before the downtime |
| Ask the non-voters | One with a wrong clock would halt the cluster |
| Advance the block time gradually | Clients would refuse the roots as stale until it has caught up |
| Go back after the correction | Clients take an earlier timestamp at a greater height for a fork, and expired writes could apply again |

`TestKnownIssueSoleVoterStampsBlocksWithALastingWrongTime`, and `TestNewClusterRecoversTheDataOfASoleVoterThatCertifiedAFutureTime` for the way out.

### An odd count of voters

With the largest minority down, a restarted voter [may be the only link to an acknowledged write](bugs/old-disk-with-odd-voters.md), and an old disk looks like an intact one. Continuing would break promise 1.
A mark of a clean stop does not help, because a copy of a stopped replica has it too. `TestOldDiskAmongThreeVotersWaitsForTheIntactOne`.

### A quorum needs a wrong clock

A voter that followed two others against its own clock [would let a malicious voter and one wrong clock certify a false time](bugs/wrong-clock-blocked-elections.md), which breaks promise 3.
The case also needs more faults than a minority. `TestKnownIssueQuorumWithASlowClockCommitsNothing` and `TestKnownIssueQuorumWithAFastClockCertifiesNoNonce`.

### A restore needs a lost key

[Keys that could restore a cluster for its clients could also forge its state](bugs/restore-needs-a-lost-key.md). Undoing the membership change does not help, because the outgoing voter belongs to the epoch that clients know,
and clients know no admin key that could sign in its place. `TestKnownIssueRestoreNeedsTheKeysOfAQuorum`.

### A halt that an earlier release left

Releases before 57db603 [stored neither certificates nor a digest of the first state](bugs/no-certified-checkpoint-deadlock.md), so nothing verifies the state that the empty voter needs.

| Option | Why not |
|---|---|
| Accept the state on which all other voters agree | They are fewer than a quorum, or there would be no halt, so they could get a false state certified |
| Replay the log | It starts from a state that is just as unverified |

The operator's copy supplies that trust, once. `TestKnownIssueHaltWithoutACertifiedCheckpointOutlastsTheUpgrade`.
