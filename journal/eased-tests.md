# Tests that had been eased

**Found by** a review of the tests' history.

| Test | Now |
|---|---|
| Replacement on slow links | Restored, and [passes](bugs/state-sync-over-slow-links.md) with the greatest delay. |
| CI's maintenance run | An account deletion meets `kill-all` again, and a schema change has 2 minutes. The later faults stay. |
| CI's 12 voters | 196 writes/s and the default block interval, from 5 cores on. It passed twice on 5. |
| `TestSlowMinorityDelaysNoOtherReplica` | Restored for delays of 200 and 600 ms. With 1,100 ms, a message that is already on its way to a slow relay needs 2.2 s, so only a copy can meet 1.5 s. 17 seeds of 12 and 60 replicas failed without the hedge, which stays for that delay. |
| "overload with pauses" | Restored for 99 seeds, and [an expected failure](window-limits.md) for one. |

**Still failing: two runs of docs/promises.md on fewer cores.** Each ran once, on a machine with a load average of about 50 on 32 vCPUs, and shared its cores with simulations at the lowest priority. Neither had a wrong answer or lost a write.

- Seed 36 on 3 vCPUs failed 254 of 125,979 calls. Those that the report lists followed a `kill-all`, whose replay and backlog outlast a call's timeout.
- Seed 37 on 5 vCPUs failed 6,194 of 233,641 calls, and a block took up to 8.4 s to a read, during 5.8 s of stalls of the machine's disk.

The second run also logged an error that no fault explained. The cleaner found the bit that `corrupt-state` had flipped 25 s earlier, after the check had taken that replica for recovered. Another replica had an empty disk
then, and no certificate formed for 5.0 s. The likely cause is that the flipped record was dead, so the check's own verification missed it. That was not traced.

## Review of the changes after 57db603

A model that wrote none of them read each changed, ported or deleted test of `tests/operations`, `tests/faults` and `internal/replication`, up to 0a477a3.

| Change | Verdict |
|---|---|
| 8c62d13: `LargeWriteTimesOutBehindExpensiveWrites` simulates 180 s, not 90 | No promise got weaker, because the test asserts a fault. But it pins a schedule: the slowest large write took 10.4 s in 90 s at 57db603, and now takes 7.3 s in 90 s and 10.2 s in 180 s, against a threshold of 10 s. Its next failure will not prove a fix |
| abdf73b: a wire byte was removed, after which `TestLoadedPartitionKeepsTheTimeLimits` passed again | The test is unchanged, and proves little. Of the seeds 1 to 100, a limit is missed by 17 at 57db603, by 24 with that byte, and by 15 now. The byte selected other seeds, and one took 5.2 s to a read. So three passing seeds show no margin, and the known issue now states the rate. The first 40 seeds, from which the tests were chosen, have only one miss |
| 96a2d6e: the tests of grown clusters write the promotion under rules version 3 | As strict: the faults and the assertions are the same. Four known issues became assumptions under new names |
| 96a2d6e: the tests of endpoints, `--force` and the end of an epoch start with two voters | As strict. The last also keeps its case of one voter. `promote --force` from one voter is now refused earlier, with its own test |
| 96a2d6e: `TestReplaceRefusesReplicasOfAnEarlierRelease` is deleted | With its check |
| cd6e0df: a corrupt log must be gone one probe interval after the rejoin, not at once | Later by 1 s, which the design requires. The disk faults still damage the version in use, and `makeUnreadable` now also fails if its file was deleted |
| 2c9799a: the known issue of an upgrade without a certified checkpoint is deleted | **Weaker**: it was the only test of the repair in CHANGELOG.md. Restored as `TestKnownIssueHaltWithoutACertifiedCheckpointOutlastsTheUpgrade` |
| 8cf4c0c: the tests of non-voters | Stricter: more receivers and stated senders |
| ed1864e: the known issue of a killed restore | Replaced by a stop before each operation |
| 8c62d13, 56af75c, b72f37d: the injector states layouts, orders and revisions | As strict. The retries of an outdated revision stay within the change's timeout |
| 2145d99: the tests of the admin address and of HAProxy moved | As strict or stricter, but the rolling restart now runs only on Linux. The known issue of busy connections became a limit for clients behind one NAT, which no test shows |

## Known issues that had new seeds

Five tests of known issues had changed to other seeds when theirs began to pass. Every seed that a release or 8fc98aa had in them now runs with its original limit, and [asserts the promise](failover-writes.md).
Only one seed of the loaded partition remains a known issue.

## The loaded partition

Its test named eight seeds that had once missed a limit. Each change of a message gives a seed another schedule, so the list kept changing, and in the end the product had a flag, `HasNewLog`, that only preserved those schedules.
The flag is deleted. The test runs the seeds 1 to 30 and allows one miss, within the documented times. The known issue's test requires that miss of seed 28, so together they hold the other 29 to the limits.

