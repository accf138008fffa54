# `import` silently retried `upgrade_required`

**Found by** an independent test of the operator's tools.

**Symptom.** Against replicas of bbfbd88, an import of one line printed nothing for 120 s.

**Cause.** It retried an unknown outcome until the batch's timeout, also if the cause was `upgrade_required`.

**Fix.** That cause ends the import. The checkpoint still has the batch, so the same command resumes after the upgrade.

**Cost.** An import no longer waits for an upgrade that is in progress.

**Test.** `TestImportDoesNotRetryAnUpgradeRequired`.
