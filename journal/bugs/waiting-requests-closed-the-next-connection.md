# Requests that had waited on a blocked connection closed the next one

**Found by** running the test of [a full send buffer](http2-connection-with-a-full-send-buffer.md) under CPU contention, before any release had that fix. A trace showed the new, healthy connection closed within a second of its first headers.

**Cause.** net/http moves the waiting requests of a closed connection to the next. Their timeout counted from their start, so it had already expired there.

**Fix.** It counts from the last write of headers or the last such close, if that is later.

**What remains.** Each moved request dials, which were about 40 TLS handshakes in that test. With 50 copies of it on three busy vCPUs, 16 of 200 runs still miss the calls' timeout of 10 s.
The three traces that I read had no second close, only seconds without CPU time.

**Test.** `TestRequestsOfABlockedConnectionSpareItsReplacement`.
