# One large header ended the other streams of its connection

**Found by** a review of the HTTP/2 handler.

**Symptom.** A request with over 16 KiB of cookies closed its connection. Behind a proxy that multiplexes, that fails the requests of other clients.

**Cause.** The replica did not advertise its limit, so the proxy could not refuse the one request.

**Fix.** It sends `SETTINGS_MAX_HEADER_LIST_SIZE`. A peer that ignores the setting still loses its connection.

**Test.** `TestHTTP2Frames/oversized_header`.
