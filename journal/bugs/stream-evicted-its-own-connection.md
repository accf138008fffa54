# An HTTP/2 stream evicted its own connection

**Found by** a review of the HTTP/2 handler.

**Symptom.** At `max_connections`, a request with a body of 16 KiB or more on an idle connection could end with EOF, although another connection was evictable.

**Cause.** The connection counted as waiting for its client until the end of the input batch. The stream was admitted before that, and took the connection that had waited longest.

**Fix.** The connection stops waiting before its stream is admitted.

**Test.** `TestHTTP2StreamNeverEvictsItsOwnConnection`.
