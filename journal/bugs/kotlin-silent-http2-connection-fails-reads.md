# Kotlin stayed on a silent HTTP/2 connection

**Found by** an independent test.

**Symptom.** After a NAT had dropped the connection, 6 of 6 reads timed out without opening another.

**Cause.** `closeIdleConnections` evicted OkHttp's pool, which skips a connection with a pending request.

**Fix.** It continues with a new pool. Three such reads took 2.2 to 2.9 s.

**Cost.** The session no longer shares the connections of the app's `OkHttpClient`.

**Test.** Kotlin's "a call leaves a silent HTTP2 connection".
