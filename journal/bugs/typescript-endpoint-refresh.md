# TypeScript: a client that only read never learned new endpoints

**Found by** an independent test of the TypeScript SDK. After three of four voters were replaced and the fourth stopped, a reader had no endpoint left.

**Cause.** Only the path of writes and of `resolve` called `refreshIfDue`.

**Fix.** `openResponse`, which every proof passes, calls it. Reading the code showed three more ways to miss a change of members:

| Mistake | Fix |
|---|---|
| A refresh that failed was not repeated for 5 minutes | It stays due, and the next response repeats it after at least 1 s |
| The pause between two runs of a background task counted toward the client's timeout, so with `timeoutMs` below 1 s a repeated refresh or nonce exchange never started | The timeout starts after the pause |
| The request for a later epoch searched the dead endpoints again, within the timeout of the call that waited for it | It starts at the endpoint that responded last |

**Tests.** "a client that only reads refreshes its endpoints, and repeats a refresh that fails" and "a client asks for a later epoch where it saw that, and not at
the dead endpoints before it" in client.test.ts. The mock of "a replica that was removed does not keep a client in its epoch" changed, so that the removed replica
still gets the first request for transitions; its assertion is the same.

**Cost.** Behind a proxy that blocks `/v1/endpoints`, a client that uses the endpoints of `cluster.json` keeps asking while the app makes calls.
