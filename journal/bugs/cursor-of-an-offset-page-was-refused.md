# The cursor of a page with an offset was refused without the offset

**Found by** a reading of [the plan for offsets](offset-argument-ignored-a-countable-index.md).

**Symptom.** With a plain index before a countable one that has a further column, a query with the cursor of its page at an offset was invalid.

**Cause.** The cursor is a position in the countable index, and the query without the offset chose the plain one.

**Fix.** The replica and both SDKs take the countable index if only that accepts the cursor. Valid requests keep their plans.

**Test.** The vector "cursor of the countable index without its offset".
