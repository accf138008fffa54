# A `[]byte` or an array in `Where` selected other keys

**Found by** an independent test of the clients.

**Symptom.** `[]byte("go")` asked for `Z28=`, and an array of a named string type for its marshaler's text. Both gave a verified empty page.

**Cause.** [The earlier fix](go-literal-used-its-marshaler.md) left both types to `encoding/json`.

**Fix.** Both are lists, so bytes are an invalid operand of a string. One with its own marshaler, such as a UUID, still stands for its text.

**Test.** `TestArrayAndByteLiteralsAreLists`.
