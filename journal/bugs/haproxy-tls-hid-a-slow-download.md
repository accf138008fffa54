# Behind HAProxy with TLS, reads timed out at 64 kbit/s

**Found by** an independent test of [the fix for TLS records](tls-records-hid-a-slow-download.md). 39b53940 has it too.

**Symptom.** With HAProxy ending TLS at each of four endpoints, 9 of 9 reads of 42 KB timed out at 8,000 bytes a second. Without TLS they took 6.0 s. With one endpoint, none failed.

**Cause.** HAProxy sends the headers in a first record of 16 KiB, which takes 2.05 s. A hedge starts before that, and takes half of the link. The next record then takes over 3 s, so more hedges start.

**Fix.** `deploy/haproxy.cfg` sets `tune.ssl.maxrecord 1400`. With it, 4 of 4 reads took 6.1 s.

**Not fixed.** The clients are unchanged, so a proxy without such a setting still has the effect, which is a known issue. Canceling the attempts without headers once a response advances has not been tried.
It would let a dishonest endpoint cancel the honest ones' attempts, so it needs a new bound in the invariant.

**Cost.** Each small record adds 22 bytes, or 1.6%. The configuration needs an HAProxy that is built with TLS, as those of distributions are.

**Test.** `TestHAProxyStartsAResponseWithASmallTLSRecord`, and `TestKnownIssueHeadersInAFullTLSRecordHideASlowDownload` for other proxies.
