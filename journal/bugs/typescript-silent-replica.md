# TypeScript: a client stayed with a replica that had gone silent

**Found by** an independent test of the TypeScript SDK. One replica of four slowed down to 9 s and was then paused. 5 of 5 writes timed out, and so did
5 of 5 reads with `maxAttempts: 1`.

**Cause.** The first hedge delay, three times the average latency, had no cap and exceeded the timeout. A call that timed out changed nothing for the next one.

**Fix.** The delay is at most 2 s. A call that ends with attempts in flight penalizes the endpoint of the oldest. An abort counts too, because
`AbortSignal.timeout` is an abort. Penalizing every attempt in flight would rank a late hedge to a healthy replica with the silent one.

**Tests.** "a call is hedged however slow the earlier responses were" and "a call that ends without a hedge makes the next one start at another endpoint" in
client.test.ts.

**Cost.** An app that aborts a call moves its client to another endpoint, which can cost a connection.
