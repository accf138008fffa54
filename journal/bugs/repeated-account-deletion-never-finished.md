# Repeating an account's deletion kept it from finishing

**Found by** an independent test of 39b53940.

**Symptom.** An admin repeated `account delete` after each timeout of 4 s, as the manual advises. With a collection that has no index by owner, the deletion was still `running` after 16 calls, while three later ones had finished.

**Cause.** Each call queued the account's job again, which moved it to the scan's next pass. A call after the end also turned `done` back into `running`. An import of a deleted account did the same.

**Fix.** In rules version 5 neither changes a deleted account. For one that is `done` they queue one more job, because that is the documented remedy for documents that rules version 2 left.
A fix in the SDKs, which read the account first, was rejected: it leaves installed apps and `import` as they were, and two callers can still race.

**Cost.** A new rules version, so the upgrade stops all replicas. That remedy now returns before its documents are gone.

**Test.** `TestRepeatedDeletionRestartsNothing`: 63 blocks, where version 4 had not finished after 300. `TestRepeatedDeletionRemovesADocumentThatRemained`. `TestDeletionsOfRulesVersion4GiveTheRootsOfItsRelease` holds four histories to the roots and the work that 39b53940 computed.
