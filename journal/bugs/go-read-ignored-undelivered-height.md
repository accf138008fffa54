# A Go read missed a write that was resolved without a receipt

**Found** by an independent test of the Go SDK. After `ListUnresolved` had dropped an applied write, 6 of 150 next reads did not show it.

**Cause.** Commit 9effb47 made `Session.Height` the delivered height, and a read still took its minimum from there.

**Fix.** A read asks for the height that includes undelivered outcomes, as in TypeScript.

**Test.** `TestReadShowsAWriteThatWasResolvedWithoutAReceipt`. The original script passes.

**Cost.** None known.

The wait [was later removed](watch-starved-reads-of-its-session.md), and this fix with it. Its test remains.
