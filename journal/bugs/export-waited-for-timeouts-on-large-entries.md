# `export` and `changes` waited for a whole timeout if small documents had large entries

**Found by** an independent test, by a model, with 3,000 articles that each embed a body of 100 KB.

**Symptom.** An idle replica refused a page as `overloaded` until the client's timeout, about every 1,000 rows. The output was complete. 39b53940 did not have it.

**Cause.** The fix of [a cold query](cold-query-was-refused-as-invalid.md) turned every read whose uncached leaves exceed the limit from `too_large` into `overloaded`, because a retry finds more of them cached.
A lease bypasses the cache, and a page of changes can exceed all of it. Both kinds of reader shrink their page at once only on `too_large`.

**Fix.** The replica answers `too_large` to a lease, and to a page of changes that can still shrink. That serves every SDK, those of 39b53940 too.
A plain query and a page of one change stay `overloaded`, because a retry or a replica with more memory may answer them.

| One run each, on shared cores | Before | After |
|---|--:|--:|
| `export`, 2 GiB | 23 s, 31 refusals as `overloaded` | 4 s, 0 |
| `changes`, 300 MiB | 16 s, 37 | 9 s, 0 |

**A second bug, which that fix would have exposed again.** With four replicas, those without the lease answer `not_retained` once they have a later checkpoint. A call reported its last refusal, so it hid the
`too_large` of the lease's replica, and `export` failed after 1,009 of 6,002 lines. Both SDKs now report the preferred endpoint's refusal. The `export` of 39b53940 still fails in that case, as it does with its own replicas.

**Rejected.** `too_large` whenever the leaves exceed the whole cache. A proof stops before it knows its total, a cache that evicts holds less than its size, and the error would be final for a query that a larger replica answers.

**Tests.** `TestReadAboveTheCacheIsTooLargeOnlyForALeaseOrADivisiblePage`, `TestFinalRefusalIsThatOfThePreferredEndpoint`, and "the final refusal of a call is that of its preferred endpoint" in TypeScript.
