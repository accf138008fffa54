# A browser queued the hedges behind a silent replica's requests

**Found** by an independent test of the clients. In Chromium behind deploy/haproxy.cfg, with three watches and one of four replicas paused, three concurrent reads all failed after 10 s.

**Cause.** The waits and the silent attempts held the browser's six connections, and a call kept each attempt until it ended. It is the twin of [the Go SDK's slots](silent-route-held-every-request-slot.md).

**Fix.** If a call's two oldest attempts have the same endpoint, and have been silent for 2 s beyond the time that the call's requests take at 16 KB/s, its next hedge aborts the oldest. A call does that once.

**Test.** "calls leave a silent replica behind a load balancer although its requests hold every connection", and two tests of slow answers. In the original script, the reads succeed after 3.9 s.

**Cost.** At a single endpoint, an answer that takes over about 2 s can be later by the first hedge delay.

**Open.** Requests of 20 KB or more, with their hedges, count as uploading until the timeout. `fetch` reports neither an upload's progress nor a wait for a connection. A "known issue" test shows it.
