# The refusal of a seventh activity index named the wrong cause

**Found by** an independent test of 39b53940.

**Symptom.** The error advised lower pin limits and sizes for a collection without pins or strings.

**Cause.** Each index with `activity_sets` adds 20 MiB to the bound of a deletion, which neither the error nor the manual said.

**Fix.** The error names the key and its share, and the manual states the limit. The bound stays, because an import can fill a set to that size.

**Cost.** None.

**Test.** `TestDeletionLimitNamesActivitySets`.
