# A watch starved the slower reads of its session

**Found by** an independent test of the clients. While a session watched a busy feed over 10 Mbit/s, 6 of 6 reads of a page of 514 KB failed as stale after 10 s,
in both SDKs.

**Cause.** An answer below a height that the session had delivered meanwhile was discarded, and downloaded again in full. Nothing delayed the faster calls,
so they overtook each retry.

**Fix.** No answer is below an earlier delivery, as before.

- A higher answer or receipt waits for the retries of overtaken reads. Retries run concurrently, and wait only for those with a lower answer.
- A request's minimum height includes what is verified but still waits, so that cannot overtake it either.
- The overtaken proof is cached, so the retry of a query is a delta.
- A read that only prepares a write delivers nothing, and is not repeated.

The same 6 reads succeed, the first of each SDK in 0.55 and 0.72 s.

**Rejected.** The delta alone still starves if a round trip exceeds a block. Comparing only with the height at the call's start lets answers decrease.

**Cost.** A delivery can wait for a round trip. If a retry stalls, a call waits for half of its remaining timeout and then overtakes it. In Go, `Session.Height`
rises when `Wait` returns a submitted write's outcome; reads and `Save` include that height as soon as it is proven. Commands that share a `--session` file do not wait for each other.

**Tests.** `delivery_order_test.go`, and "faster calls do not starve a read" in `sdk/typescript/test/cluster.test.ts`.
