# TypeScript: moving a number in a `json` field rounded it

**Found by** an independent test of the clients.

**Symptom.** After an element was added at the front of an array, `1234.123456789012345678` was stored as `1234.1234567890124`.

**Cause.** A stored token was found only by its path.

**Fix.** A number at a new path takes the token of an equal double that has left its own. If different numbers round to that double, the write is refused.

**Rejected.** Moving the token `1.0` too: a counter that changed to 1 took it, which a typed reader refuses.

**Cost.** One more pass over such a value. A new number that equals a moved one as a double gets its digits, and a swap of two numbers of one double is invisible.

**Tests.** "a number that moves keeps its digits…" and "moving one of several numbers…" in json.test.ts.

**Superseded.** [A refusal](typescript-write-back-lacks-identity.md) replaced this fix and its tests.
