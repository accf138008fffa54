# A row inside a JSON value was stored with its metadata

**Found by** an independent test of the exact write-back. A program put a row without its `draft` in an audit document, which then had that text under `$storedJson`.

**Cause.** The key is a string, and was skipped only at the top level.

**Fix.** The SDK remembers those objects, and skips them at any depth. It cannot skip the name, which a stored value may have. A deep copy of the row still carries the key, as its serialization does.

**Test.** "a row inside a json value is written without its stored texts" in write_back.test.ts.

**Open.** A deep copy, also that of MobX, equals the copy of a stored value that has this key, such as a row that another program serialized. The first should lose the key, and the second must keep it.
Skipping the name, or a tag inside the object, would therefore drop stored data, and refusing it would make that data unwritable. The SDK writes what `JSON.stringify` shows. A "known issue" test in write_back.test.ts runs the case.
