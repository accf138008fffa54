# TypeScript: a new number took the digits of a removed one

**Found by** an independent test of the clients, as a regression of 4f9674d.

**Symptom.** A write set `balance` from `0.999999999999999999` to 0 and `withdrawals` to 1, and stored the old balance in `withdrawals`.

**Cause.** A moved number was recognized by its double alone.

**Fix.** Its last object key must match too. If a safe integer would still take a fraction's digits, the write is refused.

**Rejected.** Matching the whole path of keys rounds every number of an object that moves.

**Cost.** A number whose own key is renamed is rounded, as in the earlier releases. So the test that wrapped a root array in an object now moves an array with its key.

**Open.** A double has no identity: a new fraction takes the digits of a removed one with the same key and double. Shortening an array with different numbers of one double can be refused although none moved.

**Tests.** "a number never takes the digits…", "a safe integer that may be new…" and "known issue: a changed json field…" in json.test.ts.

**Superseded.** [A refusal](typescript-write-back-lacks-identity.md) replaced this fix and its tests.
