# One stored value made `proofjoin query` use 700 MiB

**Found by** an independent test of the client commands.

**Symptom.** A `json` field of 18 KB with 9,000 nested arrays gave 162 MB of output.

**Cause.** The command indented each stored value, which takes its length times its depth.

**Fix.** A value whose length times its number of opening brackets exceeds 1 MiB is printed on one line.

**Test.** `TestDeepStoredValueIsNotIndented`.
