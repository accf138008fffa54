# A read closed the HTTP/2 connection of a slow upload

**Found by** a review of [the fix for a full send buffer](http2-connection-with-a-full-send-buffer.md), before any release had it. A write of 420 KB at 60 KB/s, with reads beside it, lost its healthy connection after 5 s.

**Cause.** That fix assumed that headers pass between the frames of an upload. But a Go server allows frames of 1 MiB, so net/http sends up to 512 KiB in one, under the connection's write mutex.

**Fix.** The body returns at most 16 KiB for each `Read`, and each becomes a frame. Reads no longer wait for a whole large frame either.

**What remains**, by reading. The kernel wakes a blocked writer only when a third of the send buffer is free. A link that needs over 5 s for that, or for one frame, still looks blocked, as it does to `WriteByteTimeout`.

**Test.** `TestSlowUploadKeepsItsHTTP2Connection`.
