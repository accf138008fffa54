# An import took a round trip for each deleted account

**Found by** an independent test of [the wait for deletions](import-overtook-an-account-deletion.md), which caused it.

**Symptom.** Exports with deleted accounts imported 100 times slower than in bbfbd88.

**Cause.** The wait read one account at a time. Also, each active account ended a batch of deletions, and an export of bbfbd88 interleaves both.

**Fix.** One query reads all accounts of a batch. Active accounts share that batch, unless they repeat a key.
A resume must not repeat those lines, so the receipt is now saved before the wait, and the checkpoint lists the pending deletions.

| Input, one replica | bbfbd88 | Before | After, one run |
|---|--:|--:|--:|
| 1,000 deleted accounts, at a round trip time of 80 ms | 0.7 s | 90 s | 1.9 s |
| 2,000 accounts, of which 5% are deleted | 0.3 s | 40.7 s | 0.7 s |
| 20,000 deleted accounts | 0.9 s | Not run | 17.8 s |

**Cost.** Unlike in bbfbd88, each batch still waits until the cluster has finished its deletions.

**Tests.** `TestImportMakesNoRequestForEachDeletedAccount` and `TestImportResumesTheWaitForADeletionWithoutRepeatingItsBatch`.
