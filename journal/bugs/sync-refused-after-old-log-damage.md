# A replica without a state never synced if an old segment of its log was damaged

**Found by** an independent test, by a model. 39b53940 has it too.

**Symptom.** One voter of four had a flipped bit in a segment before its checkpoint, and lost its state. Under writes, with round trips of 80 ms, it still refused every peer's state after 70 s: "the log does not continue from the state of the peers".

**Cause.** A replica looks up an offered position in its own log, from the newest checkpoint that its retention knows. Without a state that knows none, so the search read the whole log from its base, through the damage.

**Fix.** The search also starts from the checkpoint that the log has stored. The independent test's script now serves after 1.0 and 1.2 s. An offer below that checkpoint still needs the older segments, until the peers have a newer one.

**Cost.** None.

**Test.** `TestReplicaWithoutAStateFindsAPositionAfterOldDamage`.
