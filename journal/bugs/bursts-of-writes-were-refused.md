# The retries of an outage were refused at half of the capacity

**Found by** a count of the failed attempts by their message, after outages on real processes. 39b53940 has neither cause.

| Cause | Showed as | Fix |
|---|---|---|
| The [admission](../admission.md) refused a write request after 0.5 s. About 300 retries arrive within a second, and read their accounts from disk | On one vCPU at a third of its capacity, 44 requests were refused and 83 calls failed. After pauses of 3 s, 0 to 142 attempts were refused | A write waits up to 3 s, as long as for its block. The gate still refuses an overload at once |
| The [forwarder](forwarded-flood-blocked-other-accounts.md) refused a busy account after 1.5 s, also if the leader was silent | In simulated time, a pause of 2.8 s refused an import | A silence of 1 s or more does not count, up to the 3 s of the request. A refusal after the end of its request starts no limit |

**Cost.** In a flood of its own flow, a write request is refused after 3 s, not 0.5 s, and holds its connection that long. On a link that takes over 1 s for one write, a flood's refusals also take 3 s.

**Tests.** `TestWriteOutlastsTheQueueTimeoutOfARead` and `TestPauseOfTheLeaderRefusesNoWriteOfAnOpenRequest`. `TestOrdinaryLoadNeverWaitsForTheWindow` sends 20,000 writes/s through one forwarder.
