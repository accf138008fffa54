# TypeScript: a copy of a join's result overwrote the field of that name

**Found by** an independent test of the clients.

**Symptom.** If the join `j` replaced a `json` field, a put of `{ ...row, j: { ...row.j } }` or of `structuredClone(row)` stored the joined row in it. A copy of an empty result cleared a `string_array`.

**Cause.** [The check](typescript-join-was-written-to-a-field.md) compared object identity, and its record was under a symbol.

**Fix.** Every copy of a result is valid JSON, so such a row refuses every value for that field. The record is in `$storedJson`, which deep copies keep. Two empty arrays count as the same result.

**Test.** "a copy of a join's result is not written…" in write_back.test.ts.

**Cost.** `{ ...row, j: newValue }` is refused too. The app lists the fields, or renames the join.

A field of another type needed [another fix](typescript-copied-join-overwrote-a-typed-field.md).
