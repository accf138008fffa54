# `check` passed a flipped bit in one of two copies

**Found by** an independent test of the operator's tools.

**Symptom.** `check` exited 0 after a bit of `state/checkpoint` or `log/end` was flipped.

**Cause.** It opened both files as a replica does, which needs only one intact copy.

**Fix.** It now fails and names the file. The replica's next checkpoint or append replaces the copy.

**Cost.** A write of `log/end` that a power loss has torn looks the same, so `check` fails until the replica has run again.

**Test.** `TestCheckFindsDamageToOneOfTwoCopies`.
