# Go dropped the unresolved writes of an earlier TypeScript session

**Found by** an independent test of the clients.

**Symptom.** A released TypeScript SDK saved a session with a delayed put. `proofjoin put --session` continued it, and the delayed put then overwrote the acknowledged one.

**Cause.** Those SDKs store the writes under another key, with the same version number, and Go ignored unknown keys.

**Fix.** Go refuses such a session, and names the current TypeScript SDK, which converts it. No release promised that Go reads it. The test's script now ends at that refusal.

**Test.** `TestUnresolvedWritesOfAnEarlierTypeScriptSessionAreNotDropped`.
