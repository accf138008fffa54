# TypeScript: a concurrent read hung under fake timers

**Found by** an independent test of the clients, as a regression of 4f9674d.

**Symptom.** With `mock.timers`, one of two concurrent reads of a session stayed pending, also after its abort.

**Cause.** To deliver answers in the order of their heights, it awaited a timer of 0 ms outside its deadline.

**Fix.** It awaits a `MessageChannel` message, or the timer where that global is missing. Its deadline ends either wait, and the read then fails.

**Cost.** One channel for each such read.

**Test.** "concurrent reads of a session succeed although no timer of 0 ms fires" in cluster.test.ts.
