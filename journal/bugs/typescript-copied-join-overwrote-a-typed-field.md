# TypeScript: a deep copy of a row wrote a join's null, count or empty list to a field

**Found by** an independent test of the clients. After `structuredClone` or a copy through JSON, a join's null removed the optional field of its name, a count replaced an `int`, and an empty list cleared a `string_array`.

**Cause.** The record of the join was under a symbol. A string key had been rejected, because it would appear in the rows of every app that names a join after its reference.

**Fix.** `$storedJson` records a result only if the field would accept it. A joined row in place of a string fails the type check by itself, so the usual row has no extra key. Any other value for the field is still written.

**Test.** "no copy of a row writes a join's null, count or empty list…" in write_back.test.ts. On four replicas, both copies overwrote all three fields before the change, and are now refused.

**Cost.** Such a row has one more visible key.
