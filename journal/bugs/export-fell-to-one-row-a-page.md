# An export fell to one row a page

**Found by** an independent test of [the first fix for slow links](export-timed-out-on-a-slow-link.md), which caused it. After the round trip rose by 1.2 s, an export read 0.8 documents a second.

**Cause.** A page could take 1 s longer than the fastest one, so added latency counted as transfer time.

**Fix.** A page may take 4 s in all, and the limit is rounded up. The independent test's export takes 38 s, against 36 s with bbfbd88. A round trip above 4 s still gives pages of one row.

**Test.** `TestPageLimitFollowsTheBandwidthAndNotTheRoundTrip`.
