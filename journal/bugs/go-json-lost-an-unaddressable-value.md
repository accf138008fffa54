# Go stored a `big.Int` in a map or an interface as `{}`

**Found by** a check of [an earlier fix](go-json-lost-a-pointer-marshaler.md), which left it as a known issue.

**Symptom.** `map[string]big.Int` in a `json` field was stored as `{"a":{}}`. The same happened in an `any`, and in arrays and structs inside either.

**Cause.** `encoding/json` calls a marshaler with a pointer receiver only for an addressable value.

**Fix.** After encoding, a walk over the value refuses one whose marshaler was skipped, and names the pointer type to use. Storing it instead needs a second JSON encoder, or the experimental `encoding/json/v2`.

**Cost.** One walk by reflection for each `json` value that is not a `json.RawMessage`. A type that was stored by its exported fields, against its marshaler, is now refused too.

**Tests.** `TestJSONValueWhoseMarshalerWouldBeSkippedIsRefused` and `TestJSONValueWhoseMarshalersAreCalledOrOmittedIsAccepted`.
