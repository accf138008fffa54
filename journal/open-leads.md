# Independent tests since 39b53940, and their open leads

## Finds

| Tested | Part | Finds | Caused by a fix | Open |
|---|---|--:|--:|--:|
| 39b53940 | Clients | 5 | | 0 |
| 39b53940 | Operator's tools | 3 | | 0 |
| 39b53940 | Core | 3 | | 0 |
| The fixes | Operator's tools | 5 | 4 | 0 |
| The fixes | Clients | 4 | 3 | 0 |
| The fixes | Replication | 2 | 2 | 0 |
| The fixes | Store | 2 | 1 | 2 |
| The fixes | Admission and cleaner | 1 | 1 | 0 |
| The fixes | Failover and queries | 2 | 2 | A part of each |
| The speed changes | Flow control, admission and certified blocks | 1 | 1 | 0 |
| The speed changes | Parity, the cleaner and the roster | 1 | 1 | 0 |
| The speed changes | Execution, the commit and loads | 0 | | |
| The fixes of those | Expired writes, large reads, skipped signatures and `restore` | 1 | 1 | 0 |
| 9e84cc87 | Core | 3 | 3, of which 39b53940 had a part of one | 0 |
| 9e84cc87 | Operator's tools | 4 | 2 | 0 |
| 9e84cc87 | Clients | 4 | 0 | 1 |
| The fixes since | Store | 3 | 2 | 0 |
| The fixes since | Replication and the archive | 1 | 1 | 0 |
| The fixes since | Flow control and admission | 1 | 1 | 0 |
| The fixes since | Clients | 3 | 2, which were undone | A part of two |
| The fixes since | Operator's tools | 2 | 2 | 0 |
| The fixes of those | Flow control | 1 | 0 | 1 |
| The fixes of those | Store | 1 | 1 | 0 |
| 0afaa1d2 | Core | 1 | 0 | 0 |
| 0afaa1d2 | Operator's tools | 3 | 1 | 1 |
| 0afaa1d2 | Clients | 7 | 1 | 2, and a part of one |
| The fixes since | Replication and HAProxy | 2 | 1 | 0 |
| The fixes since | State and the archive | 1 | Unknown: one run of 39b53940 did not show it | 0 |
| The fixes since | Store | 1 | 1 | A part |
| The fixes since | Clients | 4 | 2 | 0 |
| The fixes since | Large pages of `export`, beside one flaky test | 1 | 1 | 0 |
| The fixes since | Flow control | 1 | 1 | 0 |
| The fixes of those | Clients | 2 | 2 | 2 |
| The fixes of those | Store | 0 | | |
| e0729b51 | Write rules, limits and the other promises | 0 | | |

[bugs/](bugs) has the fixed ones, and [the known issues](../docs/known-issues.md) the open ones.

No independent test has aimed at [the charge for a stall](bugs/disk-stall-starved-a-class.md), or at the retry of a failed purge on real processes. The last version of [the forecast beside a backlog](bugs/backlog-fails-calls-with-short-timeouts.md) was run only by the model that proposed it. The Swift layer's changes have not been compiled.

## Leads

Each comes from reading or from one run, and has no test. Remove a lead when it is fixed or refuted.

| Area | Lead |
|---|---|
| Replication | A start that refuses another cluster's data still deletes `state/reserve` |
| Store | A purge that meets repairable damage [fails until its retry](fault-check.md#the-check-after-the-fixes-of-39b53940), which fails the fault check now and then. A purge that always fails is repeated at every restart for space, without a delay. With the schema of 39b53940 and under 600 MiB, three workloads read 12 to 16% more than that release |
| Flow control | A Go context's deadline never reaches the leader; only `Options.Timeout` does. The model's cost of a hedge comes from one profile. When one Go client sends three times the capacity from one account, the voters execute at their capacity, but after 9 s few of its calls succeed and many time out, as in 39b53940 |
| Recovery of a client | `faultcheck run --scale 0.005 --seed 45 --replicas 12 --read-rate 50 --write-rate 150 --single-replica-rate 1 --block-interval 200ms --kinds 'member-*,p*,k*'` passed twice, with 0 and with 31 failed calls of about 42,000, where 41 are allowed. In the second run, after both `member-remove-kill-after-*` faults, the client whose clock is 10 s ahead finished most calls about 4 s later than most others, so its oldest timed out. A new epoch resets the clock estimate, so that client needs a nonce exchange, which tries one endpoint every 0.5 to 1 s, dead ones too, and must outlast the start's wait of 5 s. Traced exchanges took up to 9.2 s at 0afaa1d2 and 9.4 s later. That one reached its timeout is inferred |
| Clients | When a blocked HTTP/2 connection is closed, each of its waiting requests dials, which took about 40 TLS handshakes in a test. A request that a flood holds for 2 s closes all idle connections, which a replica at `max_connections` may not let the client reopen. Reading 20 cached pages in turn saves the index each time. After an outage, a follower restarts at one change a page, and took 10 s to catch up. A rejection by a rule names no field. While a lease's replica always answers `lagging`, `export` pauses for 10 s about every 500 rows |
