# A proof of the members disconnected a voter that a replacement still needed

**Found by** CI's tests with random sleeps in their helpers. `TestRestoreCompletesTwoInterruptedReplacementsOnDifferentHosts` timed out when the incoming voters started 2 s after the others.

**Symptom.** The restored state had two recorded replacements, as [commands of earlier releases](second-change-disconnected-a-needed-voter.md) could leave them. The first incoming voter refused the outgoing one as a peer,
and waited for its answer to the start-up check. The cluster halted.

**Cause.** A peer's proof showed the certified end of the first epoch, and a second change. The replica so took the first change as settled, although the Raft configuration was still the joint one.

**Fix.** A proof settles no more changes than its own Raft configuration has completed. That differs only if changes overlap.

**Cost.** None.

**Test.** `TestIncomingVoterThatStartsLateCompletesTwoReplacements`. Its first version let the replica's own request for the certificate race with the proof, and failed in only 1 of 4 runs without the fix. It now holds that request's result
until the proof has come, and the outgoing voter is down meanwhile. Without the fix it failed 16 of 16 runs.

[A restart had the same effect](restart-disconnected-an-outgoing-voter.md).
