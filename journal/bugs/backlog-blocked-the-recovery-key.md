# An account's backlog blocked its recovery key

**Found by** an independent test of access control. One signing key sent 200 large writes a second, and `ReplaceKeys` with the account's recovery key did not succeed within 62 s.

**Cause.** Flow control knew only the account's name. The signing key used up the gate's credit for the account, the leader queued the recovery behind the account's backlog, and execution deferred it with the account's other writes.

**Fix.** The gate keeps a limit for each key, not each account. A forwarded request lists the writes of recovery keys. The queue counts such a key as an account of its own, and proposes its writes first unless it has a backlog itself, so that no deferral of the account precedes them. Signing keys still share one backlog, so more keys give no larger share. Execution is unchanged.

In the same test, the recovery took 0.8 s for an ordinary account and 1.2 s for `admin` (one run each, one replica).

**Tests.** `TestRecoveryKeyPrecedesEveryWriteOfItsAccount`, `TestBacklogOfARecoveryKeyDelaysNoOtherAccount`, `TestLimitOfASigningKeyDoesNotApplyToTheRecoveryKey`, `TestOnlyTheRecoveryKeyIsForwardedAsOne`, `TestForwardedRequestCarriesItsKeyIndexes`.

**Cost.** A forwarded request has one more list (peer protocol 3). Each key of a flooding account passes the gate until its own first refusal, and has its own probe. A recovery can overtake earlier writes of its account's signing keys, which are then rejected.
