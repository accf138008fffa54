# Two false refusals split a batch into single writes

**Found by** an independent test of the clients.

**Symptom.** Two replicas of six refused every write request as too large. Over 200 of a TypeScript client's 300 concurrent writes timed out.

**Cause.** The second refusal halves a batch or a change page. It left no trace in the health table, so each half went to the same two endpoints.

**Fix.** In both SDKs, the endpoints of those refusals become last in the order of response times. A majority cannot be required; see [change-page-limit-needed-a-majority.md](change-page-limit-needed-a-majority.md).

**Cost.** After a true refusal, a TypeScript client moves to another endpoint.

**Test.** The vector `fallback`.
