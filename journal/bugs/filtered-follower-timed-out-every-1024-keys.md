# A follower with collections lost a timeout every 1,024 keys on a slow link

**Found by** an independent test of [an unreleased fix](filtered-follower-never-advanced.md), which had left it.

**Symptom.** At 400 kbit/s, it spent 10 s of every 14 in a timeout, and was slower than at half the bandwidth.

**Cause.** The key limit ended at size 1,024, so a page of 4,096 keys followed one of 512.

**Fix.** In both SDKs, the key limit doubles up to 2,048, and the next step is the plain page of 4,096 keys.

**Tests.** `TestKeyLimitDoublesUpToTheKeysOfAPlainPage`, and change_page_size.test.ts.
