# An outbox entry just below 16,000 bytes never applied on an uplink that carried a larger one

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** At 32 kbit/s, each `Flush` of a post of 15,000 bytes timed out, although one upload takes 3.9 s.

**Cause.** A small write is hedged after 750 ms, and its copies shared the uplink.

**Fix.** If an earlier `Flush` has sent the first entry without an outcome, each request is an upload. An upload of any size counts as large, so its hedge waits for its upload time.

**Rejected.** Always uploading costs each request a round trip, on any link.

**Cost.** The first `Flush` still fails, and the next takes one more round trip for each request. The upload time presumes 10,000 bytes a second, so an entry of 15,000 bytes still fails at 3,000, and one of 10,000 at 2,000, in simulated time.

**Test.** `TestOutboxDrainsAfterTheHedgesOfASmallWriteHaveFilledTheUplink`.
