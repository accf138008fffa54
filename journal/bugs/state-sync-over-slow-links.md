# A state sync could not finish over a slow link

**Found by** the fault check, where a new member on links with a round trip of 2 s never synced ([fault-check.md](../fault-check.md)).

**Causes.**

1. The first call had a timeout of 1 s, and a call on a new connection takes four round trips. So it failed above a round trip of 250 ms, and the connection was never kept. The request for a
   missed transition had the same timeout, and the confirmations had 5 s.
2. The receiver asked for a height that the peers had reported a round trip earlier. Under load, they have dropped it by then, or have a later checkpoint.
3. All workers' chunks share the link, so on a narrow one they all timed out together, and the sync started again.

**Fix.** Those calls have 10 and 15 s, and the requests for a transition run concurrently. If no peer has the chosen height, the receiver takes the newest root of one of them. One worker for
each source tolerates twice as many failures, and so continues alone.

**Tests.** `TestFetchOverASlowLink`, `TestFetchTakesTheNewestStateIfTheChosenHeightIsGone` and `TestFetchOverALinkThatCarriesOneChunkAtATime` in internal/replication/statesync.

The fault check was also run once with the new member on the slow links again, and their delay fixed at 1 s each way (`--scale 0.005 --read-rate 30 --write-rate 100 --kinds
slow-links/member-replace-kill-all --faults 2 --seed 3`, 4 vCPUs). It passed, and both syncs took 26 s. With the fault's greatest delay, 1.5 s, it passed too (3 vCPUs): the syncs took 42 and 46 s, and none of
27,492 calls with a quorum failed. So the fault gives a new member the slow links again.

**Cost.** If the only peers that do not refuse are silent, an attempt takes 10 s and not 1 s.

## Under load

The one run of `benchmarks/state_sync.sh` with 101 million documents had been stopped after 150 s. I repeated it at a quarter of the size, `SCALE=0.0125 MEMORY=1500MiB`, with 2 vCPUs for the source, 2 for the
receiver, and one shared disk.

| Load | Source's CPU | Result |
|---|--:|---|
| 2,500 writes/s and 300 feeds/s | 1.0, and up to 1.6 in the sync | 5 GB in 104 s. The receiver served 138 s after its start. None of 1,679,930 calls failed |
| 5,000 writes/s and 625 feeds/s | 1.8 to 1.9 before the sync | 2.8 GB after about 280 s, when the run ended. The source fell to about 3,700 writes/s, and a third of the calls failed |

So the sync progresses steadily and never started again, but it shares the source's CPU. No change can bring every size within 60 s: 20 GB need 160 s on a link of 1 Gbit/s.
`TestKnownIssueSyncOfALargeStateExceedsTheRecoveryTime` shows only that, and that a long sync finishes.
