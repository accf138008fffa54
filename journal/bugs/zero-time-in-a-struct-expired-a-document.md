# Writing a Go struct back deleted a document that had no expiry

**Found by** an independent test of 39b53940.

**Symptom.** A struct declared an optional timestamp with an expiry as `time.Time`. After `DecodeRow`, an edit of the text and `Update`, the cluster deleted the document.

**Cause.** An absent field decodes to the zero value, and only a nil pointer or slice was encoded as absent. So the update stored the year 1. In the same way it turned an absent string, int, bool or `json` struct into `""`, 0, false or `{}`.

**Fix.** A zero `time.Time` in an optional field is absent in every operation. For the other types the zero is also a real value, so `Update` and `Upsert` refuse it and name the two remedies.

| Option for those types | Result |
|---|---|
| The zero is absent | Writing back removes a stored 0 or false |
| The zero is left out | An edit to 0 or false is lost with a receipt |
| `DecodeRow` refuses an absent field | It stops apps that only read |
| An operation that sets a zero unless the field is absent | Exact, but a new wire format, and no way to store the first zero |
| **The update is refused** | Chosen |

The first fix broke `IfUnchanged` for the rows in which 39b53940 has stored the year 1, as an independent test showed. `DecodeRow` now gives that value a location of its own, so it is written back as it was read.

`Put` still stores the zero. It states a whole document, and is no way to write a struct back, because it removes the fields that the struct lacks.

**Cost.** An app that updates an optional field to zero through a plain struct field must declare a pointer or `omitzero`.

**Test.** `TestZeroOfAnOptionalFieldNeverBecomesAValueInAnUpdate` and `TestStructWritesBackAnAbsentTimeAndAStoredZeroTime`.
