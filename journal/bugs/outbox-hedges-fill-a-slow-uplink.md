# An outbox entry just below 16,000 bytes never applies on an uplink that carries a larger one

**Open. Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** At 32 kbit/s, each `Flush` of a post of 15,000 bytes times out, although one upload takes 3.9 s.

**Cause.** A small write is hedged after 750 ms, and its copies share the uplink.

**Attempt, undone.** In 762c1d19, each request after a failed `Flush` was an upload, whose hedge waits for its upload time. That drained the outbox at 4,000 bytes a second. An entry of 15,000 bytes still
failed at 3,000, and one of 10,000 at 2,000, in simulated time. An independent test then found a regression: behind a proxy without `/v1/submit`, which small writes had never needed,
one failed `Flush` blocked the outbox for good, because the record of that failure is durable.

**Rejected.** Always uploading costs each request a round trip, and needs that path too.

**Tests.** `TestKnownIssueHedgesOfAnOutboxEntryFillASlowUplink`, and `TestOutboxOfSmallEntriesDrainsWithoutTheUploadPathAfterAFailedFlush` for the regression.
