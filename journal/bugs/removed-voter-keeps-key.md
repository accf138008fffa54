# A running, removed voter kept its key

**Found by** an independent test of consensus and membership.

**Symptom.** A voter restarted while it and then a second voter were replaced. It reported the role `removed`, and kept `replica.key` for good.

**Cause.** `finishRemoval` waits for a certificate of a later block. Execution stops at the removal, so the certifier knows only the next epoch, and could verify no certificate of the
one after it. A replica that was paused or cut off for over 20 s did not even learn of its removal, because its peers then refuse it.

**Fix.** The replica also erases its keys when an authenticated peer gives it a [membership proof](sync-stuck-after-missed-replacements.md) whose root is from after its removal and, for a voter,
of a later epoch. A peer that refuses the replica still sends that proof. Fetching only the next transition would not have covered that second case.

**Test.** `TestRemovedVoterErasesItsKeyAfterMissingLaterEpochs` in tests/operations.

**Cost.** None.
