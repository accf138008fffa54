# One false refusal turned compact proofs off

**Found by** an independent review of the clients.

**Symptom.** After one `bad_request`, or one delta that failed, the rest of a call asked honest replicas for the larger proof without copies and activity sets.

**Cause.** One flag stood for both deltas and compact proofs, and any replica's word cleared it.

**Fix.** Such a failure drops only the fingerprints, and only if the call has some. The call that follows a final `bad_request` under an unchanged schema omits the flag.

**Cost.** A replica that predates compact proofs costs each query a final refusal and a read of the schema, in place of one refusal.

**Test.** `TestOnlyAFinalRefusalTurnsCompactProofsOff`, and "only a final refusal…" in cluster.test.ts.