| Build, without the flag | Misses in the seeds 1 to 30 | Among the former 6, 7, 12, 16, 20 and 28 | Longest gap and time to a read |
|---|--:|--:|---|
| Unaltered | 1, and none in 31 to 60 | 1 | 2.98 and 3.25 s |
| Without the fixes of [the new leader's link](bugs/new-leader-filled-its-link.md) | 6 | 0 | 3.55 and 4.08 s |
| Without those of [the three writes](failover-writes.md) | 0 | 0 | 2.43 and 2.72 s |

So the named seeds would not have noticed the bug for which they were chosen. The third build's fixes never helped this scenario; `TestFailoverOnSlowDisksKeepsTheLimit` and `TestReplacingTheLeaderOnSlowDisksKeepsTheLimit` fail without them.
The test takes 6 minutes of CPU time on four cores, where it took under 2 on one.

## The former tests against the product after 39b53940

| Test | Result of the former test | Now |
|---|---|---|
| `TestIndexIsBackfilledUnderWritesAndAcrossACrash`: 20 concurrent batches within 10 s | They take 1.2 to 1.4 s on two cores. It passed 20 of 20 runs at the lowest priority and a load average of 187 on 32 vCPUs, and failed at 316 on half of them | The concurrent load is restored, with a timeout of 25 s. No promise covers its speed |
| `TestNamedPrefetchLoadsWhatLikesReadAndIgnoresInvalidOperations`: a saving of 10 loads | The prefetch saves 21 in each of 120 runs | Restored. The later check of the allowance is the stricter one, and stays |
| `TestCheapCheckpointsKeepTheReplayShort`: 2 s | It states the constant `replayTimeFactor`, which [rose from 4 to 6](disk-write-cpu.md) | Stays. The bounds of 1 and 8 s are unchanged |
| `TestSlowMinorityDelaysNoOtherReplica` without a hedge at 1,100 ms | Fails with 12, 60 and 200 replicas: 3 of 7, 16 of 31 and 7 of 101 writes arrive in time | Stays, for the reason in the first table |
| `TestFailoverTime` with links of 300 ms above 150 voters | With 200 voters, 6 of 6 runs replace the leader within 2.3 s. With 500, the leader stays in both runs | Stays. The promise is a certificate in time, not a new leader, and `TestSlowLeaderKeepsTheTimeLimits` checks that |
| `TestCleaningBoundsTheDisk` with the former cache, which is 2 MiB for today's eight times larger state | Fails. The disk peaks at 57.0 MB of the allowed 48, and stays bounded. With 4, 8 and 16 MiB it peaks at 47.6, 46.8 and 47.2 MB | Stays. That cache is under a third of the 7 MB that are then resident, which [storage.md](../docs/storage.md#sizing) excludes |
| The first block of a backlog: 32 KiB | It states a quarter of `minUplinkBytes`, which belongs to a window that replaced the former one | Stays |
| A corrupt log is gone at the rejoin | The old log is [kept until its replacement serves](directory-replacement.md), which saved acknowledged writes | Stays |
| A sole voter's backup after a future time, without repeating the set-up | The first attempt sufficed in 20 of 20 runs | Stays. A stop between a commit and its certificate needs `--allow-loss`, as docs/promises.md says, and the test cannot choose that instant |
| `faultcheck --kinds overload` with one overload | Not run, for lack of idle cores. Its rule [fails one fault in 17 without any overload](fault-check.md#the-overload-test-measured-the-machine) | Stays |
| The race detector on several threads, for packages with `synctest` | One run of four packages passed with `-cpu 4` | Stays at one thread. The toolchain is still Go 1.26.8, whose [crash](bugs/race-detector-crashed.md) showed in one run of seven |
| Skips for missing tools, privileges or records | As root, with HAProxy, promtool, `weed`, strace, Node.js and the records, every test ran but the writer of a benchmark's input | Stay. They depend on the machine, not on the product |

## Limits that rose after 39b53940

| Test | Verdict |
|---|---|
| `TestHedgesToSilentEndpointsAreBounded`: 8 large requests to 60 silent endpoints, not 7 | The 7 was wrong. [The invariant](../docs/spec/transport.md#the-invariant) promises an answer beside seven faulty endpoints, which takes an eighth request. With 13 endpoints it needs only 7, and a new case holds those to the former limit |
| `TestStaggeredLeasesOfClientsRetainOneState`: 4 leases, not 3 | The 3 was wrong: it was met by ending the only lease of another address, which was [a bug](bugs/another-lease-ended-a-long-export.md). The test now requires that lease and the admin's, so the client under test still keeps at most 2 |
| The set-up of the backfill test: 25 s, not 10 | Stays. It is the timeout of the calls that load the data. No promise covers their speed on shared cores, and the assertions are unchanged |
| The two TypeScript tests of an endless body: 120 s, not 10 | Stays. They check the limit of 64 MiB, and no promise covers the time of that download. With 10 s, 1 of 7 runs failed on busy cores |
| `TestLoadedPartitionKeepsTheTimeLimits`: 1 miss in 30 seeds | Still eased, and a known issue. [The trace and two attempts](failover-writes.md#the-trace-of-seed-28) |

## The watch test of TypeScript

"the change stream has each change in order, and a watch reads only after a change" failed now and then with 9 queries, where it allowed 8. It counted attempts, and runs after the tests that remove a voter. Traces showed up to 3 repetitions of a new client's
first query for the later epoch, and refusals by the removed replica: the count was 2 or 3 without those tests (56 runs), and 3 to 6 after them (48 runs). The failed run had no trace.
It now counts the answered queries after the first result, and allows 7. A watch that read after each of the 15 unrelated writes would still exceed that. One model proposed the change, and another checked it.
