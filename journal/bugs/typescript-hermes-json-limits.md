# TypeScript: one account's JSON ended other users' reads on Hermes

**Found by** a search for twins of [the watch that stored JSON ended](typescript-watch-stored-json.md). On Hermes 0.12, the engine of React Native, `JSON.parse`
throws a `RangeError` for 513 nested arrays, and `BigInt` for 20,000 digits. A replica accepts both, so one such document failed every read of its page.

**Cause.** `decodeJson` relied on limits that Node and Chromium do not have.

**Fix.** `parseTokens` builds a value without recursion. It decodes the texts that `JSON.parse` refuses and those with long integers, which took two parses
before. An integer that the engine's `bigint` cannot hold becomes `Infinity`, as `1e309` does, and its row still writes the stored digits back.

**Test.** "a stored text is decoded and written back within the limits of Hermes" in json.test.ts, which mocks both limits. The same values were decoded and written
back once on Hermes 0.12.
