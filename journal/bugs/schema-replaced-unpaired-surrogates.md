# A schema's unpaired surrogate became U+FFFD silently

**Found by** the search for twins of [the same bug in imports](import-replaced-invalid-utf16.md).

**Symptom.** `cluster init` and `set_schema` accepted a UTF-16 file with half a surrogate pair in a pattern, and stored U+FFFD. The escape `\ud800` had the same effect. Query, workload and settings files use the same decoder.

**Cause.** The decoders of `golang.org/x/text` and `encoding/json` substitute, and only imports checked their input first.

**Fix.** Both checks moved from `jsonl` to `strictjson`, whose `Decode` now names the line. Rules versions 1 and 2 still substitute, so that their logs replay to the same roots.

**Tests.** `TestHalfASurrogatePairIsAnError` and `TestOnlyEarlierRulesApplyASchemaWithHalfASurrogatePair`.

**Cost.** One more pass over each such file, and over a query template when it is planned. It was not measured.
