# Reads with a short bound spent their retries on silent replicas

**Found by** repeated runs of the case of [the rotation of nonces](nonce-rotated-to-silent-replicas.md), which still failed at times.

**Symptom.** With three replicas of seven paused and a bound of 200 ms, up to 21 of 764 reads failed as stale. 39b53940 failed 1 to 5.

**Cause.** A trace showed that the nonces were no longer at fault. An exchange that directly follows another takes two blocks, 150 to 250 ms, so over half of the answers are outdated. Each retry went to the endpoint
that the call had used least, including the three silent ones, and each of those cost up to 2 s.

**Fix.** In both SDKs, the attempt after an outdated answer skips the endpoints that are marked unreachable, if the others are a majority. That majority includes an honest endpoint, so a liar cannot keep the call.
Skipping them after any failure was rejected: a call would never return to a replica that has recovered while the others lag or fall silent.

**Cost.** None measured. The mean stays near 1 s, which is the cost of a bound at the duration of an exchange.

**Test.** The vector `outdated-beside-silence`, which both SDKs run.
