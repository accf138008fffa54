# A dropped HTTP/2 connection with a full send buffer is not replaced

**Found by** an independent test of [the replacement of silent connections](silent-http2-connection.md). After a proxy had dropped the connection, a write of 60 KB and all 70 reads of the next 70 s failed. With 30 KB, the first read succeeded after 12.5 s. The first release has it too.

**Cause**, from reading net/http. The upload blocks with the connection's write mutex, and the next request waits for that while it holds `reqHeaderMu`. `Request.Close` takes effect only under `reqHeaderMu`.

**Fix.** `httptrace` shows through any wrapper that a request has a connection and has not written its headers. If no request to the endpoint writes any for 5 s, or for half of a longer timeout, the pool closes that socket.
A slow answer blocks no headers, and a slow upload lets them pass between its frames, [if those are small](slow-upload-lost-its-connection.md). In the test, the reads behind the blocked upload succeed after 5 s.

**Rejected.** A copy of the app's transport with a `WriteByteTimeout` misses a wrapped one. The SDK's own transport keeps that setting, which also frees an upload that has no request behind it.

**Test.** `TestHTTP2ConnectionWithAFullSendBufferIsReplaced`, with a model of the send buffer. It needs TLS: an unencrypted HTTP/2 connection was replaced.
