# A Go `Update` whose removal of a field had no effect

**Found by** an independent test of the fix in [go-absent-dropped-field.md](go-absent-dropped-field.md). A client cached the schema in which
`phone` was dropped, an admin declared `phone` again, and the client's `Update` with `"phone": nil` got a receipt while the value stayed.

**Cause.** That fix left the name out of the operation, on the word of the cached schema. The encoding succeeded, so the client did not read the
schema again, and the write named nothing that a replica could reject.

**Fix.** `Update` and `Upsert` remove the dropped field's placeholder. Replicas apply that while the name is unused, and otherwise reject it as
`invalid_document`, after which the client reads the schema again. A `Put` replaces the whole document, and a condition fails by its hash, so both
still leave the name out. The TypeScript SDK [does the same](typescript-absent-dropped-field.md).

**Test.** `TestUpdateUnderACachedDropDoesNotSkipARedeclaredField`.
