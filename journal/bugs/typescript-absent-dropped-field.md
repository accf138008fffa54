# An installed TypeScript app that could not write after a field was dropped

**Found by** an independent test of [go-absent-dropped-field.md](go-absent-dropped-field.md), which fixed only Go. A write with `null` or `undefined`
for a dropped field failed with "has no field".

**Cause.** The encoder looked each name up among the visible fields, whatever its value.

**Fix.** It accepts the name of a placeholder whose value is absent. An update with `null` removes that placeholder, so replicas reject it if the name
has been declared again. A value is still refused.

**Test.** "a write may leave a dropped field absent" in `sdk/typescript/test/cluster.test.ts`.
