# A dropped field kept a Go struct ambiguous

**Found by** an independent test of the clients, which renamed `user_name` to `username` by adding one and dropping the other. Each read and write of an untagged `UserName` failed, also after the drop.

**Cause.** A member that matches two fields is refused, and placeholders counted. They are permanent.

**Fix.** A placeholder matches only if no other field does.

**Cost.** After the drop, an installed app reads and writes the new field, as it does one that reuses the exact name.

**Open.** While both fields are declared, the member is still refused, because either choice would be wrong for some app: `TestKnownIssueSimilarFieldNameBreaksAnUntaggedStruct`.

**Test.** `TestStructPrefersADeclaredFieldToADroppedOneOfASimilarName`.
