# Kotlin rounded a long decimal

**Found by** a reading of the code in an independent test.

**Symptom.** `[0.12345678901234567890123]` in a `json` field reached the binding as a `Double`. Query parameters took the same path.

**Cause.** The serializer of `JsonElement` converts a number to a `Double`. `JsonText` and rows that were read were not affected, because they hold text.

**Fix.** Operations and parameters bypass the serializer. By reading, Swift cannot round: its values are the app's own `Encodable` types, and it reads a `json` field as `JSONText`.

**Cost.** None.

**Test.** Kotlin's "a long decimal is not rounded".
