# A restore undid erasures (partly open)

**Found by** an independent test for the first case. The others were in the manual.

**Symptom.** A restore of the archive's newest state served a post that an earlier history in that archive had taken down. A restore to an earlier state brought back the accounts that were deleted after it.

**Cause.** The restore read only the states after its own, and only their tombstones.

**Fix.** It starts each deletion of an account that a later state of the same history has, and the restored cluster's jobs finish it.
In another history the name may be another person's. It keeps the admins if it would delete all of them, because nobody could then administer the cluster.

**A first fix also applied the takedowns of earlier histories, and was undone.** A state lacks such a takedown only if a restore had `--skip-later-takedowns` or used a file, and the cluster has served the document since.
An independent test showed three new bugs, of which two lose acknowledged writes:

- `cluster init --backup ARCHIVE`, and each later restore, deleted a post whose mistaken takedown had been undone, with its later edits.
- A tombstone has only a key, so the newest state lost another document that had that key in the new history.
- Damage in an earlier history failed the restore of an intact newest state.

Comparing the document's versions would stop the second, but the archive cannot tell a deliberate undoing from an accidental one. So the newest state is restored as the cluster had it, and this part stays with the open bug of a restore from a file.

A second review considered applying such a takedown only if the document has not changed since the earlier restore. That keeps edits and reused keys. But a post whose mistaken takedown was undone is usually not edited,
so each later restore would delete it for good. A mark for deliberate undoings would not help either: no stored archive has it, and a restore from a file has no flag that states the intent.

**Cost.** Undoing a mistaken deletion of an account now needs `--skip-later-takedowns`.

**Test.** `TestKnownIssueRestoreOfTheNewestStateKeepsADocumentWhoseTakedownWasUndone`, `TestRestoreRepeatsLaterDeletionsOfAccounts`.

## What stays open

**A restore from a file undoes later takedowns and deletions.** The file is complete before they happen, and a restore must work when that file and the keys are all that is left.
The replicas' old data has them, but a restore requires that to be moved away, and it is usually lost or the reason for the restore. So a fix needs a second, continuously written input. The archive is that input.
`TestKnownIssueRestoreOfAFileUndoesALaterTakedown` shows it.

**Archived blocks keep a taken-down text until they expire.** A restore verifies a state by executing the blocks up to a certificate, and each root from the write to the takedown has the hash of that text.

| Option | Why not |
|---|---|
| Remove the text from the block | The write's signature fails, the roots differ, and no state from there to the next snapshot can be verified |
| Keep only the hash of the text | Execution needs the bytes: for each index entry and pinned copy, the quotas and the measured work. A block format with such writes needs new execution rules and certificates |
| Delete the blocks from the write on | One takedown deletes up to a day of restorable states, and the earlier snapshots have the text too. That breaks the retention's promise |

`--retention` bounds the time. `TestKnownIssueArchivedBlocksKeepATakenDownText` shows it.
