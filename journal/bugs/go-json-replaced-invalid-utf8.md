# The Go SDK stored invalid UTF-8 in a json value as U+FFFD

**Symptom.** A map with the Latin-1 keys `caf\xe9` and `caf\xe8` got a receipt, and was stored with two equal keys.

**Cause.** `encoding/json` replaces each invalid byte without an error, so the field's own check saw valid text.

**Fix.** If the encoding has U+FFFD or its escape, the walk of `marshalerChecker` also checks each string, map key and marshaler's text. Other values cost two scans of the encoding, and no second call of a marshaler.

A search of the encoding alone is not enough: a nested `json.RawMessage` may have the escape, and the option `,string` escapes it again. A walk alone is not either: a `MarshalJSON` that calls `encoding/json` returns
valid text. The only trace is the escape `\ufffd`, which `encoding/json` never writes for a real U+FFFD, so that escape is refused from any marshaler but `json.RawMessage`.

**Limit.** With `GOEXPERIMENT=jsonv2`, that inner call writes the character itself, and such a marshaler is not detected. The other 11 positions of `TestJSONValueIsRefusedExactlyIfItHasInvalidUTF8` are.
