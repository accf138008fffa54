# A recovery key bypassed the limits of its account

**Found by** an independent test of access control.

**Symptom.** A suspended account signed writes of 100 KiB with its recovery key, and added 157,600 KiB to the log in 8 s. The limit is 6,600 KiB.
The same key was exempt from the write limit, for any number of operations.

**Cause.** `Root.checkKey` tested the suspension only for signing keys, although execution rejects every write of a suspended account.
`authenticate` removed the write limit, so that a stolen signing key could not prevent a recovery by using it up.

**Fix.** The intake tests the suspension for both kinds of key, and the same script logs 6,300 KiB. Under rules version 3, a recovery key has its own usage counter.

**Failed attempts.** A suffix on the counter's key made the commit fail, because the keys of a tree must be prefix-free. A minimum limit of 2 failed
`TestRecoveryKeyOverridesStolenKey`: two rejected attempts delayed the recovery to the next minute. The minimum is 16.

**Tests.** `TestRecoveryKeyOfASuspendedAccountIsRateLimited` and `TestRecoveryKeyHasItsOwnUsage`.

**Cost.** One more leaf of `$usage` in a minute in which a limited account uses its recovery key.
