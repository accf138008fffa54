# A browser's watches took every stream of HTTP/2

**Found by** an independent test of the clients.

**Symptom.** With 250 watches in Chromium behind HAProxy, 4 to 8 of 20 calls failed, and the others took 2 to 11 s. With 100, calls took up to 9.1 s.

**Cause.** HAProxy allows 100 streams on a connection, Chromium queues further requests, and waits had no limit.

**Fix.** In a browser or React Native, all clients together open at most 64 waits if every endpoint has TLS, and otherwise 4. The other watches poll, as when a replica has no room. Servers have no such limit, so Node keeps every wait.

**Cost.** An excess watch sees a change up to 3 s late. A page cannot see whether an endpoint with TLS has only HTTP/1.1, so six watches still block it there.

**Test.** "in a browser, the watches beyond four poll…" in cluster.test.ts.
