# A proof of the members disconnected a voter that a replacement still needed

**Found by** CI's tests with random sleeps in their helpers. `TestRestoreCompletesTwoInterruptedReplacementsOnDifferentHosts` timed out when the incoming voters started 2 s after the others.

**Symptom.** The restored state had two recorded replacements, as [commands of earlier releases](second-change-disconnected-a-needed-voter.md) could leave them. The first incoming voter refused the outgoing one as a peer,
and waited for its answer to the start-up check. The cluster halted.

**Cause.** A peer's proof showed the certified end of the first epoch, and a second change. The replica so took the first change as settled, although the Raft configuration was still the joint one.

**Fix.** A proof settles no more changes than its own Raft configuration has completed. That differs only if changes overlap.

**Cost.** None.

**Test.** `TestIncomingVoterThatStartsLateCompletesTwoReplacements`. It cannot force the proof to come before the replica's own request for certificates, so it failed in only 1 of 4 runs without the fix. With it, 20 of 20 passed.

**Still open.** By the code, a replica that restarts in that state takes the first change as settled too, from its `members.json`. That was not run.
