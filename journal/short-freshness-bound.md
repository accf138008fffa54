# Short freshness bounds that never read

**Found by** an independent test of [stale-roots.md](stale-roots.md). On a healthy cluster, both SDKs failed every read with a bound of 500 ms
and a round trip of 200 ms, or 200 ms on loopback. The first release served them. The error blamed a replica for lacking a root from the future.

**Cause.** The exchange and the read were sequential, so the bound had to cover two round trips and a block. A retry did not wait for an exchange,
asked for a min timestamp above the present, and backed off past the short time in which an exchange was usable. Exchanges were 200 ms apart.

**Fix.** The rule that accepts a root is unchanged; only the requests differ.

- No min timestamp exceeds the estimate. An attempt that no existing root can satisfy sends a nonce beside itself and asks for the next block, for
  which the replica holds it. The root passes if it does not precede the nonce's block.
- An attempt does the same if the last exchange and the last response together exceed the bound. Otherwise the read still follows the exchange,
  which cannot miss the nonce's block and serves many reads.
- A root that has aged in transit is retried without a backoff, and only a failed exchange delays the next.
- If the last exchange alone exceeds the bound, the error says so.

**Rejected.** Concurrent attempts only: a replica holds a request for 500 ms, which is too short for a cluster that takes seconds to certify.

**Cost.** A bound below one round trip and a block cannot be proven, and fails unless the client trusts its clock. Near that limit a client sends a
nonce for each read, at most one at a time, and a read waits for a block.

**Tests.** `short_bound_test.go`, and "a bound below two round trips is served" in `sdk/typescript/test/cluster.test.ts`.
