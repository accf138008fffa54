# A long reference stopped every replica

**Found by** an independent test of the state machine. Under a schema that counts by a field with the default `max_bytes`, one put with a
reference of 2,000 bytes made every replica fail `commit block 5: ... key has 2001 bytes`, again after each restart.

**Cause.** The count of an absent target is a leaf whose key is the reference. Only indexes and pins bound the length of a field.

**Fix.** A reference whose key exceeds 1,024 bytes gets no leaf, in execution, in the bulk load and in `check`. No document can have that key, so no
query can ask for the count. The fix has no rules gate, because the old code could never commit such a block. The leaf's work is still charged,
because it may have split a block and deferred the write. Refusing the schema would have left existing clusters exposed and halted ones halted.

**Tests.** `TestReferenceAboveTheKeyLimitIsNotCounted` covers puts, moves, deletions and `build_embedded` under each rules version.
`TestLogThatHaltedRulesVersion2ReplaysToSignedHeaders` starts a directory that bbfbd88 left halted. I also halted four voters of the released binary
with a reference of 60,000 bytes: with the new binary they applied the next write, logged no error and passed `check`.
