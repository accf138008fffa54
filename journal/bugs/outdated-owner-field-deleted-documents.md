# An outdated schema file deleted a live account's documents

**Found by** an independent test of the operator's tools. `owner_field` went from `creator` to `owner`, a creator's account was deleted, and the first file was sent again. That deleted another account's five documents.

**Cause.** [`finish_deletions`](owner-field-during-deletion.md), which no release has, was the only task that destroyed data without an entry in `drop`.

**Fix.** A new owner field needs an entry that names the current one, as in `projects@creator`. An entry with the new one would stay valid in an outdated file. Limiting the task to running deletions would need no entry,
but a deleted account would then own documents.

**Cost.** The entry is needed even if no account was ever deleted, because the plan of a change does not read the accounts.

**Test.** `TestOutdatedFileDoesNotChangeTheOwnerField`. The other tests that change an owner field list the entry.
