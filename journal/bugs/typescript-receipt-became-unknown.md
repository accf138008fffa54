# A verified receipt became an unknown outcome

**Found by** an independent test of the client fixes. Beside `followChanges` over 5 Mbit/s, 2 of 16 TypeScript writes with a signal of 2 s failed as `unknown_outcome`,
and `listUnresolved` did not have them.

**Cause.** The verified receipt waited for the retry of a read. The deadline raced that wait too, so its expiry discarded the receipt. Go returns it.

**Fix.** The deadline races only the request. A later expiry ends the wait, and the call returns the receipt. In the same script, 0 of 22 writes fail.

**Cost.** Such a receipt overtakes the retry, so the read is repeated again.

**Test.** "a write whose signal aborts while its verified receipt waits" in `sdk/typescript/test/cluster.test.ts`.

The wait [was later removed](watch-starved-reads-of-its-session.md), and this fix with it. So was its test.
