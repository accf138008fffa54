# A Go call tried only a stopped replica after a captive portal

**Found by** an independent test of the Go client. For 10 s, every endpoint returned HTML with status 200. Then one replica stopped, and two reads timed out at it although three served.

**Cause.** All endpoints were avoided for 30 s, and the retries had emptied the budget. A retry then needs a probe, which waited for the end of a penalty.

**Fix.** In that state, an idle endpoint can be probed as early as an unreachable one, but at least 1 s after its last failure. The script's four reads now succeed.
A free retry at each untried endpoint would multiply the load of an outage by their number.

**Cost.** While all endpoints send invalid responses, each gets up to one more request a second from each pool.

**Test.** `TestCallLeavesStoppedEndpointsWhileAllAreAvoidedForInvalidResponses`, which also limits the requests.
