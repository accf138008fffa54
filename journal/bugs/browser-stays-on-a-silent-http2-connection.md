# A browser stays on a silent HTTP/2 connection (open)

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** After a NAT dropped the connection to the only endpoint, Chromium's first read failed after 10 s, and the second took 9 s.

**Cause.** Every hedge is a stream of that connection. A page cannot close it, and Chromium's ping gives it up after about 20 s.

**Options,** none built. Another `credentials` mode has its own connections. But across origins that is `include`, which needs `Access-Control-Allow-Credentials` and so would expose a gateway's cookies to every allowed page.
On the page's own origin it is `omit`, which a gateway that needs cookies refuses. A second origin as a second endpoint helps only if its connection is new or has survived.

**Test.** "known issue: Chromium stays on an HTTP/2 connection…" in tls.test.ts.
