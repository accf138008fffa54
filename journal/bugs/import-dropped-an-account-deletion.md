# Import dropped an account deletion within a batch

- **Found by** an independent test of import.
- **Symptom.** One batch deleted an account and then had a live record of it. The import exited 0, kept the account, and deleted its earlier documents of that batch.
- **Cause.** The search within a batch let a later line replace a deletion. The search of the whole input did not.
- **Fix.** Both use `record.isReplaceable`.
- **Test.** `TestLaterLineOfBatchDoesNotReplaceAccountDeletion`.
- **Cost.** Such a batch now fails with `account_deleted`.
