# The TypeScript SDK on the shared transport policy

## The problem

The SDK had four pools with a health table each, no retry budget, and rules that differed from Go's without a written reason. It hedged whole uploads. And it downloaded an answer again if that was stale on arrival:
0.6 MB at 1.6 Mbit/s takes 3 s, and timestamps prove only 2.5 s of the default bound.

## What replaced it

`src/client/transport` follows [the policy](../docs/spec/transport.md) rule by rule, and runs all its vectors. They passed at the first run. The mock timers of `node:test` run no microtasks between two timers, so the tests have a small clock of their own.

**It is longer, not shorter: 728 lines against 498.** The policy has slots, queues, probes, a budget, active endpoints and the two steps of an upload, none of which the old code had. Leaving out the slots, queues and
active endpoints would save about 100 lines by my estimate, and would fail their vectors. I kept them, and made them usable as the options `maxInFlight` and `activeEndpoints`.

## What the old scenarios found

Passing the vectors was not enough: ten of the SDK's earlier scenarios failed on the policy as it was written.

| Scenario | Cause | Outcome |
|---|---|---|
| 50 concurrent calls outlast 11 silent endpoints, as reads and as writes, and send silent ones at most 374 requests | All searched the same endpoints in the same order, with 450 requests, and the budget ran out first | Searching calls divide the endpoints. Both SDKs have this rule, and a vector. |
| A call returns to the only live endpoint after one stale root | Only another call's response made it usable again | The stale response counts itself. TypeScript only: in Go, the returns renewed the endpoint's penalty, and kept the request for a new epoch away from it in 9 of 20 runs of a test. |
| The request for an epoch starts where that was seen | That endpoint had the newest penalty | It starts at the last responder. |
| A busy cluster declines one request | A client without active endpoints was declined at each in turn | No attempt is declinable while any endpoint is busy. That lasts 1 s, and lasted 10 s before. |
| A body that arrives whole after 700 ms is not hedged | Only parts counted as progress | Headers postpone a hedge for 2 s. |
| A trickled nonce does not postpone the hedge | It counted as a download | It does not. |
| An overloaded read makes at most 5 requests in 500 ms | The backoff doubles, and grew fourfold before | **Now 6.** The budget bounds the total over all calls, which nothing did. |
| A timeout aborts its request at once | A small request runs for 2 s, to keep its connection | **Accepted.** An abort and `close` still cancel at once. |

My first fix of the search let one call search for all. It failed three other scenarios: if that call is invalid, it finds the live endpoint, is refused, and nobody learns of it.

A browser queues requests beyond six connections, which the policy's slots cannot see. The old rule that cancels one silent attempt stays, now only if six requests are open at the endpoint. With the policy's upload times it
also covers six requests of 20 KB, which was a known issue. Six dropped idle connections of HTTP/1.1 still cost a write its timeout, because `fetch` cannot close them.

## A large answer on a slow link

`npm run benchmark:large-answer`: Chromium with an emulated link of 1.6 Mbit/s and 150 ms, over HTTP/2, on 2 vCPUs of an AMD EPYC guest. Bytes are those of response bodies. The emulation delays no handshake, so a new client takes longer on a real link.
The documents do not change, so the delta is almost empty. The old SDK ran once, between the two series of the new one; each has three reads a row.

| Client | Old, s | Old, MB | New, s | New, MB |
|---|--:|--:|--:|--:|
| New | 7.4 to 7.5 | 1.35 to 1.36 | 3.4 to 3.7 | 0.60 |
| At once after its first read | 3.2 | 0.60 | 3.2 to 3.4 | 0.60 |
| 3 s after its first read | 7.4 to 7.6 | 1.31 to 1.35 | 3.4 to 3.5 | 0.60 |

The proof was already cached before the freshness check. The retry only had to name it, and to skip the nonce exchange that a second slow response would have needed. I did not measure those two apart.

## A paused replica

`test/tls.test.ts` pauses the replica in use, of four with TLS, and then makes a small write, a write of 100 KB and two reads. In three runs they took 1.35 to 1.82 s in Node 20 and 1.17 to 1.24 s in Chromium, which used HTTP/2 for every request.
