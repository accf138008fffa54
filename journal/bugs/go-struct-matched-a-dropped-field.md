# A dropped field kept a Go struct ambiguous

**Found by** an independent test of the clients, which renamed `user_name` to `username` by adding one and dropping the other. Each read and write of an untagged `UserName` failed, also after the drop.

**Cause.** A member that matches two fields is refused, and placeholders counted. They are permanent.

**Fix.** A placeholder matches only if no other field does.

**Cost.** After the drop, an installed app reads and writes the new field, as it does one that reuses the exact name.

**While both fields are declared,** the member is refused, because either choice would be wrong for some app. Preferring the older field silently misdirects a new app, and preferring the closer spelling an installed one.
So rules version 4 refuses the change that adds such a field. A rename between two such names that keeps the data now takes a third name in between: `TestSimilarFieldNameCannotBreakAnUntaggedStruct`.

**Test.** `TestStructPrefersADeclaredFieldToADroppedOneOfASimilarName`.
