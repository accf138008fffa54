# With TLS, a slow download looked silent and was repeated

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** At 64 to 200 kbit/s, 9 to 11 of 15 reads of 42 to 93 KB timed out with TLS. Without it they took 3.7 to 5.9 s.

**Cause.** TLS and HTTP/2 deliver only whole records and frames of 16 KiB, and a response counted as advancing for 500 ms after each part. Each hedge then shared the link, also after its stream was reset.

**Fix.** Each row adds to the one before.

| Change | Failed reads of 15 |
|---|---|
| In both SDKs, a response advances for 3 s after its headers and after each part. Replicas send the headers in their own record, and align frames with records | 3 |
| Go closes the connection of a canceled download that is its endpoint's only request | 3, 2 |
| While a response advances beyond its transfer deadline, only the invariant starts a hedge, and the search does not | 2, 2 |
| A Go client's `Close` closes the connections of the requests that it cancels. Their responses had kept arriving | 0, 0 |

The second row gained nothing in this case, because few hedges preceded the headers. A stall timeout from the observed rate was rejected: the first record has no rate before it.

**Cost.** A replica that stops within a response is hedged after 3 s, not 0.5 s. A response above 1,400 bytes has one more record, of 22 bytes, and no further system call.
A load balancer chooses its own records, and may still [hide the first 16 KiB](haproxy-tls-hid-a-slow-download.md). The Chromium case has not been repeated.

**Test.** The vectors `slow-records` and `long-download`, `TestHTTP2HeaderAndEachFrameHaveTheirOwnRecord` and `TestCanceledHTTP2DownloadClosesItsConnection`.
