# A canceled wait kept its share of the connections

**Found by** a review of the HTTP/2 handler.

**Symptom.** After a client reset the stream of a wait for a change, or closed its HTTP/2 connection, the waiter stayed for up to 30 s. It counted against `max_connections` and
against the limit of waiters, so an app that cancels a watch on each screen could have its later waits refused.

**Cause.** A parked waiter has no goroutine, and nothing read its connection's context.

**Fix.** The check that runs every 100 ms also finishes the waiters whose context has ended.

**Test.** `TestHTTP2Frames/canceled_waits`.
