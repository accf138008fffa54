# A long fetch timeout prolonged an outage

**Found by** an independent test of [the adaptive fetches](catch-up-fetched-every-block-from-every-peer.md). Behind 5 Mbit/s, the timeout grew to 14 s. The source's crash then left 17 s without a root.

**Cause.** The size grew to 2 MiB on any link, because each response was within the growing timeout.

**Fix.** It grows only while a response takes under 600 ms beyond the round trip, and the timeout is three times the next response's expected duration. With twice that duration, the outage took 5.9 s, of which 3.3 are the transfer.
But 15 catch-ups on narrow links then took 19 to 64 s. With three times, and a timeout that at most halves, six took 20 to 30 s.

**Test.** `TestFetchTimeoutStaysShortOnANarrowLink`.
