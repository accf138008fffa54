# Queued Go reads starve beside free request slots

**Found by** an independent test of the SDKs' fixes. bbfbd88 has it too.

**Symptom.** One endpoint 100 ms away served 300 reads/s on 30 of 64 slots. Of 500 more reads that started at once, 161 and 175 failed as `overloaded` after 10 s.

**Cause.** A read that has queued for 1 s gets a slot only while at most a quarter are in use. That [keeps the backlog of an overload from delaying new calls](../client-failover.md), but the client cannot tell an overload from a long round trip.

**Fix.** The rule is removed. New calls still go first. In the same script none of the 500 fails, and the slowest takes 1.6 s.

**Cost.** While a backlog drains, new calls share full slots with it: a median of 34 to 47 ms, not 8 to 14, in the [original measurement](../client-failover.md).
The simulated overload has the same goodput, 994 to 998 of 1,000 a second, and all 5,000 later calls end within 400 ms.

**Fault check.** Two cores carried four replicas and the recorder, which is too few for a verdict.

| Kind | With the rule | Without |
|---|---|---|
| `overload`, one fault | 3 runs whose generator could not send the load, with 340, 870 and 377 failed calls | 1 pass, and 2 such runs with 1,496 and 757 |
| `write-overload` | 1 pass, and 2 runs above the 3 s of visibility | 3 runs above it, two of them with 20 and 16 failed calls |

An instrumented build showed that the rule never applied in `write-overload`: in the three runs with it, and in the last without.

**Test.** `TestQueuedReadsUseTheFreeSlots`.
