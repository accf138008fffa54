# A resumed import deleted another account's new document

- **Found by** an independent test of import.
- **Symptom.** A run turned a line into a delete of its key, wrote the deletion of the line's owner, and failed later. Another account created that key. The resumed run deleted it and exited 0.
- **Cause.** `updateOmittedLines` removed an omitted line only for a written line with the same id, not for its owner's deletion.
- **Fix.** A written account deletion removes the owner's omitted lines whose key was deleted or names the owner. Any other omitted line stays, because the stored version may have another owner.
- **Test.** `TestWrittenAccountDeletionRemovesOmittedLineOnlyIfItsKeyWasDeleted`.
- **Cost.** One more entry in memory for each such line.
