# A gate opened while the clients avoided its replica

**Found by** four voters at three times their capacity, which forwarded 2 to 3 writes for each executed one, and executed 87% of the capacity.

**Cause.** A limit ended after 1 s without a refusal. An SDK avoids a replica that has refused it for up to 3.2 s, and then sent it the whole overload. The replica checked those signatures, and the leader refused the writes.

**Fix.** The second counts from the next admission, and a limit ends after 4 s without one. The leader then refused 43 to 57% fewer writes; see [outage-backlog.md](../outage-backlog.md#three-times-the-capacity).

**Cost.** A burst within 4 s of a refusal can still meet the limit at a replica that has had no request since.

**Test.** `TestLimitOutlastsThePenaltyOfAClient`.
