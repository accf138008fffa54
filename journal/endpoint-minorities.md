# What a minority of endpoints can cost a call

## The problem

Independent tests found six more ways in which one or two replicas, or a browser's queue, failed calls that the other replicas could answer. Each earlier bug of
hedges had added an allowance for one kind of delay, and no test combined them. [transport.md](../docs/spec/transport.md#the-invariant) now states one bound, and
`TestNoMinorityOfEndpointsFailsACall` draws the replies of the greatest minority from a seed, and puts that minority first in the client's order.

| Rules, each row adding to the one before | Failed calls |
|---|--:|
| Those before | 114 of 3,000 |
| The transfer deadlines of a call share three quarters of its timeout, and an acknowledgment ends with that of its upload | 0 of 3,000, 25 of 60,000 |
| An upload prefers an endpoint that has had none | 3 of 60,000 |
| Waits for an abandoned upload do not count toward the limits on pending attempts | 0 of 60,000 |

The last two rules came from the random test alone. In the three failures that were read each time, hedged waits had used up the honest endpoints, or the width of the search.

## Options

| Question | Option | Outcome |
|---|---|---|
| The shared limit | Half of the timeout | Not built. A download of over 5 s would share a slow link with a new hedge each 400 ms. |
| | Three quarters | Chosen. Attempts that start in the first half keep their deadlines. Of 37 vectors only `silent-uploads` changed: its write ends after 8.3 s, not 9.4 s. |
| | Only a read's progress postpones a hedge | Not built. The receipts of a large batch also take seconds on a slow link. |
| The next upload | A wait is no use of its endpoint | 18 of 60,000 failed, and two vectors sent the upload to an endpoint with an unanswered wait although an unused one remained. |
| | A first key of the ranking | Chosen. It changes no vector. |
| A late nonce | Penalize an exchange above the bound | Not built. A liar stays just below it, and the honest endpoints' penalties for reads last longer. |
| | Rank by the last duration | Not built. An honest endpoint with one slow sample would never get another. |
| | Rotate after a stale read | Chosen. It needs no threshold, and cannot stay at one endpoint. Only the first attempt follows it, so a dead endpoint costs one hedge delay. |
| Two false refusals | Require a majority | The first guess. It would undo [an earlier fix](bugs/change-page-limit-needed-a-majority.md). |
| | Penalize the refusers | Not built. 200 ms end before a slow second pair has refused, and a true refusal would penalize honest replicas. |
| | Put them last in the order of response times | Chosen. |
| A browser's nonce | Five slots for reads at an `http:` endpoint | Not needed. With the nonce first, the 70 reads of the original case succeed. |

## Cost

Three alternating runs on three cores of a busy machine:

| | Before | After |
|---|--:|--:|
| `BenchmarkConcurrentCalls`, shared, without verification | 8.2, 18.0 and 14.1 µs, 40 allocations | 14.4, 15.5 and 11.5 µs, 40 allocations |
| A read of one profile from the fake cluster of tests/sdk, including its proof | 285, 283 and 285 µs, 366 allocations | 295, 282 and 248 µs, 367 allocations |

## Any timeout and seven faulty endpoints

The first bound presumed a timeout of 5.4 s, and four faulty endpoints for a large request. A call with 2 s then [asked only paused replicas](bugs/short-timeout-reached-no-live-replica.md).
The test now draws timeouts of 1 to 30 s and up to seven faulty endpoints.

| Option | Outcome |
|---|---|
| Scale the start and the interval of the search with the timeout and the number of endpoints | Rejected. It sped up every search among 60 endpoints, and sent 14 requests where the test of the load allows 13. |
| A hedge is due at the last attempt's transfer deadline, for up to 12 endpoints | 26 of 3,000 calls failed, after the backoff of an overloaded write. A large request took 12 uploads. Eight refusals are final anyway. |
| That deadline limits the backoff too, until a majority of at most eight has had the request | 65 of 30,000 failed. Acknowledgments [discarded the waits](bugs/each-upload-discarded-the-waits.md), or canceled an honest endpoint's upload. |
| Waits survive an acknowledgment, and a canceled upload does not count | Chosen: 0 of 30,000. Two of the vectors changed, each in the time of one cancellation. |

The limit of `TestHedgesToSilentEndpointsAreBounded` for a large request rose from 7 to 8, in both SDKs: seven silent endpoints need eight requests.

## What remains

- The test has one call of a new client, at the level of the transport. It covers no slots, budget or lasting overload, and not a read together with the nonce or epoch that it waits for.
  An epoch's response may be large, so that request has three quarters of its own timeout, which can start late in the read's.
- Eight faulty endpoints in a row can still fail a call, as eight refusals are final.
- One liar can still take 7.5 s of a call's 10 s. Only a measured rate of the client's link could lower that.
- [Overtaken reads](bugs/watch-starved-reads-of-its-session.md) can still starve. That concerns honest replicas.
- A new client whose connections are reset retries about 20 times in its first call. That is the backoff from 20 ms to 1 s over its timeout, paid by the initial budget, so it is unchanged.
