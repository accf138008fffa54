# A schema file names the revision that it was edited from

## Problem

`set_schema` replaces the whole schema, and nothing said which schema its author had seen. Two admins ran `schema show`. The first added `unique` and a longer
retention, and the second added a field to the earlier copy. Both got a receipt, and a duplicate was then stored.

Three earlier fixes had each guarded one kind of loss from such a file: `@` entries for an owner field, `#N` entries for a reused field name, and a list of the
last 1,024 entries of `drop`. A fourth kept a first-release command from removing what it could not see. They covered only erased data, and one case stayed open:
a file that only an earlier release or another cluster had accepted.

Waits had the same gap. Each change cleared the report of duplicates, so each SDK tracked in the session which unique indexes it had asked for: about 120 lines
in Go and 85 in TypeScript, fixed three times. A new or restored session had no such record, and its wait succeeded for an index that was not unique.

## Options for the revision

| Option | Verdict |
|---|---|
| More entries in `drop`, for a removed `unique`, rule or retention | Not built. Each key of the schema would need one, and entries recur |
| A hash of the declared schema, which the operation's condition already supported | Not built. It recurs after a revert, so the reverted file applies again |
| A counter | Not built. It recurs after a restore, and in another cluster |
| **The cluster id and the height of the last change** | Chosen. A restore resumes above every signed height, and `cluster init` draws a new id |

The height alone was not enough. Genesis and rules versions 1 to 3 record none, and "height 0" then names several schemas of one cluster: a file that this
command printed before the upgrade, followed by a change under the old rules, or the schema of an older backup.

| For a state without a height | Verdict |
|---|---|
| The first block of rules version 4 records its own | Not built. Every new cluster would change its schema leaf in its first block, with a record in the change stream, and a revision read just before would be outdated |
| **Append the hash of the declared schema** | Chosen. It can recur only among changes under the old rules, which refuse every file with a revision. So an applied file applies again only after a restore has undone it |

The revision travels in the text, and not in the operation's condition. So a program that fetches, edits and sends a schema needs no change, and the replica has
one input to check. The old rules must refuse the key, even if it is empty or null, because their parser did: `TestEarlierRulesRejectTheRevisionKey` also passes in 57db603.
The key does not count toward the 256 KiB of a schema. Otherwise `FetchSchema` of the largest schema would not parse.

The height is in part 1 of the schema's leaf, where released SDKs ignore unknown keys. Part 0, which they parse strictly, is unchanged.
The cost is that part 1 is never empty after a change, so a full proof has its hash: one lookup went from 697 to 730 bytes. A cluster with write rules, a retention or a dropped field paid that already.
A leaf of its own would avoid it, but needs a new request to read it under the schema's root.

A file may come from a replica that is ahead of the one that checks it. The Go SDK's own check therefore reads a root at or above the revision's height, without
raising the session's minimum to an unverified number.

## Options for violations

| Option | Verdict |
|---|---|
| Leave each violation in `violations` | Not built. Released SDKs fail every wait while that list has an element. It also holds primary keys, so it has only 16 entries, and the 17th failure was lost |
| **A second list, `failed_checks`, without keys** | Chosen. A change moves the report there. It also takes the overflow, and checks that a change cancels |

An entry has the height of the last revision in which its check was unfinished, and not that of the block which found the duplicate. With the latter, an admin who
edits a revision whose check has already failed would be told about that failure, and one who cancels a check would fail their own wait.

A wait without a revision reports every entry. Reporting only the last change, as before, is the bug. The cost is that a cluster which keeps such an index without
`unique` must pass a revision to its waits.

## Deleted

`unique_requests` in both SDKs. From the current rules: `UsedDropEntries`, the `#N` and `@` entries, and the check of first-release files. Those three remain in
`change_version3.go` for replay. A genesis no longer records its file's entries.

## Checks

In the source of 57db603, a new and a restored session both returned no error from a wait after a failed check and a second change.

With real processes, a cluster of each release made schema changes, was killed, and replayed its log under this binary. Each refused a file that was printed before those changes, and passed `check`.
After a revision, a failed check and a dropped field, the commands and TypeScript SDKs of all three releases still read the schema and a query, and those with a change stream read that.
A restore returned to the backup's revision and refused a file of the lost one. `cluster init --backup` had a revision of its own.

The reproductions of several earlier bugs sent files without a revision; [regression-tests.md](regression-tests.md#reproductions-whose-set-up-a-redesign-changed) has their tests.

An independent test sent 83 random changes in three runs, among imports: dropped and redeclared fields, new, unique, rebuilt and dropped indexes, dropped collections and owner fields. No revision recurred,
and no earlier file changed the schema. A follower that resumed at random times equaled the export. The commands of all three releases read after each change, and in one run so did a long-lived session of each TypeScript SDK.
A writer that appended 45,000 small documents or 13 MB a second ahead of the scan for owners did not prolong the pause of sign-ups, which was 0.8 to 0.9 s for 100,000 documents. One that outruns the scan would.

`TestSchemaChangesOfRulesVersion3GiveTheRootsOfItsRelease` has roots that the source of 57db603 computed, for 8 histories of 90 random changes each.
The tests of the revision are in `schema_revision_test.go` of `internal/state` and `tests/cli`, and those of waits in `tests/sdk/schema_wait_test.go` and `violation_test.go`.
