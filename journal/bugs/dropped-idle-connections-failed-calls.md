# Dropped idle connections failed calls

**Found** by an independent test of the Go SDK. After a relay silenced 101 idle connections, as a NAT does, four reads in a row timed out, and the client opened no connection.

**Cause.** The transport keeps up to 320 idle connections for each endpoint. Each attempt took one, and a call has about ten attempts.

**Fix.** Once no request of the client has had a response for 2 s, its next attempt closes the idle connections. Waits do not count. One silent replica does not trigger it, because others answer.

**Test.** `TestCallsSucceedAfterAFirewallDropsIdleConnections`, with one read, 300 reads and a write. In the original script, the first read takes 2.6 s and the others at most 4 ms.

**Cost.** A client reconnects after 2 s without any response. That includes a transport of `Options.Transport` that has `CloseIdleConnections`.
It never happened in three runs of [an overload](silent-route-held-every-request-slot.md).

**Twins.** Node 20 recovers by itself: with 101 silenced connections, the first read took 1.6 s. In Chromium with one endpoint and six silenced connections, a single read took 9.6 s, and six concurrent ones 3.8 s.
A write request has only six attempts, so in a model it times out and the next one succeeds. That stays open, with a "known issue" test: `fetch` cannot close idle connections.
