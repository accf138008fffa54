# Brief overloads counted as lasting, and failed writes

**Found by** running the same scripted faults against the retry policy of 8fc98aa and its successor, in simulated time.

**Symptom.** Since a shed write [fails sooner](../flow-regressions.md#writes-waited-10-s-in-an-overload), these faults failed calls. Each cell has the failures of 500 calls at 5 a second, and of 5,000 at 50 a second, with four endpoints.

| Fault | 8fc98aa | Before the fix | After |
|---|--:|--:|--:|
| An overload of 2.9 s | 0; 0 | 0; 98 | 0; 0 |
| One of 1.5 s, then 2 s of requests that are shed in part | 0; 404 | 29; 629 | 0; 0 |
| One of 1 s in each 2.5 s | 0; 683 | 46; 1,169 | 0; 0 |
| One of 2 s, 2 s without a leader, and one of 1 s | 0; 494 | 40; 536 | 2; 539 |
| One of 4 s, which is lasting by design | 0; 246 | 79; 989 | 77; 987 |
| One load balancer, and one of its four replicas always refuses | 0; 66 | 8; 165 | 3; 171 |
| That, and 5 s without a leader | 0; 874 | 43; 967 | 6; 910 |

The backoffs are random, so a count below 10 varies by about half between runs.

**Causes and fixes,** in both SDKs.

- An overload counted as lasting 3 s after its first refusal, also if its last one was up to 2 s ago. Now the refusals must span 3 s.
- Nothing but 2 s without a refusal ended it. Now a success does after 1 s, by when each refused call has retried.
- A call that had waited for a leader was too old for a retry at its first refusal. Now the budget pays for it, as for an upload.

**Not fixed.** Behind a load balancer, a client cannot tell one overloaded replica from a cluster that sheds a quarter of its writes. A backoff from 20 ms there gave 5 and 138 failures, which is no gain.
A budget that each successful write refills by one retry cut the failures of `TestKnownIssueOneRefusingReplicaBehindALoadBalancerFailsWrites` from 192 to 28 of 2,000. It is not kept: in a real overload the retries could then equal the successes, where they are a tenth of the calls now.

**Tests.** `TestBriefOverloadsFailNoWrite`, and the vectors `brief-write-overloads` and `outage-in-a-write-overload`.

**Changed vector.** In `lasting-write-overload`, one call starts 1 s earlier, so that the refusals of its second overload span 3 s. A second reader found it as strict for the new rule: it fails if a pending write
is not shed, if the final failure is not the refusal, if an old call retries, if a young one does not, and if an overload never restarts. Refusals for under 3 s, followed only by requests that are shed in part, no longer fail a call early.
