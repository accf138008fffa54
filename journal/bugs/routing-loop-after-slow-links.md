# A routing loop delayed failovers to a bare quorum

**Found by** the simulation's random schedules: in seeds 42427, 54020, 54202 and 67727 of 100,000, a failover took over 6 s. They had not been traced. Another 30 missed a time limit under a slow minority, with up to 5.9 s to a read.

**Symptom.** Votes reached some voters seconds late, so terms failed or were split, and each failed term added its backoff.

**Finding the cause.** I first suspected the rule by which candidates yield. But a plain crash of all voters but a quorum (10 to 16 voters, round trips of 80 ms) missed 3 s in only 16 of 2,000 runs, with at most
3.2 s. The schedules crash them just after a period of slow links. With that added, 631 of 1,000 runs missed 3 s, with up to 6.6 s. Printing the late hops showed votes that went back and forth between two relays until the hop limit.

**Cause.** A status lists a replica's extra links too. Relay A, whose own link to D still counted as slow, chose B for its fast extra link to D. But B uses an extra link only to enter a row, and its entry to D's row was A.

| Change | Over 3 s | Longest |
|---|---|---|
| None | 631 of 1,000 | 6.6 s |
| After four hops, a message ignores the speed of links | 82 of 300 | 5.2 s |
| Every message takes a fast extra link to its destination | 0 of 1,000 | 2.9 s |
| Only forwarded messages do | 12 of 1,000 | 4.6 s |
| A bypass must be a grid neighbor of the destination (**chosen**) | 21 of 1,000 | 5.0 s |
| That, and votes take a fast extra link | 13 of 1,000 | 4.6 s |

The best row failed `TestUniformDelayKeepsTheTree`: when all links became slow, the leader sent almost six times the bytes. The chosen one removes the false route and adds no traffic. With it, the four seeds pass
on the code in which they were found.

**Tests.** `TestTimeLimits/bare_quorum_after_slow_links`, of whose 10 seeds 9 failed before.

The remaining 2% mostly had [another cause](silent-relay-kept-its-routes.md).

**Cost.** None was measured.
