# A write-back removed or overwrote the field that a join's flag hides

**Found by** an independent review of the TypeScript SDK's rows. With an optional field `replies_truncated` and a join `replies` with `exclude`, a `put` of the row
without its join removed the field. If the join was truncated, `put` and `update` stored `true`, as in the first release.

**Cause.** The [fix that hid the field](typescript-field-names.md) left no record in the row, unlike a join that replaces a field.

**Fix.** `hideField` records in `$storedJson` whether the field is present, and whether the flag differs from it. A write that would change the field through either is
an `invalid_request`, also from a deep copy. An `update` without the key, an explicit null and any other value apply. Restoring the hidden value was not built:
the record would have to carry every type through a JSON copy, and a `true` would still be ambiguous.

**Twins.** Go's `Row.Fields`, getters and structs have the stored field. `Row.Decode` and `proofjoin query` give the specified JSON form, which has no place for a
record, so a put of that form without its join still changed the field, until that form got [`$fields`](../hidden-fields.md).

**Test.** "the flag of a join neither removes nor overwrites the field that it hides". The original script now has four refusals and no changed field.

**Cost.** The first release applied a put of such a row if the join was not truncated. The app must now rename the join, or use `update`.
