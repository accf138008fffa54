# toExactRow rounded a number in a field that the document lacked

**Found by** an independent test of the exact write-back. `toExactRow({ ...row, b: [...row.a] })` stored 1 for 0.999999999999999999 if `b` had been absent.

**Cause.** `toExactRow` has no schema. It took the names of the `json` fields from `$storedJson`, which listed only the present ones.

**Fix.** An absent `json` field is listed with the text `null`, so the edit is refused as it is for a present field.

**Test.** "toExactRow refuses a rounded number that was first moved to a field that the document lacks" in write_back.test.ts.

**Cost.** `$storedJson` has more keys. A name that was no `json` field of the row's collection at the read stays a case of [the bare double](typescript-write-back-lacks-identity.md).
