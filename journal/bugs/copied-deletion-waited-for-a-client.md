# A copied cluster did not continue a deletion until a client called

**Found by** an independent test of account deletion.

**Symptom.** In a cluster from an export or a backup, an account stayed `running` with its documents until the first write or nonce.

**Cause.** A new state has rules version 1 until a block has a payload. Under that version, execution reported no jobs, so the leader proposed no payload.

**Fix.** Execution reports that there may be jobs under every version. The leader's first step then also starts the current rules. No root of an existing block changes.

**Test.** `TestCopiedDeletionContinuesWithoutAClient`.
