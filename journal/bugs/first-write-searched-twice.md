# A first write searched the silent endpoints again

**Found** by an independent test of the clients. With 4 of 12 voters paused and listed first, 3 of 3 new TypeScript clients ended their first write as `unknown_outcome`.

**Cause.** Each pool has its own record of health. The schema read found a replica after 5.2 s, and the write pool then repeated the search under the same deadline.
Go's write pool did the same, in another random order.

**Fix.** A TypeScript pool without an endpoint in use takes the client's last responder, unless that has failed in this pool. In Go, the first attempt of a write still spreads
the load, and the next ones go to the last responders.

**Tests.** "the first write starts at the endpoint that has responded to a read" and `TestHedgeOfAWriteGoesToTheEndpointThatServesReads`. In the original script, the 3 writes apply in 5.3 to 5.5 s.

**Cost.** A replica that is cut off and still serves reads gets one attempt of a write.
