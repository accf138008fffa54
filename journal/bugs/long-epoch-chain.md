# Following a long chain of epochs

**Found** by an independent test of the core: at about 200 epochs, the first read of a new TypeScript client timed out.

**Cause.** TypeScript verifies a transition in about 26 ms. Both SDKs already kept each verified transition across calls, but two things could stop a client for good:

- Each page of transitions waited for a retry of the call, up to 1 s. A command without `--session` starts anew each time, and took 6.9 and 7.2 s of its 10 s for 900 epochs.
- A page had 64 transitions of any size: by calculation 0.9 MB with 60 voters and 15 MB with 1,000. Go abandons its download after 5 s, and TypeScript after its timeout.

**Fix.** The background task fetches pages until it reaches the claimed epoch or times out. A replica ends a page at 256 KiB, after at least one transition.

**Tests.** `TestPagesOfTransitionsDoNotWaitForRetries` and `TestPageOfTransitionsIsLimitedByCountAndBytes`. Against the Go SDK's fake cluster over HTTP, with 900 epochs of 4 voters on 3 shared vCPUs,
`feed` now takes 1.8 and 1.9 s. A TypeScript client succeeds in its third call, after 24 s, and with a timeout of 1 s in its fifteenth, after 27 s.

**Cost.** Above about 15 voters a chain has more pages, so an earlier SDK, which waits between them, takes longer. A TypeScript client's first calls still time out on a long chain.
