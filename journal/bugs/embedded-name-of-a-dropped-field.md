# An embedded value with the name of a dropped field made installed apps panic

**Found by** an independent test of the clients. An admin replaced the field `like_count` by an embedded count of that name, and `row.GetInt("like_count")` panicked.

**Cause.** The placeholder gave up its name, as it does for a new field, but no field took the name.

**Fix.** Rules version 3 refuses that schema and asks for another name, which also protects installed SDKs. A schema that already has such a name stays valid. The repro script now stops in its set-up, at that refusal.

**Test.** `TestEmbeddedValueCannotTakeTheNameOfADroppedField`.
