# A catch-up never ended on a narrow link

**Found by** an independent test of recovery. Behind 10 Mbit/s, under writes of 4 Mbit/s, a voter that had been down for 30 s was 565 blocks behind after 120 s. bbfbd88 does the same.

**Cause.** A response of 2 MiB took longer than the timeout of 600 ms. The replica then asked the next peer, nothing cancels a response, and the copies shared the link.

**Fix.** `fetchLimits` starts at 256 KiB, doubles the size after each timely response, and sets the timeout to four times the last duration. The timeout at most doubles, so a partition does not lengthen the wait for a dead peer.
A longer timeout alone would have let the first response's copies fill the link. A late response also ends the wait now.

The independent test's voter is ready after 18.6 s, where its spare bandwidth suggests 20. In 40 simulated partitions of 150 loaded voters, the mean gap fell from 1.90 to 1.76 s. Seeds 10, 27 and 36 no longer miss a limit,
and 6 and 40 now do, with 3.1 s to a read. `TestKnownIssueLoadedPartitionCanExceedTheLimit` runs those two.

**Cost.** Up to three more round trips on a fast link.

**Test.** `TestCatchUpFinishesOverANarrowLink`.
