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
The client does not remember a limit: a refusal is not signed, and one replica could otherwise shrink all its later batches. For the same reason a refused single write has an unknown outcome until it expires.
TypeScript has no class for `too_large`, so it halves a batch after any `invalid_request`.
