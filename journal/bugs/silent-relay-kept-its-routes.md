# A crashed relay kept its routes for seconds

**Found by** the simulation. After [the routing loop](routing-loop-after-slow-links.md) was fixed, 21 of 1,000 failovers to a bare quorum still took over 3 s, and up to 5.0 s.

**Symptom.** In seed 597, no message of one voter reached the first row for 1.2 s. Its late answers then let two candidates pass their pre-votes, and they split the vote.

**Cause.** When the test of an idle link begins, the peer has one round trip to answer. That link's last round trip was from the period of slow links. So it stayed up for over 2 s after its peer had crashed, and it was the shortest route.

**Fix.** Such a link carries no route from the time at which a fast one would be down, until a packet arrives.

| Change | The 7 slowest seeds | Of 1,000 |
|---|---|---|
| None | 3.8 to 5.0 s | 21 over 3 s |
| Votes take any working extra link to their receiver | 1.9 to 3.0 s | Not run. It leaves blocks and signatures on the dead route. |
| The link goes down at that time | 2.1 to 2.8 s | Not run. A slow link that works would be reconnected, which the simulation does not model. |
| It stays up without routes (**chosen**) | 2.1 to 2.8 s | 4 over 3 s, and at most 3.3 s |

**Test.** `TestVotesAvoidASilentRelay`.

**Cost.** An idle, slow link carries no message until it has answered.

Those 4 seeds pass since [a failover takes fewer steps](../failover-writes.md).
