# Indexed header fields held the event loop

**Found by** a review of the HTTP/2 handler.

**Symptom.** One connection could delay every other client of a worker by about 0.4 s, again and again.

**Cause.** A connection left the worker after 16 TLS records. But a HEADERS frame of 17 bytes can name 32 KB of the header table, all of which the parser validates.

**Fix.** The limit counts decoded header bytes too. Such a connection still takes a processor, as it does in `net/http`.

**Test.** `TestHTTP2Frames/header_amplification`.
