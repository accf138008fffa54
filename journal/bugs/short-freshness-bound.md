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

Reads in 13 s that succeeded/failed, on 4 idle voters behind a delaying proxy, with pauses of 100 ms in Go and 200 ms in TypeScript (one run, all
rows at once, on 3 vCPUs of a shared machine):

| Bound | Round trip | Go | Median in Go | TypeScript |
|---|---|---|---|---|
| 200 ms | loopback | 20/0 | 401 ms | 15/0 |
| 300 ms | 100 ms | 13/0 | 601 ms | 15/0 |
| 500 ms | 200 ms | 20/0 | 404 ms | 16/0 |
| 1 s | 800 ms, for an exchange of about 1 s | 1/1 | 5.4 s | 4/0 |
| 2 s | 800 ms | 7/0 | 1.8 s | 7/0 |
| 5 s | 2.5 s | 4/0 | 2.9 s | 5/0 |

**Tests.** `tests/sdk/freshness_test.go`, and "a bound below two round trips is served" in `sdk/typescript/test/cluster.test.ts`.
