# Do the regression tests detect their bugs?

**Problem.** The wrong answers, data faults and halts of cc41a0b were fixed with new tests, but several of those tests had never run against
cc41a0b. Others had been changed together with the code that they check. A test that passes on the broken build protects nothing.

## Each bug's test on cc41a0b

Each test was copied into cc41a0b from the commit that added it, with the package paths of that time. "Ported" says what else had to change.
The faults are kinds of `faultcheck run`; [fault-check.md](fault-check.md#membership-changes-false-block-times-and-heavy-clients) has their runs on cc41a0b.

| Bug | Test | On cc41a0b |
|---|---|---|
| A leader freezes block time | `lie-time-frozen`, `-slow`, `-lagging` | 803, 699 and 116 stale answers. `TestLateBlocksWithNoncesGetNoCertificate` needs a hook that cc41a0b lacks. |
| Headers of retired voters stay cached | `TestPostDatedHeaderOfRetiredVotersIsRefusedAfterTheEpochChange` and the two tests after it | All three accept the stale root |
| One endpoint deceives a slow clock | `TestSingleEndpointCannotGiveOldRootsToANewClientWithASlowClock`, `lie-old-root-one-endpoint` | Accepted, by 8 of 8 clients in the fault |
| Go accepts any byte as a cursor's bool | `TestBoolComponentIsZeroOrOne` | The bytes from 2 on decode |
| The demo page stays "verified" | "without a server, the page ages its root…" in `browser.test.ts` | It never says that the page is out of date |
| `restore` and `check` stop at a missing directory | `TestRestoreAndCheckContinueAfterAnAbsentReplicaDirectory` | Only replica 0 is checked, or none |
| An export that no import accepts | `TestEveryWrittenDocumentSurvivesExportAndBothImports` | The import refuses a `json` field |
| Import breaks invariants | `TestBothImportsRefuseWhatBreaksAnInvariant`, `TestImportOfTheSignersAccountKeepsItsRecoveryKeyAndSetsNoLimit` | Both imports accept all three inputs; the second test fails on the write limit, before it reaches the recovery key |
| A rewrite changes a row | `TestRowThatIsWrittenBackIsUnchanged` | Its `unchanged` condition is refused |
| | `TestWriterKeepsTheFieldsThatItDoesNotKnow`, ported with a put for the update | The older client erases the field |
| | "a row that is written back keeps the text…" in `cluster.test.ts`, ported likewise | `…6789` reads as `…6800`, and the condition fails |
| A getter of the wrong type | `TestGetterAcceptsOnlyAFieldOfItsType`, ported without two newer getters | No panic |
| A new non-voter makes backups useless | `TestBackupFromBeforeMembershipChangesIsRestorable` | "use a backup taken after the last change" |
| A replacement passes through five voters | `TestReplaceNeverChangesTheVoterCount` | Not run: `member replace` is the fix |
| The work estimate is no bound | `TestWorkIncludesReferrersOfTheSameBlock`, `TestWorkIncludesDisplacedReferrers`, `TestLargeReferrersCannotPreventDeletion` | 526 MB apply; 15.9 MB are rewritten under a limit of 4.2; a delete is `too_expensive` |
| | `TestWorkBoundsRewrittenBytesForRandomSchemas`, ported with the block's limit for the measured work | Seed 0 rewrites 29,099 bytes under a limit of 16,384 |
| Admission counts reads | The four tests of `large_transfer_test.go` | In each, another client's write is refused as overloaded |
| The relay's message storm | `TestRandomSchedules -seed 20124 -schedules 1`, with the message budget | "message storm" at 12.7 s |
| Survivors of a removal stay `catching-up` | `member-remove-kill-after-success`, `-erasure`; `TestRemovedVoterKeepsItsKeyUntilTheNewVotersHaveACertificate` | All fail. `TestSurvivorsRecoverFromACrashJustAfterARemoval` **passes**, because it lacks the faults' delay of the transition. |
| A removed replica keeps a client in its epoch | `TestRemovedReplicaDoesNotKeepAClientInItsEpoch` | **Passed 40 of 40 runs.** Rewritten, it fails 20 of 20, with 21 to 171 failed calls. |
| An honest proof exceeds the verifier's limits | `TestWriterRefusesExactlyWhatExceedsALimitOfTheVerifier` | `invalid proof` for all three limits |
| TypeScript buffers a whole body | "the download of an endless body…" in `client.test.ts`, ported with 512 MiB for endless | 2.2 GB resident, plain and gzip |
| A committed block from the future | `lie-time-future-committed` | Every replica stops for good |
| State sync trusts the log position | `TestFetchAcceptsOnlyAConfirmedPosition`, ported to one lying peer | A forged index and a forged incarnation are accepted |

### The client that stays in its epoch

On cc41a0b an empty list of epochs counted as a success, which reset the removed replica's penalty. Each certificate that the client could not check yet added
to the penalty of a survivor. So once the removed replica had been asked, it stayed the preferred one. The first request, however, nearly always goes to the survivor whose certificate caused it,
before that one is penalized, and ends the matter. That is why the test, and four forms of `member-remove-long-outage`, passed.

| Variant on cc41a0b | Runs with failed calls |
|---|---|
| 2, 3 or 4 endpoints, a call every 0.1 to 3 s, three latencies, 8 clients | 1 of 54 |
| The survivors' answers to `/v1/epochs` fail for 2 s; the removed replica refuses reads as `lagging` | 0 of 24 |
| Likewise, and it refuses them as `unavailable`; a call every 200 ms | 2 of 12 |
| **Likewise, with 32 clients** (chosen) | 20 of 20, and 0 of 20 with the fix |

It stays a test of the SDK. As a fault it would need a proxy that breaks only that path, and would show nothing more.

## Tests that had been eased

| Test | Change | Finding | Now |
|---|---|---|---|
| `TestSlowMinorityDelaysNoOtherReplica` | Stopped requiring that forwarded writes arrive within 1.5 s of links turning slow | The former test needs the relay's resends, which caused the storm. Without them, as few as 2 of 7 writes arrive in time. The replacement checked nothing in that period. | The same limit, with one hedge after the SDK's 750 ms. It passes. |
| `TestFailoverTime`, 300 ms | Skipped above 150 voters | Right: from 200 voters on, the tolerated delay exceeds 300 ms, and the leader stays (seen at 220). `TestSlowLeaderKeepsTheTimeLimits` holds it to the promised 3 s, but ran only with short round trips. | It also has those of 80 ms, and passes at 400 voters. |
| `TestQueueAbsorbsTheBacklogOfAStall…` | At most 72 queued writes, not 60 | The former limit was wrong: the length cycles from 48 to 68, so it depended on the last block's phase. | Under 72 in the overload, and 0 below the capacity, where 60 had been allowed |
| `TestBacklogsShareTheCapacityEqually` | 400 writes of the second account, not 100 | Right: an account with 100 no longer has a backlog, and gets more than the former test required. | Both sizes |
| "overload at a capacity", 20 MB/s | 13.5 MB/s | The new model checks only 83,000 signatures a second | 20 MB/s, in larger writes |
| `TestPacerShrinksItsWindowAfterOneBacklog` | Removed with the pacer | The window passes it, with 0.8 s against 2 s | A scenario again |
| "overload with pauses" | 88% over 80 s, not 85% over 20 s | **A real loss.** The worst seed of the former case fell from 87.3 to 84.9% in d9fe7c5, which stabilized the window on a saturated link. Of the time without a pause, it uses 96.3%, and used 98.2%. | Unchanged |

## Reproductions whose set-up a redesign changed

57 scripts that reproduce bugs of earlier releases ran with and without their trigger, where they have a control.
These 15 failed in their set-up, or passed without reaching the bug. Each passes both ways after the change below.

| Bug | What changed in its set-up | Test |
|---|---|---|
| An owner field after a deletion | The schema file names its revision. Without one, the script took the refusal for the fix | `TestNewOwnerFieldDeletesTheDocumentsOfDeletedAccounts`, `TestExportWithADocumentOfADeletedAccountImports` |
| An owner field during a deletion | Likewise | `TestDeletionIsNotDoneBeforeItCoversANewOwnerField` |
| `unique` lapses during a rebuild | Likewise, and the refusal must concern the constraint | `TestChangeThatSuspendsAUniqueConstraintIsRefused` |
| A large schema halts the cluster | The file names its revision. Without one, the control applied no change | `TestChangeWhosePublicSchemaOutgrowsTheLimitStopsNoBlock` |
| An update removes a dropped field | Both files name their revision | `TestUpdateUnderACachedDropDoesNotSkipARedeclaredField` |
| A cursor is accepted under another index | The files name their revision. A query without `order_by` no longer moves to an index with another order, so it names an index whose columns then change | `TestCursorOfADroppedIndexIsNotReadInAnotherOrder`, `TestCursorOfARebuiltIndexIsRefused` |
| An unreadable sector causes a restart loop | The workload's lookup by a unique index has `One()`. Without it, those reads failed, and one as a replica's first read counted as no recovery | `TestOnlyALastingReadErrorIsCorruption`, `TestUnreadableSlotIsIgnored` |
| A stored field replaces `liked` in a TypeScript feed | The `json` value is `formatJson(value)` | "a stored field does not pass as a like of a feed…" in `cluster.test.ts` |
| A TypeScript write reads its arguments late | The final query has `orderBy` | "a write and a change stream use their arguments as they were at the call" |
| An import cannot resume | No checkpoint file exists, so the kill waits for a document | `TestImportResumesAfterLinesThatCannotBeRepeated` |
| An import skips a lost batch | The proxy withholds the second write, because the first stores the run id | `TestImportResumesAfterTheResultRetention` |
| Import batches overtake each other | A batch no longer ends at line 1,000, so every line takes a unique value that the one before it releases | `TestImportAppliesEachLineOnceUnderRandomFaults` |
| An old disk forks a grown cluster | One voter cannot grow, so the cluster starts with two. Only the tests, which grow under rules version 3, still have the original case | `TestOldDataOfTheFirstVoterDoesNotForkAGrownCluster`, `TestOldDirectoryOfTheFirstVoterLearnsOfTheRunningVoters` |
| A deadlock at the end of an epoch | A sole voter cannot be replaced, so there are two | `TestNewVoterFetchesTheEndOfTheEpochFromTheReplacedVoter` |
| A purge misses a segment's tail | An open segment is preallocated, so the kill waits for its modification time and not its size | `TestPurgeErasesTheUncommittedTailOfASegment` |
