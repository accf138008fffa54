# A literal of a named type selected another key

**Found by** an independent test of the clients.

**Symptom.** A string type had a `MarshalText` that adds a prefix. `Where` with a value of it proved absent the document that a `Put` of that value had written.

**Cause.** Writes and `Bind` use the underlying type, but a literal became part of the template through `json.Marshal`.

**Fix.** `Where` converts a literal, its target or its elements to the underlying type. Times in a list are now truncated to microseconds too.

**Test.** `TestLiteralOfANamedTypeIgnoresItsMarshaler`.
