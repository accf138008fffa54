# Tests that assumed a fast machine

**Found by** repeated runs of CI's tests on busy cores, and by a copy of the tests' helpers that sleeps for up to 2.5 s after half of their starts, stops, kills and waits.
On busy cores, each test below failed once in about 20 runs. The sleeps showed them in the first run.

| Test | Cause | Fix |
|---|---|---|
| `TestMinorityRefusesWritesAndStaleReads` | A client's first write reads the schema. With a `MaxAge` of 1 s, that read failed if it came a second after the kills, so the write was never sent | The client reads the schema before the kills. The test then passes with a delay of 8 s |
| `TestReplicaWithoutAQuorumOrThatStopsReleasesItsWaiters` | The replica stopped 1 s after the start of a loop of waits, so the stop could fall between two requests | The second counts from each request |

Their assertions are the same.
