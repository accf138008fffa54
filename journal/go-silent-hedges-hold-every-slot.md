# Silent hedges hold every slot of a Go client (open)

**Found by** an independent test of the failover. After 4 s of silence at its only endpoint, at 40 reads/s, about 100 reads fail and none succeeds for 8 more seconds.

**Cause.** A hedge is never replaced, and a replacement counts as one.

**Tried, not kept.** With [shared slots](go-replaced-attempts-delay-queued-calls.md), none of 641 reads failed.

**Test.** `TestKnownIssueSilentHedgesHoldEverySlot`.
