# A decimal comma multiplied a size by ten

**Found by** an independent test of 39b53940.

**Symptom.** `"memory": "0,5 GiB"` was read as 5 GiB. `"memory": 4096` failed with "expected ptr".

**Cause.** The parser of sizes removes every comma as a separator of thousands. The decoder named the Go kind of a value that is read from text.

**Fix.** A comma in a size is an error, in the file and in the flags. An error of such a value names its line and key, and says that a string is expected.

**Cost.** `"1,024 MiB"` is refused too.

**Test.** `TestLoadOfEditedFiles`.
