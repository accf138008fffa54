# A batch of a killed import overwrote a later line

**Found by** an independent test of the operator's tools.

**Symptom.** An import was killed while its first batch was on the wire. The same command then succeeded, and the delayed batch arrived and
put back an earlier line's content.

**Cause.** A run supersedes the unresolved batches in the checkpoint, but a batch was sent before it was saved there. A batch that was
sent again was not saved until it had ended.

**Fix.** The checkpoint is the store of a shared session, which saves each write between signing and sending, as `--session` does.

**Cost.** Three writes of the checkpoint for each batch, not two.

**Test.** `TestImportSendsNoBatchThatItsCheckpointLacks`.
