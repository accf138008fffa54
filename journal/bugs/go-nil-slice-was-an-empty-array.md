# A nil slice in `Fields` was stored as an empty array

**Found by** an independent test of the clients.

**Symptom.** Writing back the nil that `GetStrings` returns for an absent field added `[]`, and `IfUnchanged` rejected an unchanged document.

**Cause.** Only a struct's nil slice counted as absent.

**Fix.** It does in a map too, if the field is optional.

**Test.** `TestNilSliceInAMapIsAbsentIfItsFieldIsOptional`.
