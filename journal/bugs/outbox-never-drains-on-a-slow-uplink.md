# The outbox never drained over a slow uplink

**Found by** an independent test.

**Symptom.** At 128 kbit/s, each `Flush` of 8 posts of 12 KB uploaded 167 KB and timed out.

**Cause.** A request always had 8 entries or 256 KiB, which apply all or none. It also counted as small, so a hedge halved its rate.

**Fix.** The first request of a `Flush` has one entry, and each later one the bytes that the link carried of the last in a quarter of the timeout. A request above 16 KB is uploaded once. The posts now take 7.4 s and 112 KB.

**Cost.** A backlog takes up to two more round trips: 8 likes 0.6 s in place of 0.2, and 80 likes 2.4 s in place of 2.0, in simulated time.

**Test.** `TestOutboxDrainsOverAnUplinkThatCarriesOneEntry`.
