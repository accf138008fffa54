# An outdated schema file's entry in drop can become valid again (open)

**Found by** an independent test of [the entries for an owner field](outdated-owner-field-deleted-documents.md). After a revert, the first file's `projects@creator` names the current state again, so that file deletes documents.
Likewise, a file that seeded a cluster can list a field that the cluster declares only later.

**Cause.** An entry names a state, and states recur. So does a hash of the schema.

**The attempt** was those entries, which cover every history without a revert. A complete fix needs a revision that each change raises, in the stored schema and in every file with a `drop`. That breaks all such files of the releases, and was not built.

**Test.** `TestKnownIssueOutdatedFileAppliesAgainAfterARevert`.
