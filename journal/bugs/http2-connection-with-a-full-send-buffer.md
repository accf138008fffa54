# A dropped HTTP/2 connection with a full send buffer is not replaced (open)

**Found by** an independent test of [the replacement of silent connections](silent-http2-connection.md). After a proxy had dropped the connection, a write of 60 KB and all 70 reads of the next 70 s failed. With 30 KB, the first read succeeded after 12.5 s. The first release has it too.

**Cause**, from reading net/http. The upload blocks with the connection's write mutex, and the next request waits for that while it holds `reqHeaderMu`. `Request.Close` takes effect only under `reqHeaderMu`.

**No fix was tried.** Closing the socket would end slow answers too, and `HTTP2Config.WriteByteTimeout` belongs to the app's transport, which the SDK cannot alter through a wrapper. The SDK's own transport does not use HTTP/2.

**Test.** `TestKnownIssueHTTP2ConnectionWithAFullSendBufferIsNotReplaced`, with a model of the send buffer. It needs TLS: an unencrypted HTTP/2 connection was replaced.
