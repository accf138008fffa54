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
| An overloaded read makes at most 5 requests in 500 ms | The backoff doubles, and grew fourfold before | At first 6, now [restored](#two-limits-restored). |
| A timeout aborts its request at once | A small request runs for 2 s, to keep its connection | At first accepted, now [restored](#two-limits-restored). |

My first fix of the search let one call search for all. It failed three other scenarios: if that call is invalid, it finds the live endpoint, is refused, and nobody learns of it.

A browser queues requests beyond six connections, which the policy's slots cannot see. The old rule that cancels one silent attempt stays, now only if six requests are open at the endpoint. With the policy's upload times it
also covers six requests of 20 KB, which was a known issue. Six dropped idle connections of HTTP/1.1 cost a write its timeout, because `fetch` cannot close them.
So the search now also runs through the connections of a single endpoint that has been silent for 4 s, and such a call succeeds within 6 s in the model. The budget pays, and a call sends about as many requests as before, only sooner.

## Two limits restored

Both rules of the shared policy suit a client with active endpoints and many calls. The default client has neither, so it follows its earlier rules, and both tests have their earlier limits.

- **The backoff of an overloaded read grows fourfold.** The budget pays for 200 retries, which one user rarely reaches, so with many users only the backoff limits the load. Its least delays give 4 requests in 500 ms, and doubling gives 6. Go's reads doubled before too, and still do.
- **A timeout aborts at once.** The request held one of a browser's six connections for up to 2 s more, and kept Node running. I first aborted in every client, and three vectors failed. Two differed only in the time of the cancellation.
  In `short-timeout`, calls kept going to the silent endpoint, because only an attempt that stays silent for 2 s penalizes an active one. The default client leaves that endpoint by its response time.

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
