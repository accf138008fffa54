# Hedges that saturated a slow uplink

**Found by** independent tests of both SDKs. A Go write of 140 KB at 32 KB/s, and a TypeScript write of 640 KB at 1 Mbit/s, always timed out, although
each needs about 5 s alone.

**Cause.** Copies of the request shared the link. Go sees an upload advance only when net/http reads the next 32 KiB, so below 64 KB/s it looked stalled
after 500 ms. `fetch` reports no progress at all.

**Fix.** In Go, a request may pause for 2 s. TypeScript presumes 16 KB/s for a request of 64 KiB or more. Both still hedge after half of the timeout.
In Go, 0 of 10 writes now fail in each of 140 KB at 32 KB/s, 125 KB at 22 KB/s and 250 KB at 50 KB/s. The TypeScript writes apply in 5.4 to 5.6 s.
The links were a rate-limited connection and a TCP proxy, not kernel traffic shaping.

**Rejected.** Smaller reads in Go, because a socket's send buffer hides progress whatever their size.

**Cost.** A paused replica delays a large request by 2 s in Go and by up to 5 s in TypeScript, not by 750 ms.

**Tests.** `TestSlowUploadIsNotHedgedBetweenTwoReadsOfItsBody`, and "a large upload is not hedged" in `sdk/typescript/test/client.test.ts`.
