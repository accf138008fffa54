# Deeply nested JSON blocked every TypeScript reader of its page

**Found by** an independent test of the clients. A page of 100 documents with 3,000 levels of nesting took 6 to 9 s to decode, and then failed as stale.

**Cause.** Each value went through `JSON.stringify`, to learn whether its text must be kept. V8 compares each container with all of its ancestors.

**Fix.** Above 64 levels, the text is always kept.

**Test.** "a deeply nested value is not given to JSON.stringify" in json.test.ts.
