# Go: a literal behind two pointers selected other keys

**Found by** a lead of an independent test of the clients.

**Symptom.** `Where` sent a `**[]byte`, or a `*any` that holds a `[]byte`, as base64. Behind two pointers, a named string went through its marshaler, and invalid UTF-8 was not refused.

**Cause.** `simplifyLiteral` followed one pointer, and left the rest to `encoding/json`.

**Fix.** It follows every pointer and interface.

**Test.** `TestLiteralStandsForTheTargetOfAllItsPointers`.

**Cost.** None.

**A related lead is not a bug.** A `type X json.RawMessage` with `{"a":1}` is stored as `"eyJhIjoxfQ=="`, as `json.Marshal` writes it, and `encoding/json` decodes that to the same `X`.
Such a type has no methods, so reflection cannot tell it from a `type X []byte`. Testing its content for valid JSON would corrupt binary values such as `123`. The comment of `Fields` now says so.
