# Joined writes exceeded a proxy's body limit

**Symptom.** Behind nginx 1.22 with its defaults, 18 of 48 concurrent writes of 60 KB timed out after 10 s. Each alone applied.

**Cause.** Both SDKs sent a batch once it had reached 1 MiB, so every full batch was above that limit. They took status 413 for an unreachable replica, and repeated the same request.

**Fix.** A batch ends before the write that would take its request above 1 MiB. Status 413 is a refusal, and after two of them the batch is sent as two halves.

| `client_max_body_size` | Go SDK, same 48 writes | Responses with status 413 |
|---|---|---|
| default | all applied | 0 |
| 128k | all applied | 42 |
| 32k | the first write failed within 25 ms, and its error named the proxy's limit | 8 |

The halves were first sent concurrently. That can reorder writes, which supersedes a session's earlier write and fails an import's conditions, so the second half now waits for the first.
A refusal is not signed, so a refused single write has an unknown outcome until it expires.
TypeScript has no class for `too_large`, so it halves a batch after any `invalid_request`.

## Remembering the limit

At first every batch was halved from its full size, so that a lying replica could not shrink later ones. Behind nginx with a limit of 100 KB, an import of 43,115 documents then took
9.0 to 9.9 s and 1,480 refusals, against 1.3 s without the limit.

| Attempt | Outcome |
|---|---|
| Keep half of the refused size | Up to twice the requests that are needed: 37 writes under a limit of 32 KB took 6.9 s of simulated time, where the test allows 5 |
| Also end each batch at that size | Dropped by reasoning: concurrent requests reorder a session's writes |
| Bisect between the largest accepted and the smallest refused size | Passes. But one refusal of two small writes then made a later batch go one write at a time, until it timed out |
| **That, with other batches limited for a minute and to no less than 64 KiB** | No refusal once the bisection has ended |

The guess that this was the import's problem was wrong: it still took 8.9 to 9.8 s, with 1,064 refusals. The importer builds single writes above the limit, which no batcher can split.
