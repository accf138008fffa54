# Go: a `[]byte` in `Bind` selected decimal keys

**Found by** an independent test of the clients, after accde7d.

**Symptom.** `Bind("id", []byte("a"))` returned the document `97`. In `Where`, a byte slice whose marshaler has a pointer receiver was sent as base64.

**Cause.** `Bind` treated the bytes as a list of integers. `Where` passed a value that is not addressable to `encoding/json`.

**Fix.** A bound byte slice is an invalid request. `Where` passes a pointer.

**Cost.** Parameters are encoded without the schema, so a `[]uint8` is refused for an `int` field too. A slice of a named `uint8` type is still a list.

**Tests.** `TestBindRefusesBytes` and `TestByteLiteralUsesAMarshalerWithAPointerReceiver`.
