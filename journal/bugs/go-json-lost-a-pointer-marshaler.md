# Writing a struct back erased a `big.Int` in a `json` field

**Found by** an independent test of the clients.

**Symptom.** `DecodeRows` filled the field, and `Update` with the same struct stored `{}`.

**Cause.** Decoding went through the field's address, and encoding through a copy, for which `encoding/json` skips a marshaler with a pointer receiver.

**Fix.** Every value of a `json` field is encoded through a pointer.

**Test.** `TestJSONValueUsesTheMarshalerOfItsPointer`.
