# Behind a TCP balancer, a browser stayed on a partitioned replica

**Found by** an independent test of the clients.

**Symptom.** With HAProxy in `mode tcp`, 4 of 5 calls of a page in Chromium failed at their timeouts after the replica of its HTTP/2 connection was cut off.

**Cause.** The replica refused promptly, so the connection stayed healthy and never idle. A page cannot close it, and such a balancer neither reads `route` nor closes the connections of a backend that fails its check.

**Fix.** While `/ready` fails, a response with status 503 ends its connection, by GOAWAY or `Connection: close`, as during a drain.

**Cost.** While no replica is ready, each refused attempt takes a new connection. The Go SDK already reconnected after a call's second failure at an endpoint.

**Test.** `TestReplicaThatIsNotReadyEndsTheConnectionOfARefusal`.
