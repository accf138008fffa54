# With a long timeout, an outbox built requests that no replica accepted on a slow uplink

**Found by** an independent test of the clients. 39b53940 fails too.

**Symptom.** With a timeout of 60 s at 64 kbit/s, `Flush` applied 1 of 9 posts of 16 KB, uploaded 503 KB, and failed.

**Cause.** [A request was sized](outbox-never-drains-on-a-slow-uplink.md) for a quarter of the timeout, but a replica allows it 10 s to arrive.

**Fix.** It is sized for a quarter of the lesser of the two.

**Cost.** A longer timeout no longer makes the requests larger.

**Test.** `TestOutboxWithALongTimeoutSendsRequestsThatArriveInTime`.
