# Writes for a former leader halted commits

**Found by** an independent test: four voters with uplinks of 20 Mbit/s, one account that keeps 100 writes of 1 MB in flight, and three pauses of the current leader, of 2 s each.

**Symptom.** No certificate for 17.7, 22.0 and 29.9 s, with one election after another. About half of the other accounts' calls failed.

**Cause.** Forwarded writes and blocks share a peer's bulk connection, whose buffer held 27 s of that uplink. A follower that became the leader could not reach a former leader
before its own stale writes had drained. After two changes, it reached no majority.

**Fix.** The [window of forwarded bytes](forwarded-flood-blocked-other-accounts.md) keeps about 500 ms and one write on the connection, and what waits is discarded when the leader changes.
Small accounts may exceed that window, so their sum now has a bound too: 4 MiB, or 1.7 s of that uplink. In one run with the window, the longest time without a certificate was 1.5 s, and no call of others failed.

A connection of their own for blocks would remove that rest. It would add a connection for each pair of replicas, and was not tried.

**Cost.** If a replica has 4 MiB of small writes unacknowledged, further ones wait, and are refused after 1.5 s.

**Test.** `TestSilentLeaderLeavesFewBytesOnItsLink`, in simulated time.
