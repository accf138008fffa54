# Tests that assumed a fast machine

**Found by** repeated runs of CI's tests on busy cores, and by a copy of the tests' helpers that sleeps for up to 2.5 s after half of their starts, stops, kills and waits.
On busy cores, the first two tests failed once each in about 20 runs. The sleeps showed all four within two runs.

| Test | Cause | Fix |
|---|---|---|
| `TestMinorityRefusesWritesAndStaleReads` | A client's first write reads the schema. With a `MaxAge` of 1 s, that read failed if it came a second after the kills, so the write was never sent | The client reads the schema before the kills. The test then passes with a delay of 8 s |
| `TestReplicaWithoutAQuorumOrThatStopsReleasesItsWaiters` | The replica stopped 1 s after the start of a loop of waits, so the stop could fall between two requests | The second counts from each request |
| `TestResumedImportKeepsAnEditOfAnUnacknowledgedLine` | It exports after each write request. From the eighth lease on, an export may share one that is 5 s old, so it lacked the last write. With eight earlier exports, seven tests of imports failed | Their exports have `--nonce-per-read`, and pass with those eight |
| `TestTakedownThatASyncSkipsLeavesTheDisk` | It had to find a text in three logs that keep it for a second | It finds the text in their states, before it waits for the logs to lose it |

Their assertions are the same. `TestTakedownErasesBytesFromEveryReplica` still has to find a text in the logs within their retention of 3 s, which only the sleeps exceeded.

The TypeScript tests of an endless body downloaded up to their limit of 64 MiB within the default timeout of 10 s, and exceeded that in 1 of 7 runs on busy cores. They check the limit of the size, and now have 120 s.
