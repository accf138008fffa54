# TypeScript: a session delivered a lower height after a higher one

**Found by** an independent test of the clients, in 17 of 30 new sessions with two concurrent reads.

**Cause.** Both responses waited for one nonce exchange, and were accepted in order in one run of microtasks. `watchFeed` takes more promise steps from there to the app than `query` does.

**Fix.** A read that would raise the session's height first waits for a timer of 0 ms, if another answer was accepted since its request. The script now passes.

**Rejected.** A second check in each public function: an app's own wrappers add steps too.

**Cost.** One timer for such a read, which a background tab can delay. Sequential reads have none.

**Test.** "answers that wait for one nonce exchange…" in cluster.test.ts.
