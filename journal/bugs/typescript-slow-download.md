# TypeScript: a hedge competed with a download of more than 2 s

**Found by** an independent test of the Go SDK, whose hedges shared a slow link until the answer was too old. It named this twin.

**Cause.** A download was exempt from hedges only for 2 s after its headers. The [cap on the hedge delay](typescript-silent-replica.md) had also removed the
adaptation to a link that is always slow.

**Fix.** The 2 s count from the latest bytes. A replica could trickle a body to hold a call, so progress counts only in the first half of the timeout, which by default
equals the freshness bound.

**Test.** "a download that advances is not hedged, but one that trickles without end is" in client.test.ts.

**Cost.** A replica that trickles delays a call by up to 5 s, where it was 2 s. For uploads, see [slow-uploads-were-hedged.md](slow-uploads-were-hedged.md).
