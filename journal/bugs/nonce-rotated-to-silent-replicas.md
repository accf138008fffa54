# After each stale read, the nonce went to a silent replica

**Found by** an independent test of [the rotation of nonces](nonce-stayed-on-a-slow-replica.md).

**Symptom.** With three replicas of seven paused and a bound of 200 ms, 11 of 552 and 6 of 474 reads failed as stale. Before the rotation, 1 of 813 did.

**Cause.** At such a bound, stale answers are ordinary, so the good source was suspected again and again. Suspicion ranked before health, so the rotation included the silent endpoints, and each cost a hedge delay.

**Fix.** In both SDKs, the first attempt of a nonce ranks an endpoint last if its last penalty was as unreachable and it has not responded since. Other penalties still come after the suspicion, because a late exchange causes them.

Three runs of that case, each with the three clients side by side on a busy machine:

| Client | Failed reads | Mean, s |
|---|---|---|
| 39b53940 | 5 of 948, 2 of 882, 1 of 886 | 0.75, 0.83, 0.84 |
| Before the fix | 12 of 478, 13 of 497, 12 of 536 | 1.70, 1.63, 1.43 |
| After it | 2 of 785, 0 of 920, 7 of 764 | 0.95, 0.78, 0.97 |

Under more load, all three fail more reads: an exchange then takes longer than the bound.

**Cost.** An endpoint that has recovered is not preferred for a nonce until it answers another request. [The remaining failures](outdated-reads-retried-at-silent-replicas.md) had another cause.

**Test.** `TestStaleReadSendsNoNonceToASilentEndpoint`, and the vector `silent-nonce`, which both SDKs run.
